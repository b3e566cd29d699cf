package deployment

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
)

// Changes lists the node names that a new manifest adds and revokes.
type Changes struct {
	Added, Revoked []string
}

// Sign writes the next manifest and link from Spec. A new node gets a directory
// with its keys and config.toml. A node that is no longer in Spec is revoked, and
// the secrets that it held are replaced. Existing node directories are not touched.
func (d *Deployment) Sign() (Changes, error) {
	previous := cmp.Or(d.Manifest, &cluster.Manifest{Directory: &directory.Directory{}})
	if err := d.Spec.Validate(); err != nil {
		return Changes{}, err
	}
	serial, previousSerial := d.signer.Delegation.Serial(), uint32(previous.Directory.Version>>32)
	if serial <= previousSerial && !previous.SigningKey.Equal(d.signer.PrivateKey.Public()) {
		return Changes{}, fmt.Errorf("%s has serial %d, but a new signing key needs a serial above %d", SigningKeyFileName, serial, previousSerial)
	}
	var authority *tls.Certificate
	if d.Spec.PrivateCA {
		var err error
		if authority, err = readAuthority(d.GetOperatorDirectory()); err != nil {
			return Changes{}, err
		}
	}
	nodes, added, err := d.resolveNodes(previous)
	if err != nil {
		return Changes{}, err
	}
	revoked := slices.DeleteFunc(slices.Clone(previous.Nodes), func(old cluster.Node) bool {
		return slices.ContainsFunc(nodes, func(node cluster.Node) bool { return node.Name == old.Name })
	})
	sequence := uint32(previous.Directory.Version) + 1
	secrets, err := d.rotateSecrets(revoked, sequence)
	if err != nil {
		return Changes{}, err
	}
	signed, err := cluster.SignManifest(d.signer, sequence, d.buildDirectory(nodes, authority), nodes, secrets)
	if err != nil {
		return Changes{}, err
	}
	manifest, err := cluster.ParseManifest(d.RootKey, signed)
	if err != nil {
		return Changes{}, err
	}

	// Keys are written before the manifest that lists them.
	var changes Changes
	for _, node := range added {
		if err := d.writeNode(node, authority, signed); err != nil {
			return Changes{}, err
		}
		changes.Added = append(changes.Added, node.Name)
	}
	for _, node := range revoked {
		changes.Revoked = append(changes.Revoked, node.Name)
	}
	if err := writeFile(d.GetOperatorDirectory(), cluster.ManifestFileName, signed); err != nil {
		return Changes{}, err
	}
	d.Manifest = manifest
	return changes, d.writeLink(previous.Signed == nil)
}

// newNode is a server that needs a directory. A front has no identity.
type newNode struct {
	server
	identity *cluster.Identity
}

// resolveNodes keeps the keys of known nodes and generates keys for new ones.
func (d *Deployment) resolveNodes(previous *cluster.Manifest) (nodes []cluster.Node, added []newNode, err error) {
	for _, server := range d.Spec.listServers() {
		_, statError := os.Stat(filepath.Join(d.Path, server.Name))
		hasDirectory := statError == nil
		node, isKnown := previous.FindNode(server.Name)
		publishedSettings, err := toml.Marshal(server.getPublishedSettings(d.Spec))
		if err != nil {
			return nil, nil, fmt.Errorf("%s.settings: %w", server.key, err)
		}
		switch {
		case isKnown && node.Role != server.role:
			return nil, nil, fmt.Errorf("%s.name: %q is a %s; a node cannot change its role", server.key, server.Name, node.Role)
		case server.role == roleFront:
			isListed := slices.ContainsFunc(previous.Directory.Fronts, func(front directory.Front) bool { return front.URL == trimURL(server.URL) })
			if !server.isExternal && !isListed && !hasDirectory {
				added = append(added, newNode{server: server})
			}
		case isKnown:
			node.LinkAddress, node.Settings = server.LinkAddress, string(publishedSettings)
			nodes = append(nodes, node)
		case hasDirectory:
			return nil, nil, fmt.Errorf("%s.name: new node %q needs new keys, but its directory exists in %s: choose another name or remove it", server.key, server.Name, d.Path)
		default:
			identity := cluster.NewIdentity(server.Name, d.RootKey)
			node = identity.GetNode(server.role, server.LinkAddress)
			node.Settings = string(publishedSettings)
			nodes = append(nodes, node)
			added = append(added, newNode{server: server, identity: &identity})
		}
	}
	return nodes, added, nil
}

func (d *Deployment) buildDirectory(nodes []cluster.Node, authority *tls.Certificate) directory.Directory {
	public := directory.Directory{
		STUNServers: d.Spec.listSTUNServers(), IsTestNetwork: d.Spec.TestNetwork, Hosts: d.Spec.listHosts(), DoHServers: d.Spec.DoHServers,
		Switches: directory.Switches{
			DisablePortPrediction:  d.Spec.PortPrediction != nil && !*d.Spec.PortPrediction,
			EnableBirthdayPunching: d.Spec.BirthdayPunching,
			DisableBrowserSCTP:     d.Spec.BrowserSCTP != nil && !*d.Spec.BrowserSCTP,
		},
	}
	if !public.Switches.DisablePortPrediction || public.Switches.EnableBirthdayPunching {
		public.ProofServers = d.Spec.listProofServers()
	}
	if authority != nil {
		public.WebRoot = authority.Leaf.Raw
	}
	for _, front := range d.Spec.Fronts {
		public.Fronts = append(public.Fronts, directory.Front{
			URL: trimURL(front.URL), Host: front.Host, RelayURL: trimURL(cmp.Or(front.RelayURL, front.URL)), BrowserURL: trimURL(front.BrowserURL),
		})
	}
	members := cluster.Manifest{Nodes: nodes}
	for _, server := range d.Spec.listServers() {
		node, _ := members.FindNode(server.Name)
		endpoint := directory.Endpoint{Name: server.Name, URL: trimURL(server.URL), BrowserURL: trimURL(server.BrowserURL), PublicKey: node.PublicKey}
		switch server.role {
		case cluster.RoleBridge:
			public.Bridges = append(public.Bridges, endpoint)
		case cluster.RoleProbe:
			public.Probes = append(public.Probes, endpoint)
		}
	}
	return public
}

func (d *Deployment) writeNode(node newNode, authority *tls.Certificate, signedManifest []byte) error {
	nodeDirectory := filepath.Join(d.Path, node.Name)
	if node.identity != nil {
		if err := writeTOML(nodeDirectory, cluster.KeyFileName, node.identity); err != nil {
			return err
		}
		if err := writeFile(nodeDirectory, cluster.ManifestFileName, signedManifest); err != nil {
			return err
		}
	}
	if authority != nil && node.role != cluster.RoleBroker {
		if err := issueCertificate(nodeDirectory, authority, node.listTLSHosts()); err != nil {
			return err
		}
	}
	return writeTOML(nodeDirectory, ConfigFileName, node.getSettings(d.Spec))
}

// writeLink writes link.txt and, for a new deployment, the user roles' configurations.
// Later it updates only the web role's link, because that one is handed out.
func (d *Deployment) writeLink(isNewDeployment bool) error {
	link := Settings{"link": d.GetLink().String()}
	if err := writeFile(d.Path, LinkFileName, fmt.Appendln(nil, link["link"])); err != nil {
		return err
	}
	if !isNewDeployment {
		var current Settings
		if err := config.ReadFile(d.GetConfigPath(roleWeb), &current); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		return writeTOML(filepath.Join(d.Path, roleWeb), ConfigFileName, MergeSettings(current, link))
	}
	for _, role := range userRoles {
		if err := writeTOML(filepath.Join(d.Path, role), ConfigFileName, MergeSettings(link, d.Spec.Settings[role])); err != nil {
			return err
		}
	}
	return nil
}
