package demo

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// console prints which relays carry the client's session.
type console struct {
	// mutex guards the maps and orders the output.
	mutex  sync.Mutex
	output io.Writer
	// relayByMatch names the relay of each live match, of any client.
	relayByMatch map[string]string
	// attachedMatches are the matches on which the demo's client has a path.
	attachedMatches map[string]bool
}

func newConsole(output io.Writer) *console {
	return &console{output: output, relayByMatch: map[string]string{}, attachedMatches: map[string]bool{}}
}

func (c *console) printLine(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.printLineLocked(format, arguments...)
}

func (c *console) printLineLocked(format string, arguments ...any) {
	fmt.Fprintf(c.output, "%s  %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

func (c *console) handleEvent(event Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch event.Source.Role + " " + event.Message {
	case "relay match_started":
		c.relayByMatch[event.Match] = event.Source.Name
	case "client session_created":
		c.printLineLocked("session opened on %s", event.Owner)
	case "client session_broken":
		c.printLineLocked("session broken: its connections were reset")
	case "client path_attached":
		if !event.IsStandby && !c.attachedMatches[event.Match] {
			c.attachedMatches[event.Match] = true
			c.printRelaysLocked()
		}
	case "client match_ended":
		if c.attachedMatches[event.Match] {
			delete(c.attachedMatches, event.Match)
			c.printRelaysLocked()
		}
		delete(c.relayByMatch, event.Match)
	}
}

func (c *console) printRelaysLocked() {
	var names []string
	for match := range c.attachedMatches {
		if name, isNative := c.relayByMatch[match]; isNative {
			names = append(names, name)
		} else {
			names = append(names, "a browser relay")
		}
	}
	if len(names) == 0 {
		c.printLineLocked("session has no relay")
		return
	}
	slices.Sort(names)
	c.printLineLocked("session runs over %s", strings.Join(names, ", "))
}

// printRelayLoss notes whether the relay was carrying the session.
func (c *console) printRelayLoss(name, description string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slices.ContainsFunc(slices.Collect(maps.Keys(c.attachedMatches)), func(match string) bool { return c.relayByMatch[match] == name }) {
		description += ", while carrying the session"
	}
	c.printLineLocked("%s %s", name, description)
}
