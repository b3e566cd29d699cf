package deployment

import (
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func newSpec(t testing.TB) Spec {
	var ports PortAllocator
	spec := NewLoopbackSpec(2, 2, &ports)
	require.NoError(t, ports.Release())
	return spec
}

func generateDeployment(t *testing.T) *Deployment {
	generated, err := Generate(newSpec(t), t.TempDir())
	require.NoError(t, err)
	// Every later step must work with the root key offline.
	require.NoError(t, os.Rename(filepath.Join(generated.Path, RootKeyFileName), filepath.Join(generated.Path, "offline.key")))
	opened, err := Open(generated.Path)
	require.NoError(t, err)
	return opened
}

func openSecrets(t *testing.T, d *Deployment, name string) cluster.Secrets {
	member, err := cluster.OpenOffline(filepath.Join(d.Path, name), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, member.Update(d.Manifest.Signed))
	return member.View().Secrets
}

func TestSignRotatesOnlyTheSecretsOfRevokedNodes(t *testing.T) {
	d := generateDeployment(t)
	for _, step := range []struct {
		edit                               func()
		expected                           Changes
		rotatesBrokerKey, rotatesBridgeKey bool
	}{
		{edit: func() { d.Spec.STUNServers = []string{"stun.example:3478"} }},
		{edit: func() { d.Spec.Bridges[1].Name = "bridge-9" }, expected: Changes{Added: []string{"bridge-9"}, Revoked: []string{"bridge-2"}}, rotatesBridgeKey: true},
		{edit: func() { d.Spec.Brokers = d.Spec.Brokers[:1] }, expected: Changes{Revoked: []string{"broker-2"}}, rotatesBrokerKey: true, rotatesBridgeKey: true},
		{edit: func() {}},
	} {
		before := openSecrets(t, d, "broker-1")
		step.edit()
		changes, err := d.Sign()
		require.NoError(t, err)
		after := openSecrets(t, d, "broker-1")
		if !reflect.DeepEqual(changes, step.expected) || (before.BrokerSecret != after.BrokerSecret) != step.rotatesBrokerKey || (before.BridgeSecret != after.BridgeSecret) != step.rotatesBridgeKey {
			t.Fatalf("changes %+v, expected %+v with the stated rotation", changes, step)
		}
	}
	d.Spec.Bridges[1].Name = "bridge-2"
	if _, err := d.Sign(); err == nil {
		t.Fatal("a revoked node's directory was reused")
	}
}

func TestNewSigningKeyNeedsAHigherSerialAndSupersedesTheOld(t *testing.T) {
	d := generateDeployment(t)
	signingKeyPath := filepath.Join(d.GetOperatorDirectory(), SigningKeyFileName)
	for serial, isAccepted := range []bool{1: false, 2: true} {
		if serial == 0 {
			continue
		}
		require.NoError(t, os.Remove(signingKeyPath))
		require.NoError(t, Delegate(filepath.Join(d.Path, "offline.key"), uint32(serial), signingKeyPath))
		replaced, err := Open(d.Path)
		require.NoError(t, err)
		if _, err := replaced.Sign(); (err == nil) != isAccepted {
			t.Fatalf("serial %d: error %v", serial, err)
		}
		if isAccepted && (replaced.Manifest.Directory.Version>>32 != 2 || replaced.Manifest.Directory.BrokerKey == d.Manifest.Directory.BrokerKey) {
			t.Fatal("the new signing key did not replace the version and the broker key")
		}
	}
}

func TestGenerateNeverOverwritesKeys(t *testing.T) {
	if _, err := Generate(newSpec(t), generateDeployment(t).Path); err == nil {
		t.Fatal("Generate wrote into an existing deployment")
	}
}

func TestTLSSettingsKeepTheDerivedNamesUnlessFilesAreGiven(t *testing.T) {
	spec, err := ReadSpec("../../../deploy/deployment.toml")
	require.NoError(t, err)
	spec.Settings = map[string]Settings{"front": {"tls": map[string]any{"acme_email": "a@example.org"}}}
	spec.Fronts[0].RelayURL = "https://relays.example.org"
	spec.Bridges[0].Settings = Settings{"tls": Settings{"certificate_file": "a.pem", "key_file": "b.pem"}}
	expectedByName := map[string]Settings{
		"front-1":  {"acme_email": "a@example.org", "acme_domains": []string{"photos.example.org", "relays.example.org"}},
		"bridge-1": {"certificate_file": "a.pem", "key_file": "b.pem"},
	}
	for _, server := range spec.listServers() {
		if actual, expected := server.getSettings(spec)["tls"], expectedByName[server.Name]; expected != nil && !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: tls is %v, expected %v", server.Name, actual, expected)
		}
	}
}

func TestValidateNamesTheField(t *testing.T) {
	for expected, edit := range map[string]func(*Spec){
		"bridges[1].url":          func(s *Spec) { s.Bridges[1].URL = "https://bridge.example" },
		"fronts[0].url":           func(s *Spec) { s.Fronts[0].URL = "https://cdn.example/path" },
		"fronts[0].host":          func(s *Spec) { s.Fronts[0].Host = "a\r\nb" },
		"brokers[0].name":         func(s *Spec) { s.Brokers[0].Name = "../escape" },
		"brokers[1].name":         func(s *Spec) { s.Brokers[1].Name = "broker-1" },
		"brokers[0].link_address": func(s *Spec) { s.Brokers[0].LinkAddress = "broker.example" },
		"bridges[1].link_address": func(s *Spec) { s.Bridges[1].LinkAddress = s.Bridges[0].LinkAddress },
		"probes[0].stun_listen":   func(s *Spec) { s.Probes[0].STUNListen = nil },
		"trusted_fronts":          func(s *Spec) { s.TrustedFronts = []string{"everyone"} },
		"wide public range":       func(s *Spec) { s.TrustedFronts = []string{"104.16.0.0/13"} },
		"fronts[0].origin_url":    func(s *Spec) { s.Fronts[0].OriginURL = "http://origin.example" },
		"addresses":               func(s *Spec) { s.Addresses = map[string][]netip.Addr{"typo.example": {netip.IPv6Loopback()}} },
		"doh_servers":             func(s *Spec) { s.DoHServers = []string{"dns.example"} },
		"settings.bridges":        func(s *Spec) { s.Settings["bridges"] = nil },
	} {
		spec := newSpec(t)
		edit(&spec)
		if err := spec.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v does not name %s", err, expected)
		}
	}
}

func TestSwitchesAndAddressesReachTheLink(t *testing.T) {
	d := generateDeployment(t)
	if switches := d.Manifest.Directory.Switches; switches != (directory.Switches{}) {
		t.Fatalf("default switches are %+v", switches)
	}
	specPath := filepath.Join(d.GetOperatorDirectory(), SpecFileName)
	text, err := os.ReadFile(specPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(specPath, append([]byte(`port_prediction = false
birthday_punching = true
browser_sctp = false
standby = false
public_resolvers = false
stun_servers = ["stun.test:3478"]
doh_servers = ["https://doh.test/dns-query"]
addresses = {"STUN.test" = ["192.0.2.1", "2001:db8::1"], "doh.test" = ["192.0.2.2"]}
`), text...), 0o600))
	d, err = Open(d.Path)
	require.NoError(t, err)
	_, err = d.Sign()
	require.NoError(t, err)
	link, err := directory.ParseLink(d.GetLink().String())
	require.NoError(t, err)
	actual := fmt.Sprint(link.Bootstrap.Switches, link.Bootstrap.FindAddresses("stun.test."), link.Bootstrap.DoHServers)
	if expected := "{true true true true true true} [192.0.2.1 2001:db8::1] [https://doh.test/dns-query]"; actual != expected {
		t.Errorf("the link has %s, expected %s", actual, expected)
	}
}

func TestPacedPunchingHasItsOwnSwitch(t *testing.T) {
	for _, isPaced := range []bool{false, true} {
		d := generateDeployment(t)
		d.Spec.PacedPunching, d.Spec.PortPrediction = new(isPaced), new(!isPaced)
		_, err := d.Sign()
		require.NoError(t, err)
		link, err := directory.ParseLink(d.GetLink().String())
		require.NoError(t, err)
		expected := directory.Switches{DisablePacedPunching: !isPaced, DisablePortPrediction: isPaced}
		if link.Bootstrap.Switches != expected || !slices.Equal(link.Bootstrap.ProofServers, d.Spec.listProofServers()) {
			t.Errorf("the link has switches %+v and proof servers %v, expected %+v and all servers", link.Bootstrap.Switches, link.Bootstrap.ProofServers, expected)
		}
	}
}

func TestProofServersArePublicAddresses(t *testing.T) {
	spec := Spec{Probes: []Probe{
		{STUNListen: []string{"[2001:db8::1]:3478", "192.0.2.1:3478", "192.0.2.2:3478"}},
		{STUNListen: []string{"10.0.0.2:443"}, ProbeAddresses: []string{"10.0.0.1", "10.0.0.2"}, Node: Node{Settings: Settings{"public_addresses": []any{"192.0.2.3", "192.0.2.4"}}}},
		{STUNListen: []string{"0.0.0.0:3478"}, ProbeAddresses: []string{"192.0.2.5"}},
	}}
	if actual, expected := fmt.Sprint(spec.listProofServers()), "[192.0.2.1:3478 192.0.2.4:443 192.0.2.5:3478]"; actual != expected {
		t.Errorf("proof servers are %s, expected %s", actual, expected)
	}
}

func TestInitNamesTheLimitOfNodesAndCanBeRepeated(t *testing.T) {
	fulltier.Require(t)
	t.Parallel()
	d, path := generateDeployment(t), t.TempDir()
	for number := range 1100 {
		addBridge(d, 1000+number)
	}
	_, err := Generate(d.Spec, path)
	expectError(t, err, "exceed the manifest's limit, which is ")
	var maxCount int
	_, limitText, _ := strings.Cut(err.Error(), "which is ")
	_, err = fmt.Sscan(limitText, &maxCount)
	require.NoError(t, err)

	// The probes are last in the manifest, and have shorter names than the bridges.
	d.Spec.Bridges = d.Spec.Bridges[:maxCount-len(d.Spec.Brokers)-len(d.Spec.Probes)]
	largest, err := Generate(d.Spec, path)
	require.NoError(t, err)
	if len(largest.Manifest.Nodes) != maxCount || maxCount < 1000 {
		t.Errorf("the manifest has %d nodes, and the error named %d", len(largest.Manifest.Nodes), maxCount)
	}
}
