package tun

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// preconnectingTunnel answers with 9.9.9.9. Its dials end after dialDuration, with dialErr.
type preconnectingTunnel struct {
	*exitTunnel
	dialDuration time.Duration
	dialErr      error
	dialCount    int
	resetCount   atomic.Int32
}

type preconnectedStream struct {
	*client.Conn
	resetCount *atomic.Int32
}

func (preconnectedStream) Context() context.Context { return context.Background() }
func (s preconnectedStream) Reset(session.Code)     { s.resetCount.Add(1) }

func (t *preconnectingTunnel) ExchangeDNSAndDial(ctx context.Context, network string, query []byte) ([]byte, func(context.Context) (net.Conn, error), error) {
	t.dialCount++
	response, err := t.ExchangeDNS(ctx, network, query)
	return response, func(ctx context.Context) (net.Conn, error) {
		if err := backoff.Sleep(ctx, t.dialDuration); err != nil {
			return nil, err
		}
		return preconnectedStream{resetCount: &t.resetCount}, t.dialErr
	}, err
}

func TestOnlyAConnectionToTheDialedAddressClaimsAPreconnect(t *testing.T) {
	const short, answered = 100 * time.Millisecond, "9.9.9.9:443"
	for name, test := range map[string]struct {
		destination                            string
		dialErr                                error
		dialDuration, claimDelay, expectedWait time.Duration
		isClaimExpected                        bool
		expectedResetCount                     int32
	}{
		"pending":       {destination: answered, dialDuration: short, expectedWait: short, isClaimExpected: true},
		"connected":     {destination: answered, claimDelay: short, isClaimExpected: true},
		"refused":       {destination: answered, dialDuration: short, dialErr: io.EOF, expectedWait: short},
		"silent":        {destination: answered, dialDuration: time.Hour, expectedWait: preconnectTimeout},
		"expired":       {destination: answered, claimDelay: preconnectTimeout + short, expectedResetCount: 1},
		"other address": {destination: "9.9.9.10:443", expectedResetCount: 1},
		"other port":    {destination: "9.9.9.9:80", expectedResetCount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			exit := &preconnectingTunnel{exitTunnel: newExitTunnel(), dialDuration: test.dialDuration, dialErr: test.dialErr}
			device, destination := newSingleSlotServer(t, exit, nil), netip.MustParseAddrPort(test.destination)
			device.preconnects.claimStream(netip.MustParseAddrPort("8.8.8.8:443"))
			lookUpName(t, device, "a.test.")
			time.Sleep(test.claimDelay)
			startTime := time.Now()
			isClaimed := device.preconnects.claimStream(destination) != nil
			if wait := time.Since(startTime); isClaimed != test.isClaimExpected || wait != test.expectedWait {
				t.Errorf("%s: isClaimed is %t after %v, expected %t after %v", name, isClaimed, wait, test.isClaimExpected, test.expectedWait)
			}
			if device.preconnects.claimStream(destination) != nil {
				t.Errorf("%s: a second connection got a stream", name)
			}
			device.handlers.Wait()
			if count := exit.resetCount.Load(); count != test.expectedResetCount || len(device.preconnects.unclaimed) > 0 {
				t.Errorf("%s: %d resets and %d unclaimed entries, expected %d and 0", name, count, len(device.preconnects.unclaimed), test.expectedResetCount)
			}
		})
	}
}

func TestWhichLookupsPreconnect(t *testing.T) {
	for _, test := range []struct {
		list, destination              string
		connectionCount, expectedCount int
	}{
		{"", "8.8.8.8:443", 0, 0}, {"", "8.8.8.8:443", 1, preconnectsPerConnection}, {"", "8.8.8.8:443", 100, maxPreconnectCredit},
		{"", "8.8.8.8:22", 1, 0}, {"", "[2001:db8::1]:443", 1, 0}, {"7.7.7.0/24", "8.8.8.8:443", 1, 0}, {"local", "8.8.8.8:443", 1, preconnectsPerConnection},
	} {
		synctest.Test(t, func(t *testing.T) {
			exit := &preconnectingTunnel{exitTunnel: newExitTunnel()}
			device := newSingleSlotServer(t, exit, nil)
			list, err := direct.ParseList(test.list)
			require.NoError(t, err)
			device.options.Routes.SetList(list)
			for range test.connectionCount {
				device.preconnects.claimStream(netip.MustParseAddrPort(test.destination))
			}
			for index := range 2 * maxPreconnectCredit {
				lookUpName(t, device, fmt.Sprint("name", index, ".test."))
			}
			device.handlers.Wait()
			if exit.dialCount != test.expectedCount {
				t.Errorf("%+v: %d lookups preconnected", test, exit.dialCount)
			}
		})
	}
}
