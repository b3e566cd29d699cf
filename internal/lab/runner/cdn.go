package runner

import (
	"bytes"
	_ "embed"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"text/template"

	"pathfrost.org/pathfrost/internal/lab/process"
)

const (
	// cdnOriginPort is where a front listens while nginx has its host's port 443.
	cdnOriginPort = "8443"
	// minFaultPercent is the resolution of nginx's split_clients.
	minFaultPercent = 0.01
)

//go:embed cdn.conf
var cdnTemplate string

// startCDN runs nginx on the host of front, with the front's certificate. It outlives the front's restarts.
func (s *pathfrostSystem) startCDN(front *node) error {
	directory, err := filepath.Abs(filepath.Dir(s.deployment.GetConfigPath(front.name)))
	if err != nil {
		return err
	}
	secret, err := os.ReadFile(filepath.Join(directory, "origin.secret"))
	if err != nil {
		return err
	}
	cdn, random := s.scenario.Servers.CDN, s.newRandom("cdn", front.name)
	cutPercent := 100 * cdn.Cut.Draw(random, 0)
	faultPercents := map[string]float64{"cut_request": cutPercent / 2, "cut_response": cutPercent / 2, "repeat": 100 * cdn.Repeat.Draw(random, 0)}
	maps.DeleteFunc(faultPercents, func(_ string, percent float64) bool { return percent < minFaultPercent })
	address := front.host.GetAddress().String()
	var content bytes.Buffer
	if err := template.Must(template.New("cdn").Parse(cdnTemplate)).Execute(&content, map[string]any{
		"Directory": directory, "Secret": string(bytes.TrimSpace(secret)), "OriginAddress": net.JoinHostPort(address, cdnOriginPort), "FaultPercents": faultPercents,
	}); err != nil {
		return err
	}
	configPath := filepath.Join(directory, "cdn.conf")
	if err := os.WriteFile(configPath, content.Bytes(), 0o600); err != nil {
		return err
	}
	entry := process.Entry{Role: "cdn", Name: "cdn-" + front.name, Address: address}
	child, err := s.processes.StartCommand(entry, exec.Command("nginx", "-e", "stderr", "-c", configPath), front.host.Enter)
	if err != nil {
		return fmt.Errorf("start nginx for servers.cdn: %w", err)
	}
	return s.processes.WaitForListener(s.ctx, child, front.host.DialContext, net.JoinHostPort(address, "443"))
}
