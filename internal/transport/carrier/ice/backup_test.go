package ice

import (
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// connectPeerWithBackup returns a peer whose backup has the same credentials, at its second address.
func connectPeerWithBackup(t *testing.T) *scriptedPeer {
	p := connectScriptedPeer(t, true)
	p.sendCheck(0)
	p.agent.SetBackup(&carrier.Backup{
		Descriptor: nat.Descriptor{Ufrag: p.credentials.Ufrag, Password: p.credentials.Password}, Ports: []uint16{p.addresses[1].Port()},
	})
	return p
}

func TestAgentSwitchesToTheBackupOnceThePeerHasExpired(t *testing.T) {
	for description, keepFailing := range map[string]func(*scriptedPeer){
		"an outage":              func(*scriptedPeer) { time.Sleep(time.Second) },
		"an outage of one way":   func(p *scriptedPeer) { p.sendKeepalives(time.Second) },
		"the peer's late checks": func(p *scriptedPeer) { time.Sleep(carrier.ConsentTimeout); p.sendCheck(0); time.Sleep(time.Second) },
	} {
		synctest.Test(t, func(t *testing.T) {
			p, start := connectPeerWithBackup(t), time.Now()
			p.loseChecks(0, allChecks)
			for !p.agent.HasLostPeer() && time.Since(start) < time.Minute {
				keepFailing(p)
			}
			if _, _, err := p.agent.ReadFrom(nil); err == nil || time.Since(start) < carrier.ConsentTimeout || time.Since(start) >= time.Minute || p.isDataSent() {
				t.Fatalf("%s: ReadFrom returned %v after %v, expected an error after 30 to 60 s and no data", description, err, time.Since(start))
			}
			p.agent.SwitchToBackup()
			time.Sleep(35 * time.Second)
			p.loseChecks(1, 0)
			time.Sleep(time.Second)
			if !p.isDataSent() || p.dataAddress != p.addresses[1] {
				t.Errorf("%s: the data went to %v, expected the backup; the error is %v", description, p.dataAddress, p.agent.Err())
			}
		})
	}
}

func TestAgentKeepsAPeerThatHasConsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connectPeerWithBackup(t)
		for range 10 {
			p.loseChecks(0, allChecks)
			time.Sleep(24 * time.Second)
			p.loseChecks(0, 0)
			p.sendKeepalives(6 * time.Second)
		}
		if p.agent.HasLostPeer() || !p.isDataSent() {
			t.Error("the agent left its peer after outages of 24 s")
		}
	})
}

func TestSilentBackupEndsTheAgent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := connectPeerWithBackup(t)
		_, _, _ = p.agent.ReadFrom(nil)
		p.agent.SwitchToBackup()
		if time.Sleep(carrier.BackupTimeout + time.Second); p.agent.Err() == nil {
			t.Errorf("the agent still runs %v after the switch", carrier.BackupTimeout)
		}
	})
}
