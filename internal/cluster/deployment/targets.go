package deployment

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/netip"

	"pathfrost.org/pathfrost/internal/cluster"
)

// TargetsFileName, beside LinkFileName, lists each server's metrics_listen for Prometheus's file_sd_configs.
const TargetsFileName = "prometheus-targets.json"

type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func (d *Deployment) writeTargets() error {
	groups := []targetGroup{}
	for _, server := range d.Spec.listServers() {
		if address := server.getMetricsAddress(d.Spec); address != "" {
			// The prefix keeps these apart from the labels of the metrics, such as cell.
			labels := map[string]string{"server": server.Name, "server_role": string(server.role), "server_region": server.Region}
			if server.role == cluster.RoleBroker {
				labels["server_cell"] = fmt.Sprint(server.Cell)
			}
			groups = append(groups, targetGroup{[]string{address}, labels})
		}
	}
	content, err := json.MarshalIndent(groups, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(d.Path, TargetsFileName, append(content, '\n'))
}

// getMetricsAddress returns "" for a server without metrics. One that listens on every interface is
// reached at the host of its link address, or of its URL.
func (s server) getMetricsAddress(spec Spec) string {
	listen, _ := s.getSettings(spec)["metrics_listen"].(string)
	host, port, err := net.SplitHostPort(listen)
	if err != nil || s.isExternal {
		return ""
	}
	if address, _ := netip.ParseAddr(host); host == "" || address.IsUnspecified() {
		linkHost, _, _ := net.SplitHostPort(s.LinkAddress)
		urlHost, _, _ := SplitURL(s.listenURL)
		host = cmp.Or(linkHost, urlHost)
	}
	return net.JoinHostPort(host, port)
}
