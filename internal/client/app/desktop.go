package app

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	defaultbrowser "github.com/pkg/browser"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/internal/client/app/page"
	"pathfrost.org/pathfrost/internal/client/direct"
	"pathfrost.org/pathfrost/internal/client/doctor"
	"pathfrost.org/pathfrost/internal/client/sharing"
	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/netutil/atomicfile"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	launchFileName, lockFileName = "status.html", "status.lock"
	// fallbackAddress is fixed, so that settings copied from the page still work after a restart.
	fallbackAddress = "127.0.0.1:21080"
	// startTimeout bounds the wait for the page of a process that holds the lock.
	startTimeout, startPollInterval = 30 * time.Second, 50 * time.Millisecond
	saveRetryInterval               = time.Second
)

// RunDesktop runs the proxy and the status page, and opens the page in the user's
// browser. If they are running already, it passes config.Link to them and opens the page.
func RunDesktop(ctx context.Context, config Config, logger *slog.Logger, console *os.File) error {
	if config.StateDirectory == "" {
		return errors.New("state_directory: it is empty, and the status page needs a directory for its secret")
	}
	if config.TUN {
		return errors.New("tun: the status page does not support it; run `pathfrost client --tun`")
	}
	// Every system opens a plain path. In a file URL, Windows misreads names outside ASCII.
	launchFile, err := filepath.Abs(filepath.Join(config.StateDirectory, launchFileName))
	if err != nil {
		return err
	}
	lock, url, err := lockDesktop(ctx, launchFile)
	if err != nil {
		return err
	}
	if lock == nil {
		printPageLocation(console, "Pathfrost is running already.", url, launchFile)
		if config.Link != "" {
			err = page.SendLink(ctx, url, config.Link)
		}
		_ = defaultbrowser.OpenURL(launchFile) // The text above covers its failure.
		return err
	}
	defer lock.Close()
	var listener *net.TCPListener
	// If another program has the port, the page shows the one that is used instead.
	for _, address := range []string{config.Listen, fallbackAddress, "127.0.0.1:0"} {
		if listener, err = listenForApplications(ctx, address); err == nil {
			break
		}
	}
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	d := &desktop{config: config, logger: logger, proxyAddress: getProxyAddress(listener.Addr()), quit: quit}
	if err := d.startClient(config.Link); err != nil && !errors.Is(err, client.ErrNoLink) {
		return err
	}
	defer d.replaceClient(nil)

	if d.routes, err = loadDirectRoutes(config, &net.Dialer{}, logger); err != nil {
		logger.Warn("No direct route applies until the list is corrected on the page.", "error", err)
	}
	d.sharing = newSharingService(config, d, nil, logger)
	defer d.sharing.Stop()
	if config.Share {
		if err := d.sharing.Start(config.ShareAddress); err != nil {
			return fmt.Errorf("share: %w", err)
		}
	}

	server, err := page.Listen(d)
	if err != nil {
		return fmt.Errorf("start the status page: %w", err)
	}
	defer os.Remove(launchFile)

	var workers sync.WaitGroup
	defer workers.Wait()
	defer quit()
	isFirstAttempt := true
	launchError := saveWithRetries(ctx, &workers, func() error {
		err := server.WriteLaunchFile(launchFile)
		if err == nil && isFirstAttempt {
			// This may block for as long as the browser runs. The text below covers its failure.
			go func() { _ = defaultbrowser.OpenURL(launchFile) }()
		}
		isFirstAttempt = false
		return err
	})
	printPageLocation(console, "Pathfrost runs until you close this window.", server.GetURL(), launchFile)
	if launchError != nil {
		logger.Warn("The file that opens the page is not saved. The proxy runs, and Pathfrost keeps trying.", "error", launchError)
	}
	workers.Go(func() { retrySaves(ctx, &d.linkSaver) })
	workers.Go(func() { serveRecordedProxy(ctx, config, listener, d, d.routes.Router, logger) })
	return server.Serve(ctx)
}

// saveWithRetries returns the result of statefile.Saver.Save, which does not wait for a stalled disk.
// After an error, a goroutine in workers repeats a failed save at each saveRetryInterval until ctx ends.
func saveWithRetries(ctx context.Context, workers *sync.WaitGroup, save func() error) error {
	var saver statefile.Saver
	err := saver.Save(save)
	if err != nil {
		workers.Go(func() { retrySaves(ctx, &saver) })
	}
	return err
}

// retrySaves repeats the last write of saver at each saveRetryInterval while that has failed, until ctx ends.
func retrySaves(ctx context.Context, saver *statefile.Saver) {
	defer saver.Flush()
	for backoff.Sleep(ctx, saveRetryInterval) == nil {
		saver.RetryFailed()
	}
}

// lockDesktop returns the lock that makes this process the only one with launchFile,
// or nil and the URL of the other process's page.
func lockDesktop(ctx context.Context, launchFile string) (lock *flock.Flock, runningURL string, _ error) {
	if err := atomicfile.MakeStateDirectory(filepath.Dir(launchFile)); err != nil {
		return nil, "", fmt.Errorf("state_directory: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	lock = state.NewLock(filepath.Join(filepath.Dir(launchFile), lockFileName))
	for {
		if url, isRunning := page.FindRunningURL(ctx, launchFile); isRunning {
			return nil, url, nil
		}
		if isLocked, err := lock.TryLock(); err != nil {
			return nil, "", fmt.Errorf("state_directory: %w", err)
		} else if isLocked {
			return lock, "", nil
		}
		if err := backoff.Sleep(ctx, startPollInterval); err != nil {
			return nil, "", fmt.Errorf("another Pathfrost process uses the state directory, and its page does not respond: %w", err)
		}
	}
}

// printPageLocation shows url, which holds the page's secret, only on a terminal. Other
// output may go to a log that other users read.
func printPageLocation(console *os.File, message, url, launchFile string) {
	location := launchFile
	if isTerminal(console) {
		location = url
	}
	fmt.Fprintf(console, "%s If its page does not open, open this in a browser:\n\n  %s\n\nFor the commands, run: pathfrost --help\n", message, location)
}

func isTerminal(console *os.File) bool {
	info, err := console.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// desktop is the page's controller, and the proxy's way to whichever client is running.
type desktop struct {
	config       Config
	logger       *slog.Logger
	proxyAddress netip.AddrPort
	quit         func()
	sharing      *sharing.Service
	routes       *direct.ListFile
	running      atomic.Pointer[client.Client]
	// browserFailure is how the protected browser failed since it was last opened, or nil.
	browserFailure atomic.Pointer[string]
	// linkMutex orders changes of the link.
	linkMutex sync.Mutex
	// unsavedLink is the link of UseLink until linkSaver has made it the default.
	unsavedLink atomic.Pointer[directory.Link]
	linkSaver   statefile.Saver
}

func (d *desktop) startClient(link string) error {
	config := d.config.getClientConfig(d.logger)
	config.Link = link
	started, err := client.New(config)
	if err == nil {
		d.replaceClient(started)
	}
	return err
}

func (d *desktop) replaceClient(next *client.Client) {
	if previous := d.running.Swap(next); previous != nil {
		_ = previous.Close()
	}
}

func (d *desktop) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if running := d.GetClient(); running != nil {
		return running.DialContext(ctx, network, address)
	}
	return nil, client.ErrNoLink
}

func (d *desktop) DialWithHello(ctx context.Context, address string, hello []byte) (net.Conn, error) {
	if running := d.GetClient(); running != nil {
		return running.DialWithHello(ctx, address, hello)
	}
	return nil, client.ErrNoLink
}

func (d *desktop) ListenPacket(ctx context.Context) (net.PacketConn, error) {
	return d.ListenPacketEarly(ctx, func(net.PacketConn) {})
}

func (d *desktop) ListenPacketEarly(ctx context.Context, sendEarly func(net.PacketConn)) (net.PacketConn, error) {
	if running := d.GetClient(); running != nil {
		return running.ListenPacketEarly(ctx, sendEarly)
	}
	return nil, client.ErrNoLink
}

func (d *desktop) GetClient() *client.Client { return d.running.Load() }

func (d *desktop) GetProxyAddress() string { return d.proxyAddress.String() }

func (d *desktop) GetSharing() *sharing.Service { return d.sharing }

func (d *desktop) GetDirectRoutes() *direct.ListFile { return d.routes }

func (d *desktop) ListLinks() []state.SavedLink { return state.ListLinks(d.config.StateDirectory) }

func (d *desktop) UseLink(link *directory.Link) error {
	d.linkMutex.Lock()
	defer d.linkMutex.Unlock()
	if err := d.connectWithLink(link); err != nil && !errors.Is(err, state.ErrNotSaved) {
		return err
	}
	// The user has confirmed the choice, and the page offers the other saved links.
	d.unsavedLink.Store(link)
	_ = d.linkSaver.Save(func() error { // RunDesktop repeats a failed save.
		err := state.SelectOperator(d.config.StateDirectory, link)
		if err == nil {
			d.unsavedLink.CompareAndSwap(link, nil)
		}
		return err
	})
	return nil
}

// connectWithLink keeps the running client if link is of its operator.
func (d *desktop) connectWithLink(link *directory.Link) error {
	if running := d.GetClient(); running != nil {
		if current, err := directory.ParseLink(running.Link()); err == nil && current.RootKey.Equal(link.RootKey) {
			_, err := running.SetLink(link.String())
			return err
		}
	}
	return d.startClient(link.String())
}

func (d *desktop) IsLinkUnsaved() bool { return d.unsavedLink.Load() != nil }

func (d *desktop) Diagnose(ctx context.Context, report io.Writer) error {
	running := d.GetClient()
	if running == nil {
		return client.ErrNoLink
	}
	return doctor.Run(ctx, doctor.Config{Link: running.Link(), StateDirectory: d.config.StateDirectory, AllowPrivateCandidates: d.config.AllowPrivateCandidates}, report)
}

// OpenBrowser starts a browser that may outlive this process. Without the proxy it loads nothing.
func (d *desktop) OpenBrowser() error {
	d.browserFailure.Store(nil)
	config := d.config
	config.Listen = d.GetProxyAddress()
	command, err := startBrowser(context.Background(), config, "", "")
	if err == nil {
		go func() {
			if err := command.Wait(); err != nil {
				d.browserFailure.Store(new(fmt.Sprintf("%s: %v", filepath.Base(command.Path), err)))
			}
		}()
	}
	return err
}

func (d *desktop) GetBrowserFailure() string {
	if failure := d.browserFailure.Load(); failure != nil {
		return *failure
	}
	return ""
}

func (d *desktop) GetLanguage() string { return state.ReadLanguage(d.config.StateDirectory) }

func (d *desktop) SetLanguage(language string) error {
	return state.WriteLanguage(d.config.StateDirectory, language)
}

func (d *desktop) Quit() { d.quit() }
