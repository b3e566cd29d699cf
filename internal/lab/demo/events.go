package demo

import (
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
	// IsStandby marks a path through a front, which has no match.
	IsStandby bool `json:"is_standby"`
}
