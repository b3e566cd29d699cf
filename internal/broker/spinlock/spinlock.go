// Package spinlock has the mutex of the broker's short critical sections.
package spinlock

import (
	"sync"
	"sync/atomic"
)

// maxSpinCount lasts about 50 µs, which is several critical sections.
const maxSpinCount = 50_000

// Mutex waits for a short critical section without sleeping. sync.Mutex parks
// a goroutine after about 1 µs, and waking its thread takes longer than a whole
// request: a saturated node then left a third of its cores idle.
type Mutex struct {
	mutex sync.Mutex
	// isHeld is a hint that spinning goroutines can read without writing to it.
	isHeld atomic.Bool
}

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	for range maxSpinCount {
		if !m.isHeld.Load() && m.mutex.TryLock() {
			m.isHeld.Store(true)
			return
		}
	}
	m.mutex.Lock()
	m.isHeld.Store(true)
}

// Unlock implements sync.Locker.
func (m *Mutex) Unlock() {
	m.isHeld.Store(false)
	m.mutex.Unlock()
}
