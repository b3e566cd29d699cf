package memorybudget

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"pathfrost.org/pathfrost/test/testutil/faketime"
)

func TestEvictionOrder(t *testing.T) {
	budget := New(1 << 30)
	var evicted []string
	openAccount := func(name string, size int64) *Account {
		account := budget.OpenAccount(func() { evicted = append(evicted, name) })
		account.Add(size)
		return account
	}
	openAccount("proxy", 100*ordinarySize).Protect()
	relay := openAccount("relay", ordinarySize/2)
	relay.SetBusy(true)
	openAccount("older relay", ordinarySize/2).SetBusy(true)
	openAccount("idle client", ordinarySize/4)
	openAccount("closed", ordinarySize).Close()
	large := openAccount("large", 2*ordinarySize)
	openAccount("largest", 8*ordinarySize)

	for expectedCount := 1; expectedCount <= 5; expectedCount++ {
		budget.SetLimit(budget.GetUsage().UsedBytes)
		relay.Add(1)
		if len(evicted) != expectedCount {
			t.Fatalf("evicted %v, expected %d accounts", evicted, expectedCount)
		}
	}
	large.Add(1)
	large.Close()
	if expected := []string{"largest", "large", "idle client", "older relay", "relay"}; !slices.Equal(evicted, expected) {
		t.Errorf("evicted %v, expected %v", evicted, expected)
	}
	if usage := budget.GetUsage(); usage.UsedBytes != 100*ordinarySize || usage.EvictionCount != 5 {
		t.Errorf("usage is %+v, expected the proxy's %d bytes and 5 evictions", usage, 100*ordinarySize)
	}
}

// The clock stands still, so evictionTimeout does not pass.
func TestEvictedConnectionCanBeCollectedAtOnce(t *testing.T) {
	faketime.RunTest(t, func(t *testing.T) {
		buffer := new([1024]byte)
		reference := weak.Make(buffer)
		account := New(1).OpenAccount(func() { clear(buffer[:]) })
		account.Add(int64(len(buffer)))
		account.Close()
		runtime.GC()
		if reference.Value() != nil {
			t.Error("the buffer of an evicted and closed connection is still reachable")
		}
		runtime.KeepAlive(account)
	})
}
