package deployment

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/config"
)

// linkKey is the link's key in the config.toml of a user role.
const linkKey = "link"

// Sign is MakePlan and ApplyPlan, for the only copy of a deployment whose caller manages the hosts' files itself.
func (d *Deployment) Sign() (Changes, error) {
	plan, err := d.MakePlan(nil)
	if err != nil {
		return Changes{}, err
	}
	plan.AcceptHostEdits()
	return plan.Changes, d.ApplyPlan(plan)
}

// ApplyPlan is StagePlan and CommitPending, without a reservation or a confirmation by the nodes.
func (d *Deployment) ApplyPlan(plan *Plan) error {
	if err := d.StagePlan(plan); err != nil {
		return err
	}
	return d.CommitPending()
}

func (d *Deployment) signManifest(plan *Plan) (*cluster.Manifest, error) {
	sequence := cmp.Or(uint64(plan.sequence), plan.previous.Directory.Version&math.MaxUint32+1)
	if sequence > math.MaxUint32 {
		return nil, fmt.Errorf("the sequence number %d exceeds 32 bits", sequence)
	}
	history := plan.getNextHistory()
	plan.public.IssueDate = time.Now()
	signed, err := cluster.SignManifest(d.signer, uint32(sequence), plan.public, plan.nodes, d.deriveSecrets(history.Epochs), history)
	if err != nil {
		return nil, err
	}
	return cluster.ParseManifest(d.RootKey, signed)
}

func (d *Deployment) buildDirectory(nodes []cluster.Node, authority *tls.Certificate) directory.Directory {
	public := directory.Directory{
		STUNServers: d.Spec.listSTUNServers(), IsTestNetwork: d.Spec.TestNetwork, Hosts: d.Spec.listHosts(), DoHServers: d.Spec.DoHServers,
		GatewayZones: d.Spec.listGatewayZones(),
		Switches: directory.Switches{
			DisablePortPrediction:  d.Spec.PortPrediction != nil && !*d.Spec.PortPrediction,
			DisablePacedPunching:   !*cmp.Or(d.Spec.PacedPunching, d.Spec.PortPrediction, new(true)),
			EnableBirthdayPunching: d.Spec.BirthdayPunching,
			DisableBrowserSCTP:     d.Spec.BrowserSCTP != nil && !*d.Spec.BrowserSCTP,
			DisableStandby:         d.Spec.Standby != nil && !*d.Spec.Standby,
			DisablePublicResolvers: d.Spec.PublicResolvers != nil && !*d.Spec.PublicResolvers,
		},
	}
	if !public.Switches.DisablePortPrediction || !public.Switches.DisablePacedPunching || public.Switches.EnableBirthdayPunching {
		public.ProofServers = d.Spec.listProofServers()
	}
	if authority != nil {
		public.WebRoot = authority.Leaf.Raw
	}
	for _, front := range d.Spec.Fronts {
		public.Fronts = append(public.Fronts, directory.Front{
			URL: trimURL(front.URL), Host: front.getHost(), RelayURL: trimURL(cmp.Or(front.RelayURL, front.URL)), BrowserURL: trimURL(front.BrowserURL),
			RegionNumber: d.Spec.getRegionNumber(front.Region),
			ServerName:   front.ServerName, IsBehindCDN: front.OriginURL != "",
		})
	}
	members := cluster.Manifest{Nodes: nodes}
	for _, server := range d.Spec.listServers() {
		node, _ := members.FindNode(server.Name)
		endpoint := directory.Endpoint{Name: server.Name, URL: trimURL(server.URL), BrowserURL: trimURL(server.BrowserURL), PublicKey: node.PublicKey}
		switch server.role {
		case cluster.RoleBridge:
			endpoint.RegionNumber = d.Spec.getRegionNumber(server.Region)
			public.Bridges = append(public.Bridges, endpoint)
		case cluster.RoleProbe:
			public.Probes = append(public.Probes, endpoint)
		}
	}
	return public
}

func (d *Deployment) writeNode(nodeDirectory string, node newNode, authority *tls.Certificate, signedManifest []byte) error {
	if node.identity != nil {
		if err := writeTOML(nodeDirectory, cluster.KeyFileName, node.identity); err != nil {
			return err
		}
		if err := writeFile(nodeDirectory, cluster.ManifestFileName, signedManifest); err != nil {
			return err
		}
	}
	if node.isOrigin {
		if err := writeFile(nodeDirectory, originSecretFileName, fmt.Appendln(nil, rand.Text())); err != nil {
			return err
		}
	}
	if authority != nil && node.role != cluster.RoleBroker && node.role != cluster.RoleGateway {
		if err := issueCertificate(nodeDirectory, authority, node.listTLSHosts()); err != nil {
			return err
		}
	}
	return writeTOML(nodeDirectory, ConfigFileName, node.getSettings(d.Spec))
}

// writeLink writes link.txt and, for a new deployment, the user roles' configurations.
// Later it updates only the web role's link, because that one is handed out.
func (d *Deployment) writeLink(isNewDeployment bool) error {
	link := Settings{linkKey: d.GetLink().String()}
	if err := writeFile(d.Path, LinkFileName, fmt.Appendln(nil, link[linkKey])); err != nil {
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
