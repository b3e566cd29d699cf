package rendezvous

import (
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/overdns"
)

// DNSSignaling says whether signaling goes over DNS, because no front can be reached.
type DNSSignaling string

// The values of DNSSignaling. It is empty otherwise.
const (
	DNSSignalingEncrypted DNSSignaling = "encrypted"
	// DNSSignalingPlain means that the provider can see the queries.
	DNSSignalingPlain DNSSignaling = "plain"
)

// meteredGateways implements signaling.Alternative.
type meteredGateways struct {
	meteredTransport
	gateways *overdns.Transport
}

func (m meteredGateways) CanPost(request signaling.Request) bool { return m.gateways.CanPost(request) }

func (d *Dialer) recordFrontResult(frontURL string, isSuccess bool) {
	d.signaling.CountFrontResult(frontURL, isSuccess)
	if isSuccess {
		d.gateways.Reset()
	}
}

// GetDNSSignaling describes the last request over DNS, unless a front has replied or the network has changed since.
func (d *Dialer) GetDNSSignaling() DNSSignaling {
	switch server := d.gateways.GetLastServer(); {
	case server.Source == "":
		return ""
	case server.IsEncrypted():
		return DNSSignalingEncrypted
	}
	return DNSSignalingPlain
}
