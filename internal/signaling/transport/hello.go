package transport

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

const (
	// helloLifetime is how long another browser's hello stays first. An outage during a handshake
	// looks like a filter, and Chromium's hello is the most common.
	helloLifetime = 24 * time.Hour
	// maxHelloTargets bounds the addresses whose failures are kept.
	maxHelloTargets = 64
)

// helloTarget is a server name at one address. A blocked name or a wrong address fails with
// every hello, which must not change the hello for the others.
type helloTarget struct{ serverName, address string }

// helloSelector chooses the browser whose ClientHello a handshake presents. It changes the hello only
// between dials, so it adds no handshake. The zero value prefers Chromium. It is safe for concurrent use.
type helloSelector struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// preferred last completed a handshake on this network, and is first until expiryTime.
	preferred  browserKind
	expiryTime time.Time
	// failed has the hellos that each target has not answered since its last success.
	failed map[helloTarget][]browserKind
}

// selectBrowser returns the preferred browser, or else the first that target has not failed.
func (s *helloSelector) selectBrowser(target helloTarget) browserKind {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !time.Now().Before(s.expiryTime) { // That includes the zero value.
		s.preferred = chromium
	}
	for _, kind := range []browserKind{s.preferred, chromium, safari, firefox} {
		if !slices.Contains(s.failed[target], kind) {
			return kind
		}
	}
	delete(s.failed, target)
	return s.preferred
}

// recordResult takes the error of a handshake, and reports whether the preferred browser has changed.
func (s *helloSelector) recordResult(target helloTarget, kind browserKind, err error) (isChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		delete(s.failed, target)
		if isChanged = kind != s.preferred; isChanged {
			s.preferred, s.expiryTime = kind, time.Now().Add(helloLifetime)
		}
	case mayBeFiltered(err) && !slices.Contains(s.failed[target], kind):
		if s.failed == nil || len(s.failed) >= maxHelloTargets {
			s.failed = map[helloTarget][]browserKind{}
		}
		s.failed[target] = append(s.failed[target], kind)
	}
	return isChanged
}

// mayBeFiltered is false for the error of a handshake that was abandoned, or whose hello a server has answered.
func mayBeFiltered(err error) bool {
	_, isRejected := errors.AsType[certificateError](err)
	return !isRejected && !isRefusalAlert(err) && !errors.Is(err, context.Canceled)
}

// reset reports whether the preferred browser has changed.
func (s *helloSelector) reset() (isChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isChanged = time.Now().Before(s.expiryTime) && s.preferred != chromium
	s.preferred, s.failed = chromium, nil
	return isChanged
}

// loadHello adopts the browser that the state file names. The file is a hint, and its time is that of the choice.
func (t *Transport) loadHello() {
	path := filepath.Join(t.options.StateDirectory, statefile.LastHelloName)
	saved, _ := os.ReadFile(path)
	if info, err := os.Stat(path); err == nil && slices.Contains([]browserKind{safari, firefox}, browserKind(saved)) {
		t.hellos.preferred, t.hellos.expiryTime = browserKind(saved), time.Now().Add(helloLifetime-max(time.Since(info.ModTime()), 0))
	}
}

func (t *Transport) recordHandshake(target helloTarget, kind browserKind, err error) {
	if !t.hellos.recordResult(target, kind, err) {
		return
	}
	t.options.Logger.Debug("hello_changed", "browser", string(kind))
	t.saveHint(&t.helloSaver, statefile.LastHelloName, string(kind))
}
