package exit

import (
	"context"
	"net"
	"net/netip"
	"testing"
)

func TestNameProbeIgnoresTheFailuresOfUsersNames(t *testing.T) {
	for probeErr, expected := range map[error]bool{&net.DNSError{IsNotFound: true}: true, ErrResourceLimit: true, &net.DNSError{}: false, &net.DNSError{IsTimeout: true}: false} {
		exit := New(Config{Resolve: func(_ context.Context, domain string) ([]netip.Addr, error) {
			if domain == "broken.test" {
				return nil, &net.DNSError{}
			}
			return nil, probeErr
		}})
		for range 100 {
			if _, err := exit.Dial(t.Context(), 1, "broken.test:80"); err == nil {
				t.Fatal("the dial of broken.test succeeded")
			}
		}
		if isAnswered := exit.ProbeNameServers(t.Context()); isAnswered != expected {
			t.Errorf("ProbeNameServers is %t after the error %q, expected %t", isAnswered, probeErr, expected)
		}
	}
}
