package exit

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/transport/egress"
)

func TestDialUsesTheSlowerAnswer(t *testing.T) {
	const workingIPv4, workingIPv6, answerDelay = "198.18.0.1", "2001:db8::1", 800 * time.Millisecond
	for _, test := range []struct {
		name      string
		addresses []string
		slowType  uint16
		// failure is nil for addresses that do not answer.
		failure     error
		maxDuration time.Duration
	}{
		{"IPv6 is refused", []string{workingIPv4, "2001:db8::2"}, dns.TypeA, syscall.ECONNREFUSED, answerDelay},
		{"IPv6 is denied", []string{workingIPv4, "::1"}, dns.TypeA, nil, answerDelay},
		{"IPv4 is denied", []string{"10.0.0.1", workingIPv6}, dns.TypeAAAA, nil, answerDelay},
		{"IPv4 is unreachable", []string{"198.18.0.2", workingIPv6}, dns.TypeAAAA, syscall.EHOSTUNREACH, answerDelay},
		{"IPv4 times out", []string{"198.18.0.2", workingIPv6}, dns.TypeAAAA, nil, answerDelay},
		{"two IPv4 addresses time out", []string{"198.18.0.2", "198.18.0.3", workingIPv6}, dns.TypeAAAA, nil, egress.ResolutionDelay + egress.AttemptTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			exit := New(Config{IsTestNetwork: true, Connect: func(ctx context.Context, target netip.AddrPort) (*net.TCPConn, error) {
				if address := target.Addr().String(); address == workingIPv4 || address == workingIPv6 {
					return new(net.TCPConn), nil
				} else if test.failure != nil {
					return nil, test.failure
				}
				<-ctx.Done()
				return nil, ctx.Err()
			}})
			exit.names.resolve = func(_ context.Context, _ string, recordType uint16) egress.Resolution {
				if recordType == test.slowType {
					time.Sleep(answerDelay)
				}
				return egress.Resolution{Addresses: egress.FilterAddresses(parseAddresses(test.addresses...), recordType)}
			}
			startTime := time.Now()
			if _, err := exit.Dial(t.Context(), 0, "site.test:80"); err != nil || time.Since(startTime) > test.maxDuration {
				t.Errorf("%s: error %v after %v, expected a connection within %v", test.name, err, time.Since(startTime), test.maxDuration)
			}
			time.Sleep(answerDelay) // The slow lookup ends.
		})
	}
}
