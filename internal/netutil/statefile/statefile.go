// Package statefile keeps a stalled disk from stopping the code that saves state.
package statefile

import (
	"fmt"
	"sync"
	"time"
)

// The files of a state directory that hold hints about an operator's servers.
const (
	// AddressesName has a host and its address on each line.
	AddressesName = "addresses.txt"
	LastFrontName = "last-front"
	// LastBridgeName has the bridge that new sessions prefer, and until when.
	LastBridgeName = "last-bridge"
	// LastHelloName names the browser whose ClientHello last worked.
	LastHelloName   = "last-hello"
	STUNServersName = "stun-servers.txt"
)

const (
	// saveTimeout is above the time that a busy disk takes to sync a small file.
	saveTimeout = time.Second
	// flushTimeout keeps a stalled disk from blocking a shutdown.
	flushTimeout = 10 * time.Second
)

// ErrPending reports a write that continues in the background.
var ErrPending = fmt.Errorf("the disk has not finished a write within %v", saveTimeout)

// Guard runs or skips one write of a Saver.
type Guard func(write func() error) error

// Saver orders the writes of one file. The zero value is ready, and is safe for concurrent use.
type Saver struct {
	// Guard, if set before the first Save, runs each write. It may take a lock, or skip the write.
	Guard Guard

	mutex sync.Mutex
	// writesDone is closed after the last pending write. It is nil while none is in progress.
	writesDone chan struct{}
	// next follows the write in progress. It may be nil.
	next func() error
	// failed is the last write if that has failed, and otherwise nil.
	failed func() error
}

// Save runs write on another goroutine, and returns its error or, after saveTimeout, ErrPending.
// While an earlier write is in progress it returns ErrPending at once, and only the last such write runs.
func (s *Saver) Save(write func() error) error {
	s.mutex.Lock()
	return s.startWrite(write)
}

// SaveAndWait is Save, but also waits behind an earlier write, for at most saveTimeout in all. write must report its own failure.
func (s *Saver) SaveAndWait(write func() error) {
	startTime := time.Now()
	_ = s.Save(write)
	s.waitForWrites(saveTimeout - time.Since(startTime))
}

// RetryFailed repeats the last write if that has failed and no other is in progress.
func (s *Saver) RetryFailed() {
	s.mutex.Lock()
	if s.failed == nil || s.writesDone != nil {
		s.mutex.Unlock()
		return
	}
	_ = s.startWrite(s.failed) // Its first caller has reported an error.
}

// startWrite needs mutex, and releases it.
func (s *Saver) startWrite(write func() error) error {
	if s.writesDone != nil {
		s.next = write
		s.mutex.Unlock()
		return ErrPending
	}
	s.writesDone = make(chan struct{})
	s.mutex.Unlock()
	result := make(chan error, 1)
	go func() {
		err := s.runWrite(write)
		next := s.takeNextWrite()
		result <- err
		for ; next != nil; next = s.takeNextWrite() {
			_ = s.runWrite(next) // Its caller has reported ErrPending.
		}
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(saveTimeout):
		return ErrPending
	}
}

// Flush waits for the pending writes, for at most flushTimeout.
func (s *Saver) Flush() { s.waitForWrites(flushTimeout) }

func (s *Saver) waitForWrites(timeout time.Duration) {
	s.mutex.Lock()
	writesDone := s.writesDone
	s.mutex.Unlock()
	if writesDone != nil {
		select {
		case <-writesDone:
		case <-time.After(timeout):
		}
	}
}

func (s *Saver) runWrite(write func() error) (err error) {
	if s.Guard != nil {
		err = s.Guard(write)
	} else {
		err = write()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failed = nil; err != nil {
		s.failed = write
	}
	return err
}

func (s *Saver) takeNextWrite() (next func() error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next, s.next = s.next, nil; next == nil {
		close(s.writesDone)
		s.writesDone = nil
	}
	return next
}
