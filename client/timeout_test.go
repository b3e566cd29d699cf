package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestDialsSucceedWithATinyIdleTimeout(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(2)
	c := startClient(t, cluster, client.Config{IdleTimeout: 1})
	for range 3 {
		require.NoError(t, c.dialEcho().Close())
		c.waitForStatus("it is idle", func(status client.Status) bool { return status.State == client.StateIdle })
	}
}

func TestExchangeDNSReportsItsDeadline(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(1)
	c := startClient(t, cluster, client.Config{})
	c.dialEcho()
	// The exit answers a name without a dot by itself.
	query, err := new(dns.Msg).SetQuestion("dotless.", dns.TypeA).Pack()
	require.NoError(t, err)
	// The timeout follows the round trip, so that contexts end just as the response arrives.
	timeout := time.Millisecond
	for range 600 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err := c.ExchangeDNS(ctx, "udp", query)
		cancel()
		if _, isUnavailable := errors.AsType[*client.UnavailableError](err); isUnavailable {
			timeout += timeout / 16
		} else if timeout -= timeout / 16; err != nil {
			t.Fatalf("ExchangeDNS returned %v, expected a response or an *UnavailableError", err)
		}
	}
}
