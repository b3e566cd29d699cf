//go:build linux

package browser

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http/httptest"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/relay/native"
	"pathfrost.org/pathfrost/internal/web"
)

// closeGracePeriod lets a closed tab's last packets leave before the browser exits.
const closeGracePeriod = 300 * time.Millisecond

// RelayConfig is a native relay's configuration and the choice of browser. A page
// always measures its NAT class, so nat_class has no effect.
type RelayConfig struct {
	native.Config
	Browser string `toml:"browser" help:"chromium or firefox"`
	Hidden  bool   `toml:"hidden" help:"put another tab in front of the page"`
}

// NewCommand returns `pathfrost-lab browser-relay`.
func NewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "browser-relay",
		Short: "Run the volunteer page in a browser, in place of `pathfrost relay`",
		Long: "Serves the volunteer page on loopback, opens it in a headless browser, opts in and writes the relay's JSON events to stderr.\n" +
			"SIGTERM closes the tab and exits, SIGUSR1 navigates away, and SIGUSR2 freezes or resumes a Chromium tab.\n" +
			"To kill or stop the browser, signal the process group. Run it only in a closed network namespace.",
		Args: cobra.NoArgs,
	}
	loadConfig := config.Bind(command.Flags(), RelayConfig{Config: native.DefaultConfig(), Browser: Chromium})
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := loadConfig()
		if err == nil {
			err = settings.Validate()
		}
		if err != nil {
			return err
		}
		if err := runRelay(command.Context(), settings, command.ErrOrStderr()); !errors.Is(err, context.Canceled) {
			return err
		}
		return nil
	}
	return command
}

func runRelay(ctx context.Context, settings RelayConfig, eventLog io.Writer) error {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(signals)

	site, err := web.NewSite(settings.Link, settings.AllowPrivateCandidates)
	if err != nil {
		return err
	}
	server := httptest.NewServer(site.NewHandler())
	defer server.Close()
	// A killed launcher leaves the profile behind; in the state directory it goes with the run.
	if err := os.MkdirAll(cmp.Or(settings.StateDirectory, os.TempDir()), 0o700); err != nil {
		return err
	}
	profileDirectory, err := os.MkdirTemp(settings.StateDirectory, "browser-profile")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(profileDirectory) }()
	instance, err := Launch(ctx, Options{Name: settings.Browser, ProfileDirectory: profileDirectory, OnConsole: func(text string) {
		_, _ = fmt.Fprintln(eventLog, text)
	}})
	if err != nil {
		return err
	}
	defer instance.Close()

	// The page's host name is its failure domain. Names under localhost resolve to
	// loopback and are secure contexts.
	siteHash := sha256.Sum256([]byte(cmp.Or(settings.Site, rand.Text())))
	url := strings.Replace(server.URL, "127.0.0.1", fmt.Sprintf("site-%x.localhost", siteHash[:6]), 1)
	tab, err := instance.OpenTab(ctx, url+"/?debug")
	if err == nil {
		err = tab.OptIn(ctx, settings.GetLimits())
	}
	if err == nil && settings.Hidden {
		_, err = instance.OpenTab(ctx, "about:blank")
	}
	for isFrozen := false; err == nil; {
		select {
		case <-instance.Done():
			return errors.New("the browser exited")
		case received := <-signals:
			if received == syscall.SIGUSR1 {
				err = tab.Navigate(ctx, "about:blank")
			} else {
				isFrozen = !isFrozen
				err = tab.SetFrozen(ctx, isFrozen)
			}
		case <-ctx.Done():
			closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), exitTimeout)
			defer cancel()
			// This fails if the browser got the signal too, and then the tab is gone anyway.
			_ = tab.Close(closeContext)
			time.Sleep(closeGracePeriod)
			return nil
		}
	}
	return err
}
