package sharing

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/test/testutil/require"
)

func TestOnlyTheLocalNetworkIsAdmittedWithinItsLimits(t *testing.T) {
	s := newServer(Network{Prefix: netip.MustParsePrefix("192.168.1.5/24")}, createSettings())
	known := deviceGuard{s, netip.MustParseAddr("192.168.1.7")}
	if known.CheckPassword("") || known.CheckPassword(s.settings.Password) || known.IsKnown() || !known.CheckPassword(strings.ToUpper(s.settings.getProxyPassword())+" ") {
		t.Fatal("only the proxy's password must make a device known")
	}
	for address, expectedCount := range map[string]int{"192.168.2.7": 0, "127.0.0.1": 0, "192.168.1.8": maxUnknownConnections, "192.168.1.7": maxDeviceConnections} {
		admittedCount := 0
		for ; s.admitConnection(netip.MustParseAddr(address)); admittedCount++ {
		}
		if admittedCount != expectedCount {
			t.Errorf("%s: %d connections were admitted, expected %d", address, admittedCount, expectedCount)
		}
	}
	s.releaseConnection(known.device)
	if devices := s.listDevices(); len(devices) != 1 || devices[0].ConnectionCount != maxDeviceConnections-1 {
		t.Errorf("the devices are %+v", devices)
	}
}

func TestAddressOutsideEveryNetworkIsRefused(t *testing.T) {
	s := NewService(Options{StateDirectory: t.TempDir()})
	s.listNetworks = func() ([]Network, error) { return []Network{{"wlan0", netip.MustParsePrefix("192.168.1.5/24")}}, nil }
	if err := s.Start(netip.IPv4Unspecified()); !errors.Is(err, ErrNoNetwork) || s.GetStatus().IsOn {
		t.Errorf("Start returned %v, expected %v", err, ErrNoNetwork)
	}
}

func TestTakenPortLeavesSharingOff(t *testing.T) {
	taken, err := net.ListenPacket("udp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer taken.Close()
	s := NewService(Options{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	s.listNetworks = func() ([]Network, error) { return []Network{{"lo", netip.MustParsePrefix("127.0.0.1/8")}}, nil }
	require.NoError(t, settings{createSettings().Password, taken.LocalAddr().(*net.UDPAddr).AddrPort().Port()}.save(s.options.StateDirectory))
	if err := s.Start(netip.MustParseAddr("127.0.0.1")); err == nil || s.GetStatus().IsOn {
		t.Errorf("Start returned %v", err)
	}
}

func TestSettingsAreKeptAndADamagedFileIsReported(t *testing.T) {
	directory := t.TempDir()
	created, err := loadSettings(directory)
	if loaded, loadErr := loadSettings(directory); err != nil || loadErr != nil || loaded != created {
		t.Fatalf("created %+v and loaded %+v, with the errors %v and %v", created, loaded, err, loadErr)
	}
	for _, content := range []string{"", "{}", `{"password":"short","port":20000}`} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, SettingsFileName), []byte(content), 0o600))
		if _, err := loadSettings(directory); err == nil || !strings.Contains(err.Error(), SettingsFileName) {
			t.Errorf("%q: the error is %v", content, err)
		}
	}
}

func TestSleepCountsAsAChangeOfNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, s, startTime := Network{"wlan0", netip.MustParsePrefix("192.168.1.5/24")}, NewService(Options{}), time.Now()
		s.listNetworks = func() ([]Network, error) { return []Network{network}, nil }
		s.readSleepClock = func() time.Duration { return time.Since(startTime).Truncate(time.Hour) }
		if !s.waitForNetworkChange(t.Context(), network) || time.Since(startTime) != time.Hour {
			t.Errorf("the wait ended after %v, expected a change after the sleep", time.Since(startTime))
		}
	})
}

// The pause of a poll stands for that of the process, and for a step of the wall clock.
func TestPauseOrFailedPollIsNoChangeOfNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, s, pollCount := Network{"wlan0", netip.MustParsePrefix("192.168.1.5/24")}, NewService(Options{}), 0
		s.listNetworks = func() ([]Network, error) {
			if pollCount++; pollCount == 1 {
				time.Sleep(2 * maxPollGap)
			} else if pollCount == 2 {
				return nil, syscall.EMFILE
			}
			return []Network{network}, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*maxPollGap)
		defer cancel()
		if s.waitForNetworkChange(ctx, network) {
			t.Errorf("poll %d reported a change", pollCount)
		}
	})
}
