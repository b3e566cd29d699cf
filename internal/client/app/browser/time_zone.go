package browser

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"time"
)

// overrideInterval is how often the override is repeated. Of the targets that share a renderer only the first holds
// it, and no event tells when that one navigates to another renderer. See journal/chromium-time-zone.md.
const overrideInterval = 500 * time.Millisecond

// timeZonePipe makes a Chromium that ignores TZ show UTC, through its DevTools protocol. Chromium exits when the pipe closes.
type timeZonePipe struct {
	commands, events *os.File
	// browserEnds are the pipes' other ends, from which Chromium reads and to which it writes.
	browserEnds [2]*os.File
	lastID      int
}

type devToolsEvent struct {
	Method string
	Params struct{ SessionID string }
}

// newTimeZonePipe adds the pipe to command, which must have no ExtraFiles yet.
func newTimeZonePipe(command *exec.Cmd) (_ *timeZonePipe, err error) {
	p := &timeZonePipe{}
	var commandsError, eventsError error
	p.browserEnds[0], p.commands, commandsError = os.Pipe()
	p.events, p.browserEnds[1], eventsError = os.Pipe()
	if err = errors.Join(commandsError, eventsError); err == nil {
		err = passPipes(command, p.browserEnds)
	}
	if err != nil {
		p.close()
		return nil, err
	}
	command.Args = append(command.Args, "--remote-debugging-pipe",
		// Sites would otherwise see navigator.webdriver, and treat the user as a robot.
		"--disable-blink-features=AutomationControlled",
		// Edge may otherwise restart itself without the pipe.
		"--edge-skip-compat-layer-relaunch")
	p.attachToChildren("") // Chromium reads this before it loads the first page.
	return p, nil
}

// start must follow the start of the command.
func (p *timeZonePipe) start() {
	_, _ = p.browserEnds[0].Close(), p.browserEnds[1].Close()
	events := make(chan devToolsEvent)
	go readDevToolsEvents(p.events, events)
	go p.overrideTargets(events)
}

func (p *timeZonePipe) close() {
	for _, file := range []*os.File{p.commands, p.events, p.browserEnds[0], p.browserEnds[1]} {
		_ = file.Close()
	}
}

// readDevToolsEvents closes events at the end of input. Each message is JSON and a zero byte.
func readDevToolsEvents(input io.Reader, events chan<- devToolsEvent) {
	defer close(events)
	for reader := bufio.NewReader(input); ; {
		message, err := reader.ReadBytes(0)
		if err != nil {
			return
		}
		var event devToolsEvent
		if json.Unmarshal(message[:len(message)-1], &event) == nil && event.Method != "" {
			events <- event
		}
	}
}

// overrideTargets sets the zone of each tab, frame and worker before it runs, until the browser exits.
func (p *timeZonePipe) overrideTargets(events <-chan devToolsEvent) {
	defer p.close()
	ticker, sessionIDs := time.NewTicker(overrideInterval), map[string]bool{}
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case event, isOpen := <-events:
			switch sessionID := event.Params.SessionID; {
			case !isOpen:
				return
			case event.Method == "Target.attachedToTarget":
				sessionIDs[sessionID] = true
				p.overrideTimeZone(sessionID)
				p.attachToChildren(sessionID)
				p.sendCommand(sessionID, "Runtime.runIfWaitingForDebugger", map[string]any{})
				continue
			case event.Method == "Target.detachedFromTarget":
				delete(sessionIDs, sessionID)
			default:
				continue
			}
		}
		for sessionID := range sessionIDs {
			p.overrideTimeZone(sessionID)
		}
	}
}

func (p *timeZonePipe) overrideTimeZone(sessionID string) {
	p.sendCommand(sessionID, "Emulation.setTimezoneOverride", map[string]any{"timezoneId": "UTC"})
}

// attachToChildren makes each new target of the session, or of the browser if sessionID is empty, wait for a command.
func (p *timeZonePipe) attachToChildren(sessionID string) {
	p.sendCommand(sessionID, "Target.setAutoAttach", map[string]any{"autoAttach": true, "waitForDebuggerOnStart": true, "flatten": true})
}

func (p *timeZonePipe) sendCommand(sessionID, method string, parameters map[string]any) {
	p.lastID++
	command := map[string]any{"id": p.lastID, "method": method, "params": parameters}
	if sessionID != "" {
		command["sessionId"] = sessionID
	}
	message, _ := json.Marshal(command)
	_, _ = p.commands.Write(append(message, 0)) // After a failure, the events end.
}
