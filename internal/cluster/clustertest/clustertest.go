// Package clustertest builds an in-process cluster for tests.
package clustertest

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// Options sizes a cluster. Nodes are named broker-1, bridge-1, probe-1 and so on.
type Options struct {
	Brokers, Bridges, Probes int
	// GetPlacement, if set, returns the Placement of the node of role with the given index.
	GetPlacement func(role cluster.Role, index int) cluster.Placement
	// EditDirectory, if set, changes the directory before each signature, for
	// example to set the URLs of test servers.
	EditDirectory func(*directory.Directory)
}

// Node is one node of a test cluster.
type Node struct {
	cluster.Node
	Member         *cluster.Member
	StateDirectory string
	// Listener is open on LinkAddress, ready for Member.Serve.
	Listener net.Listener
}

// Cluster is a signed deployment whose members are open but not yet serving.
type Cluster struct {
	RootKey  ed25519.PublicKey
	Signer   directory.Signer
	Secrets  cluster.Secrets
	Manifest *cluster.Manifest
	Nodes    map[string]*Node
	// EditDirectory starts as Options.EditDirectory and applies to the next Publish.
	EditDirectory func(*directory.Directory)

	listed   []cluster.Node
	sequence uint32
	history  cluster.History
}

// New builds a cluster whose listeners close when the test ends.
func New(t testing.TB, options Options) *Cluster {
	t.Helper()
	rootPublic, rootPrivate, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	signingPublic, signingPrivate, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	c := &Cluster{
		RootKey:       rootPublic,
		Signer:        directory.Signer{Delegation: directory.NewDelegation(rootPrivate, 1, signingPublic), PrivateKey: signingPrivate},
		Secrets:       cluster.Secrets{BrokerSecret: cluster.NewKey(), BridgeSecret: cluster.NewKey()},
		Nodes:         map[string]*Node{},
		EditDirectory: options.EditDirectory,
	}
	c.addNodes(t, cluster.RoleBroker, options.Brokers)
	c.addNodes(t, cluster.RoleBridge, options.Bridges)
	c.addNodes(t, cluster.RoleProbe, options.Probes)
	if options.GetPlacement != nil {
		c.SetPlacements(options.GetPlacement)
	}
	c.Sign(t)
	for _, node := range c.Nodes {
		require.NoError(t, os.WriteFile(filepath.Join(node.StateDirectory, cluster.ManifestFileName), c.Manifest.Signed, 0o600))
		node.Member, err = cluster.OpenOffline(node.StateDirectory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
	}
	return c
}

func (c *Cluster) addNodes(t testing.TB, role cluster.Role, count int) {
	for index := range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		identity := cluster.NewIdentity(fmt.Sprintf("%s-%d", role, index+1), c.RootKey)
		node := &Node{Node: identity.GetNode(role, listener.Addr().String()), StateDirectory: t.TempDir(), Listener: listener}
		text, err := identity.Marshal()
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(node.StateDirectory, cluster.KeyFileName), text, 0o600))
		c.Nodes[node.Name] = node
		c.listed = append(c.listed, node.Node)
	}
}

// Sign replaces Manifest with the next version, without giving it to any member.
// Revoking a node replaces both secrets.
func (c *Cluster) Sign(t testing.TB, revokedNames ...string) {
	t.Helper()
	for _, name := range revokedNames {
		c.history.RevokedKeys = append(c.history.RevokedKeys, cluster.HashKey(c.Nodes[name].PublicKey))
	}
	if len(revokedNames) > 0 {
		c.listed = slices.DeleteFunc(c.listed, func(node cluster.Node) bool { return slices.Contains(revokedNames, node.Name) })
		c.Secrets = cluster.Secrets{BrokerSecret: cluster.NewKey(), BridgeSecret: cluster.NewKey()}
	}
	public := directory.Directory{
		Fronts: []directory.Front{{URL: "https://front.invalid", Host: "broker.invalid", RelayURL: "https://front.invalid"}}, IsTestNetwork: true,
	}
	for _, node := range c.listed {
		switch node.Role {
		case cluster.RoleBridge:
			public.Bridges = append(public.Bridges, directory.Endpoint{Name: node.Name, URL: "wss://" + node.Name + ".invalid", PublicKey: node.PublicKey})
		case cluster.RoleProbe:
			public.Probes = append(public.Probes, directory.Endpoint{Name: node.Name, URL: "https://" + node.Name + ".invalid", PublicKey: node.PublicKey})
		}
	}
	if c.EditDirectory != nil {
		c.EditDirectory(&public)
	}
	c.sequence++
	signed, err := cluster.SignManifest(c.Signer, c.sequence, public, c.listed, c.Secrets, c.history)
	require.NoError(t, err)
	c.Manifest, err = cluster.ParseManifest(c.RootKey, signed)
	require.NoError(t, err)
}

// Publish calls Sign and gives the result to every member that is still listed.
func (c *Cluster) Publish(t testing.TB, revokedNames ...string) {
	t.Helper()
	c.Sign(t, revokedNames...)
	for _, node := range c.listed {
		require.NoError(t, c.Nodes[node.Name].Member.Update(c.Manifest.Signed))
	}
}

// SetSettings gives every node of role the TOML document text at the next Sign or Publish.
func (c *Cluster) SetSettings(role cluster.Role, text string) {
	for index := range c.listed {
		if c.listed[index].Role == role {
			c.listed[index].Settings = text
		}
	}
}

// SetNodeSettings is SetSettings for one node.
func (c *Cluster) SetNodeSettings(name, text string) {
	c.listed[slices.IndexFunc(c.listed, func(node cluster.Node) bool { return node.Name == name })].Settings = text
}

// SetPlacements gives each node the result of getPlacement at the next Sign or Publish. index counts the nodes of role.
func (c *Cluster) SetPlacements(getPlacement func(role cluster.Role, index int) cluster.Placement) {
	counts := map[cluster.Role]int{}
	for index, node := range c.listed {
		c.listed[index].Placement = getPlacement(node.Role, counts[node.Role])
		counts[node.Role]++
	}
}

// GetLink returns the link for the current manifest.
func (c *Cluster) GetLink() *directory.Link {
	return directory.NewLink(c.RootKey, c.Manifest.Directory)
}

// NewStore returns a store that already holds the current directory.
func (c *Cluster) NewStore() *directory.Store {
	return directory.NewStore(c.GetLink(), c.Manifest.Directory.Signed, nil)
}
