package broker

import (
	"net/netip"
	"testing"

	"pathfrost.org/pathfrost/internal/broker/longpoll"
	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/clustertest"
	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/signaling/frontgrant"
	"pathfrost.org/pathfrost/internal/telemetry"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// statusRecorder is a longpoll.Responder for requests that are answered at once.
type statusRecorder struct{ status int }

func (r *statusRecorder) Respond(status int, _ []byte) { r.status = status }

func (*statusRecorder) CanHold() bool { return false }

func TestOnlyPublishedFrontsAreServedAndExclusionsFollowTheManifest(t *testing.T) {
	c, settings, roleTelemetry := clustertest.New(t, clustertest.Options{Brokers: 1}), DefaultConfig(), telemetry.New(nil)
	settings.TrustedFronts, settings.GeoIPFile = []string{"10.0.0.1"}, writeCountryDatabase(t)
	b, err := New(settings, c.Nodes["broker-1"].Member, roleTelemetry)
	require.NoError(t, err)
	filter, err := newFrontFilter(b, roleTelemetry)
	require.NoError(t, err)
	directoryRequest, _ := signaling.NewDirectoryRequest(c.NewStore())
	expectStatus := func(peerText string, forwardedFor []string, body string, expected int) {
		t.Helper()
		peer, recorder := netip.MustParseAddr(peerText), &statusRecorder{}
		filter.Handle(longpoll.Request{Body: []byte(body), Peer: peer, Client: filter.ResolveClientAddress(peer, forwardedFor), IsForwarded: forwardedFor != nil}, recorder)
		if recorder.status != expected {
			t.Errorf("a request from %s for %v has status %d, expected %d", peer, forwardedFor, recorder.status, expected)
		}
	}
	user := []string{"192.0.2.7"}
	expectStatus("10.0.0.1", user, string(directoryRequest), 200)
	expectStatus("10.0.0.2", user, string(directoryRequest), 403)
	expectStatus("10.0.0.1", nil, string(directoryRequest), 403)
	expectStatus("10.0.0.1", nil, signaling.PassKeyRequest, 200)
	expectStatus("10.0.0.2", nil, signaling.PassKeyRequest, 403)
	expectStatus("10.0.0.1", []string{"10.0.0.1"}, signaling.PassKeyRequest, 400)
	grantRequest := string(frontgrant.MarshalRequest(make([]byte, 32)))
	expectStatus("10.0.0.1", nil, grantRequest, 200)
	expectStatus("10.0.0.2", nil, grantRequest, 403)
	expectStatus("10.0.0.1", user, grantRequest, 400)

	relay := netip.MustParseAddr(user[0])
	before := b.geography.checkRelayAddress(relay)
	c.SetSettings(cluster.RoleBroker, "trusted_fronts = ['10.0.0.2/32']\nexcluded_countries = ['XA']")
	c.Publish(t)
	expectStatus("10.0.0.1", user, string(directoryRequest), 403)
	expectStatus("10.0.0.2", user, string(directoryRequest), 200)
	if after := b.geography.checkRelayAddress(relay); before != signaling.ReasonNone || after != signaling.ReasonExcludedCountry {
		t.Errorf("the relay's refusal is %v before the publication and %v after it", before, after)
	}
}
