// Package demo runs a whole deployment on loopback, each node as a process.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/lab/process"
)

const (
	// deploymentDirectoryName holds keys that every start replaces.
	deploymentDirectoryName = "demo-deployment"
	logDirectoryName        = "demo-logs"
	// startTimeout is generous for twenty nodes on a busy two-core machine.
	startTimeout      = 60 * time.Second
	readyPollInterval = 20 * time.Millisecond
	// stopGracePeriod is shorter than a drain, because the client stops too.
	stopGracePeriod = 2 * time.Second
)

// Cluster is a deployment on loopback and its processes.
type Cluster struct {
	process.Group
	Deployment *deployment.Deployment
	// OnEvent, if set before a process starts, receives its log records.
	OnEvent func(Event)

	executable     string
	stateDirectory string
	relayCount     atomic.Int64
}

// NewCluster generates spec in stateDirectory, replacing the keys and logs of an
// earlier demo there. executable is the pathfrost binary.
func NewCluster(executable, stateDirectory string, spec deployment.Spec) (*Cluster, error) {
	c := &Cluster{executable: executable, stateDirectory: stateDirectory}
	deploymentDirectory := filepath.Join(stateDirectory, deploymentDirectoryName)
	if err := errors.Join(os.RemoveAll(deploymentDirectory), os.RemoveAll(c.GetLogDirectory()), os.MkdirAll(c.GetLogDirectory(), 0o755)); err != nil {
		return nil, fmt.Errorf("prepare the state directory: %w", err)
	}
	var err error
	c.Deployment, err = deployment.Generate(spec, deploymentDirectory)
	return c, err
}

// GetLogDirectory returns the directory that holds NAME.log for each process.
func (c *Cluster) GetLogDirectory() string { return filepath.Join(c.stateDirectory, logDirectoryName) }

// StartServers starts every front, broker, bridge and probe, and waits until all are ready.
func (c *Cluster) StartServers(ctx context.Context) error {
	starts, ctx := errgroup.WithContext(ctx)
	start := func(role, name string) {
		starts.Go(func() error {
			_, err := c.StartServer(ctx, role, name)
			return err
		})
	}
	for _, node := range c.Deployment.Manifest.Nodes {
		start(string(node.Role), node.Name)
	}
	for _, front := range c.Deployment.Spec.Fronts {
		start("front", front.Name)
	}
	return starts.Wait()
}

// StartServer starts one node from its directory and waits until it is ready.
func (c *Cluster) StartServer(ctx context.Context, role, name string) (*process.Process, error) {
	var settings map[string]any
	if err := config.ReadFile(c.Deployment.GetConfigPath(name), &settings); err != nil {
		return nil, err
	}
	child, err := c.startProcess(process.Entry{Role: role, Name: name, Address: fmt.Sprint(settings["listen"])}, name)
	if err != nil {
		return nil, err
	}
	return child, c.WaitForURL(ctx, child, http.DefaultClient, fmt.Sprintf("http://%s/readyz", settings["metrics_listen"]))
}

// StartRelay starts a relay with a new name. Each relay is its own failure domain.
func (c *Cluster) StartRelay(arguments ...string) (*process.Process, error) {
	name := fmt.Sprint("relay-", c.relayCount.Add(1))
	return c.startProcess(process.Entry{Role: "relay", Name: name}, "relay", append([]string{"--site", name}, arguments...)...)
}

// StartClient starts a client whose proxy listens on address.
func (c *Cluster) StartClient(name, address string, arguments ...string) (*process.Process, error) {
	return c.startProcess(process.Entry{Role: "client", Name: name, Address: address}, "client", append([]string{"--listen", address}, arguments...)...)
}

// StartWeb starts the volunteer page on address and waits until it is served.
func (c *Cluster) StartWeb(ctx context.Context, address string) (*process.Process, error) {
	child, err := c.startProcess(process.Entry{Role: "web", Name: "web", Address: address, URL: "http://" + address + "/"}, "web", "--listen", address)
	if err != nil {
		return nil, err
	}
	return child, c.WaitForURL(ctx, child, http.DefaultClient, child.URL)
}

// Stop stops every process.
func (c *Cluster) Stop() { c.Group.Stop(stopGracePeriod) }

func (c *Cluster) startProcess(entry process.Entry, configName string, arguments ...string) (*process.Process, error) {
	logFile, err := os.OpenFile(c.getLogPath(entry.Name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	command := exec.Command(c.executable, append([]string{
		entry.Role, "--config", c.Deployment.GetConfigPath(configName), "--state-directory", filepath.Join(c.Deployment.Path, entry.Name),
		"--log-level", "debug", "--log-format", "json",
	}, arguments...)...)
	// The user's PATHFROST_LINK must not point a demo process at a real deployment.
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "PATHFROST_") {
			command.Env = append(command.Env, variable)
		}
	}
	command.Stdout = io.MultiWriter(logFile, &eventWriter{source: entry, onEvent: c.OnEvent})
	command.Stderr = command.Stdout
	child, err := c.Start(entry, command, nil)
	if err != nil {
		return nil, errors.Join(err, logFile.Close())
	}
	go func() {
		<-child.Done()
		_ = logFile.Close()
	}()
	return child, nil
}

func (c *Cluster) getLogPath(name string) string {
	return filepath.Join(c.GetLogDirectory(), name+".log")
}

// DescribeExit returns an error with the last line that an exited child wrote.
func (c *Cluster) DescribeExit(child *process.Process) error {
	exitError := child.Wait()
	content, _ := os.ReadFile(c.getLogPath(child.Name))
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Errorf("%s exited (%v): %s", child.Name, exitError, lines[len(lines)-1]) //nolint:errorlint // exitError may be nil.
}

// WaitForURL polls url until it returns status 200, child exits or the start timeout passes.
func (c *Cluster) WaitForURL(ctx context.Context, child *process.Process, client *http.Client, url string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return err
	}
	request.Close = true
	for {
		if response, err := client.Do(request); err == nil {
			_ = response.Body.Close()
			if response.StatusCode == http.StatusOK {
				return nil
			}
		}
		select {
		case <-child.Done():
			return c.DescribeExit(child)
		case <-ctx.Done():
			return fmt.Errorf("%s did not become ready (see %s): %w", child.Name, c.getLogPath(child.Name), ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
}
