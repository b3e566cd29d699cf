// Package memorybudget bounds the memory that all connections of a server hold together.
// Limits for each connection cannot do that, because peers choose the number of connections.
package memorybudget

import (
	"container/list"
	"math/bits"
	"sync"
	"time"
)

// ordinarySize is more than a client's or a relay's connection holds. Below it, size
// does not decide evictions, or a relay with a poll would go before an idle client.
const ordinarySize = 256 << 10

// evictedShareDivisor gives the share of the limit that evicted connections may still hold while they end.
const evictedShareDivisor = 64

// evictionTimeout keeps a handler that does not notice its closed connection from blocking the others.
const evictionTimeout = 100 * time.Millisecond

// Accounts are evicted from the highest rank first. Each doubling of the size beyond
// ordinarySize adds one to ordinaryRank.
const (
	protectedRank = 0
	busyRank      = 1
	ordinaryRank  = 2
	rankCount     = 64
)

// Budget closes connections while the sum of their accounts exceeds its limit: the largest
// first, busy ones last, and among equals the one that has been unchanged for longest. A budget
// that is full of busy connections thus refuses a new one, whose peer has cost no work yet.
// It is safe for concurrent use.
type Budget struct {
	// mutex guards the fields below, and those of every Account.
	mutex sync.Mutex
	usage Usage
	// evictedBytes belongs to accounts that are evicted and not yet closed. accountEnded signals either event.
	evictedBytes int64
	accountEnded sync.Cond
	// ranks holds *Account values, least recently changed first.
	ranks [rankCount]list.List
}

// Usage is the state of a Budget.
type Usage struct{ UsedBytes, LimitBytes, EvictionCount int64 }

// New returns an empty Budget.
func New(limitBytes int64) *Budget {
	b := &Budget{usage: Usage{LimitBytes: limitBytes}}
	b.accountEnded.L = &b.mutex
	return b
}

// SetLimit takes effect at the next change of an account.
func (b *Budget) SetLimit(limitBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usage.LimitBytes = limitBytes
}

// GetUsage returns the current state.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usage
}

// Account is the memory of one connection.
type Account struct {
	budget *Budget
	evict  func()

	size   int64
	rank   int
	isBusy bool
	// element is nil once the account is closed or evicted.
	element *list.Element
}

// OpenAccount returns an empty account. evict must end the connection without blocking.
// Any account's Add may call it, at most once. Close must follow once the connection has ended.
func (b *Budget) OpenAccount(evict func()) *Account {
	account := &Account{budget: b, evict: evict, rank: ordinaryRank}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	account.element = b.ranks[ordinaryRank].PushBack(account)
	return account
}

// Add changes the account by byteCount, which may be negative, and then evicts accounts,
// possibly this one, until the budget is met. The caller must hold no lock that an evict
// function takes. It does nothing after Close or an eviction.
func (a *Account) Add(byteCount int64) {
	if byteCount == 0 {
		return
	}
	for _, evicted := range a.resize(byteCount) {
		evicted.evict()
		evicted.evict = nil // The timer would keep the connection's memory, which the budget counts as free.
		time.AfterFunc(evictionTimeout, evicted.Close)
	}
}

func (a *Account) resize(byteCount int64) (evicted []*Account) {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if a.element == nil {
		return nil
	}
	a.size += byteCount
	b.usage.UsedBytes += byteCount
	a.updateRank()
	for rank := rankCount - 1; rank >= 0 && b.usage.UsedBytes > b.usage.LimitBytes; {
		if b.ranks[rank].Len() == 0 {
			rank--
			continue
		}
		oldest := b.ranks[rank].Front().Value.(*Account)
		oldest.remove()
		b.usage.EvictionCount++
		evicted = append(evicted, oldest)
	}
	return evicted
}

// WaitForEvictions blocks while evicted connections still hold much memory, so that peers cannot
// allocate faster than the server frees. It reports false if this account is evicted or closed.
func (a *Account) WaitForEvictions() (isOpen bool) {
	b := a.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for a.element != nil && b.evictedBytes > b.usage.LimitBytes/evictedShareDivisor {
		b.accountEnded.Wait()
	}
	return a.element != nil
}

// SetBusy tells whether the connection has a request in progress.
func (a *Account) SetBusy(isBusy bool) {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	a.isBusy = isBusy
	a.updateRank()
}

// Protect makes the account one of the last to be evicted. It is for an authenticated
// proxy, whose connection is large because it carries many users.
func (a *Account) Protect() {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.element != nil {
		a.moveToRank(protectedRank)
	}
}

// Close returns the account's memory to the budget. It is idempotent.
func (a *Account) Close() {
	a.budget.mutex.Lock()
	defer a.budget.mutex.Unlock()
	if a.element != nil {
		a.remove()
	}
	a.budget.evictedBytes -= a.size
	a.size = 0
	a.budget.accountEnded.Broadcast()
}

func (a *Account) updateRank() {
	switch {
	case a.element == nil || a.rank == protectedRank:
	case a.isBusy && a.size < ordinarySize:
		a.moveToRank(busyRank)
	default:
		a.moveToRank(ordinaryRank + bits.Len64(uint64(max(a.size, 0)/ordinarySize)))
	}
}

func (a *Account) moveToRank(rank int) {
	if rank == a.rank {
		a.budget.ranks[rank].MoveToBack(a.element)
		return
	}
	a.budget.ranks[a.rank].Remove(a.element)
	a.rank, a.element = rank, a.budget.ranks[rank].PushBack(a)
}

func (a *Account) remove() {
	a.budget.ranks[a.rank].Remove(a.element)
	a.budget.usage.UsedBytes -= a.size
	a.budget.evictedBytes += a.size
	a.element = nil
	a.budget.accountEnded.Broadcast()
}
