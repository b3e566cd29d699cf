package state

import (
	"fmt"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/netutil/statefile"
)

// bridgeLifetime is how long after its last use new sessions prefer one bridge. Sites tie logins to
// its address, and an end lets the load move to bridges that were added since.
const bridgeLifetime = 24 * time.Hour

// BridgeRecorder remembers the bridge of the last session, across restarts. It is safe for concurrent use.
type BridgeRecorder struct {
	files files
	saver statefile.Saver

	// mutex guards the fields below.
	mutex      sync.Mutex
	name       string
	expiryTime time.Time
}

// NewBridgeRecorder keeps its state in memory only if stateDirectory is empty. guard may be nil.
func NewBridgeRecorder(stateDirectory string, guard statefile.Guard) *BridgeRecorder {
	r := &BridgeRecorder{files: files{path: stateDirectory}, saver: statefile.Saver{Guard: guard}}
	var expirySeconds int64
	// A damaged file leaves no preference.
	_, _ = fmt.Sscanf(string(r.files.read(statefile.LastBridgeName)), "%q %d", &r.name, &expirySeconds)
	r.expiryTime = time.Unix(expirySeconds, 0)
	return r
}

// GetBridge returns the bridge that a new session should prefer, or "".
func (r *BridgeRecorder) GetBridge() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if timeLeft := time.Until(r.expiryTime); timeLeft <= 0 || timeLeft > bridgeLifetime {
		return ""
	}
	return r.name
}

// RecordBridge takes the bridge that new connections use. It blocks for up to a second.
func (r *BridgeRecorder) RecordBridge(name string) {
	// The wall clock also runs while the device sleeps. Whole hours do not show when the user connected.
	expiryTime := time.Now().Add(bridgeLifetime).Truncate(time.Hour)
	r.mutex.Lock()
	isChanged := name != r.name || !expiryTime.Equal(r.expiryTime)
	r.name, r.expiryTime = name, expiryTime
	r.mutex.Unlock()
	if isChanged {
		_ = r.saver.Save(r.write) // Without the file a restart may change the bridge.
	}
}

func (r *BridgeRecorder) write() error {
	r.mutex.Lock()
	content := fmt.Appendf(nil, "%q %d\n", r.name, r.expiryTime.Unix())
	r.mutex.Unlock()
	return r.files.write(statefile.LastBridgeName, content)
}

// Flush waits for a write in progress.
func (r *BridgeRecorder) Flush() { r.saver.Flush() }
