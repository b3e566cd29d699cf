//go:build race

package session

// The simulation has one goroutine, so the race detector only slows it down.
const defaultScheduleCount = 300
