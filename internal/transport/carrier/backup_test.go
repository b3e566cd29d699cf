package carrier

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/nat"
)

func newBackupAnswer() nat.Descriptor {
	return nat.Descriptor{
		Ufrag: "a+/b", Password: strings.Repeat("p", 22), Fingerprint: [32]byte{1, 2},
		Candidates: []nat.Candidate{{Address: netip.MustParseAddrPort("192.168.1.2:5000")}, {Address: netip.MustParseAddrPort("[2001:db8::1]:4000")}},
		LocalPorts: []nat.LocalPort{{Port: 5000}},
	}
}

func TestBackupReachesTheClientWithoutAddresses(t *testing.T) {
	client, answer := NewControl(func(string) {}), newBackupAnswer()
	relay := NewControl(func(text string) {
		if err := client.HandleText(text); err != nil || strings.ContainsAny(text, ".:") {
			t.Errorf("the report %q has an address or the error %v", text, err)
		}
	})
	defer relay.StopRepeating()
	relay.AnnounceBackup(&answer)
	relay.ReportHop(HopState{Bridge: "a"})
	backup := client.GetBackup()
	if backup == nil || backup.Descriptor.Password != answer.Password || backup.Descriptor.Fingerprint != answer.Fingerprint || !slices.Equal(backup.Ports, []uint16{4000, 5000}) {
		t.Errorf("the backup is %+v, expected that of %+v", backup, answer)
	}
	relay.AnnounceBackup(nil)
	if backup, state := client.GetBackup(), <-client.HopStates(); backup != nil || state.Bridge != "a" {
		t.Errorf("after the withdrawal the backup is %+v and the state %+v", backup, state)
	}
}

func TestInvalidBackupIsRefused(t *testing.T) {
	valid := formatBackup(newBackupAnswer())
	for _, word := range []string{"later", valid + ",53", valid + ",65536", valid + strings.Repeat(",5000", 7), valid[1:], strings.Replace(valid, ",AQ", ",Q", 1)} {
		if backup, err := parseBackup(word); backup != nil || !errors.Is(err, ErrProtocol) {
			t.Errorf("%q gives %+v and the error %v, expected ErrProtocol", word, backup, err)
		}
	}
}
