package demo

import (
	"bytes"
	"encoding/json"
	"time"

	"pathfrost.org/pathfrost/internal/lab/process"
)

// Event is one log record of a process.
type Event struct {
	Source  process.Entry `json:"-"`
	Time    time.Time     `json:"time"`
	Level   string        `json:"level"`
	Message string        `json:"msg"`
	Match   string        `json:"match"`
	Owner   string        `json:"owner"`
}

// eventWriter splits a process's output into lines and decodes the JSON ones.
type eventWriter struct {
	source      process.Entry
	onEvent     func(Event)
	partialLine []byte
}

func (w *eventWriter) Write(data []byte) (int, error) {
	w.partialLine = append(w.partialLine, data...)
	for {
		line, rest, found := bytes.Cut(w.partialLine, []byte("\n"))
		if !found {
			return len(data), nil
		}
		w.partialLine = rest
		if event := (Event{Source: w.source}); w.onEvent != nil && json.Unmarshal(line, &event) == nil {
			w.onEvent(event)
		}
	}
}
