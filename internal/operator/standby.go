package operator

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/signaling/frontcheck"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// FrontStatus describes the standby of one front.
type FrontStatus struct {
	Front string `json:"front"`
	Error string `json:"error,omitempty"`
	frontcheck.StandbyStatus
}

// AddStandby asks each front of d over its public URL, since fronts have no node links. It also sets FrontError.
func (s *Status) AddStandby(ctx context.Context, d *deployment.Deployment) error {
	s.Standby = []FrontStatus{}
	shared, err := newChecker(d)
	if err != nil {
		return err
	}
	defer shared.transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	fronts := d.Manifest.Directory.Fronts
	var routeCheck sync.WaitGroup
	defer routeCheck.Wait()
	routeCheck.Go(func() {
		if err := shared.checkAnyFront(ctx, fronts); err != nil {
			s.FrontError = removeControlCharacters(err.Error())
		}
	})
	if d.Manifest.Directory.Switches.DisableStandby {
		return nil
	}
	results, failures := runConcurrently(fronts, func(front directory.Front) (frontcheck.StandbyStatus, error) { return shared.fetchStandby(ctx, front) })
	for index, front := range fronts {
		row := FrontStatus{Front: strings.TrimPrefix(front.URL, "https://"), StandbyStatus: results[index]}
		if failures[index] != nil {
			row.State, row.Error = stateUnreachable, removeControlCharacters(failures[index].Error())
		}
		s.Standby = append(s.Standby, row)
	}
	return nil
}

func newChecker(d *deployment.Deployment) (*checker, error) {
	secrets, secretsError := d.ReadSecrets()
	roots, rootsError := directory.NewRootPool(d.Manifest.Directory.WebRoot)
	if err := errors.Join(secretsError, rootsError); err != nil {
		return nil, err
	}
	return &checker{deployment: d, secrets: secrets, roots: roots, transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}}, nil
}

func (c *checker) fetchStandby(ctx context.Context, front directory.Front) (status frontcheck.StandbyStatus, _ error) {
	body, err := frontcheck.NewRequest(c.secrets.BrokerSecret, frontcheck.Options{})
	if err != nil {
		return status, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, front.URL+standby.Path, bytes.NewReader(body))
	if err != nil {
		return status, err
	}
	request.Host = front.Host
	_, reply, err := c.sendRequest(request)
	if err == nil {
		err = json.Unmarshal(reply, &status)
	}
	if err != nil {
		return frontcheck.StandbyStatus{}, fmt.Errorf("%s must lead to a current `pathfrost front` that reaches a broker: %w", standby.Path, err)
	}
	status.State = removeControlCharacters(status.State)
	return status, nil
}

// checkStandby gives only warnings, since users can connect without the standby.
func (c *checker) checkStandby(ctx context.Context, front directory.Front) (string, error) {
	if c.deployment.Manifest.Directory.Switches.DisableStandby {
		return "is off in deployment.toml", nil
	}
	switch status, err := c.fetchStandby(ctx, front); {
	case err != nil:
		return "", warning(err.Error())
	case status.State == frontcheck.StandbyOff:
		return "is off at this front", nil
	case status.State == frontcheck.StandbyNoGrant:
		return "", warning("no broker has given the front a credential for the bridges: update the brokers")
	case status.ResponsiveBridgeCount < status.BridgeCount:
		return "", warning(formatStandby(status) + ": let the front reach each bridge's link_address, and update the bridges")
	case status.State != frontcheck.StandbyOpen:
		return "", warning(formatStandby(status) + ": new sessions are refused until the next month, or until standby.monthly_gb is raised")
	default:
		return formatStandby(status), nil
	}
}

func formatStandby(status frontcheck.StandbyStatus) string {
	return fmt.Sprintf("%d carriers, %.1f of %g GB this month, %d of %d bridges", status.CarrierCount,
		float64(status.UsedBytes)/1e9, float64(status.MonthlyBytes)/1e9, status.ResponsiveBridgeCount, status.BridgeCount)
}

func (s *Status) writeStandby(table io.Writer) {
	if len(s.Standby) > 0 {
		fmt.Fprintln(table, "\nFRONT\tSTANDBY\tLOAD")
	}
	for _, row := range s.Standby {
		load := row.Error
		if load == "" {
			load = formatStandby(row.StandbyStatus)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", row.Front, row.State, load)
	}
}
