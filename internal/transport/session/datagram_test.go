package session

import (
	"bytes"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/wire"
)

// requireDatagramEcho sends a datagram of three fragments in each direction of a new flow.
func requireDatagramEcho(t *testing.T, pair *sessionPair) {
	t.Helper()
	client, server := pair.openStream(t)
	expected, buffer := bytes.Repeat([]byte("datagram"), 400), make([]byte, MaxDatagramSize)
	for _, ends := range [][2]*Stream{{client, server}, {server, client}} {
		requireError(t, "WriteDatagram", ends[0].WriteDatagram(expected), nil)
		requireError(t, "SetReadDeadline", ends[1].SetReadDeadline(time.Now().Add(time.Second)), nil)
		if size, err := ends[1].ReadDatagram(buffer); err != nil || !bytes.Equal(buffer[:size], expected) {
			t.Fatalf("ReadDatagram returned %d bytes and %v, expected the %d bytes that were written", size, err, len(expected))
		}
	}
}

func TestIncompleteDatagramsStopNoFlowAndExpire(t *testing.T) {
	budget := NewMemoryBudget(1 << 30)
	runWithPair(t, Config{}, Config{Budget: budget}, func(t *testing.T, pair *sessionPair, _ *Path) {
		for range 2 * maxSessionDatagramBytes / MaxDatagramSize / maxPartialDatagrams {
			_, flow := pair.openStream(t)
			pair.server.lock()
			for number := range uint64(maxPartialDatagrams) {
				fragment := &wire.Frame{Type: wire.TypeDatagram, Value: number, Length: 1}
				requireError(t, "handleDatagram", pair.server.engine.handleDatagram(flow.state, fragment, []byte{1}), nil)
			}
			pair.server.unlock()
		}
		requireDatagramEcho(t, pair)
		time.Sleep(2*fragmentTimeout + time.Second)
		pair.server.lock()
		defer pair.server.unlock()
		if size := pair.server.engine.datagramBytes; size != 0 {
			t.Fatalf("incomplete datagrams hold %d bytes after their timeout, expected 0", size)
		}
	})
}

func TestUnreadFlowsStopNoOtherFlow(t *testing.T) {
	for name, budget := range map[string]*MemoryBudget{"session limit": nil, "node limit": NewMemoryBudget(1 << 20)} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, Config{}, Config{Budget: budget}, func(t *testing.T, pair *sessionPair, _ *Path) {
				for range 12 {
					client, _ := pair.openStream(t)
					for range 300 {
						requireError(t, "WriteDatagram", client.WriteDatagram(make([]byte, 1000)), nil)
						time.Sleep(10 * time.Millisecond)
					}
					requireDatagramEcho(t, pair)
				}
			})
		})
	}
}

func TestDatagramsContinueWhileTheNodeIsShortOfBuffers(t *testing.T) {
	const limitBytes = 16 << 20
	for name, externalBytes := range map[string]int64{"above the share": limitBytes / 4 * 3, "at the limit": limitBytes} {
		t.Run(name, func(t *testing.T) {
			budget := NewMemoryBudget(limitBytes)
			runWithPair(t, Config{}, Config{Budget: budget}, func(t *testing.T, pair *sessionPair, _ *Path) {
				client, server := pair.openStream(t)
				unread, _ := pair.openStream(t)
				pair.server.lock()
				pair.server.engine.budget.charge(int(budget.GetShareBytes()), true) // Paused downloads hold the share.
				pair.server.unlock()
				budget.AddExternalBytes(externalBytes)
				initialBytes, buffer := budget.UsedBytes(), make([]byte, MaxDatagramSize)
				requireError(t, "SetReadDeadline", server.SetReadDeadline(time.Now().Add(time.Minute)), nil)
				for index := range 100 {
					requireError(t, "WriteDatagram", unread.WriteDatagram(make([]byte, 1000)), nil)
					time.Sleep(100 * time.Millisecond)
					requireError(t, "WriteDatagram", client.WriteDatagram(buffer[:1+index*80]), nil)
					_, err := server.ReadDatagram(buffer)
					requireError(t, "ReadDatagram", err, nil)
					if size, limit := budget.UsedBytes()-initialBytes, int64(24<<10); size > limit {
						t.Fatalf("datagrams hold %d bytes beyond the share, expected at most %d", size, limit)
					}
				}
				budget.AddExternalBytes(-externalBytes)
				pair.server.lock()
				defer pair.server.unlock()
				pair.server.engine.budget.release(int(budget.GetShareBytes()))
			})
		})
	}
}
