package bridge

import (
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/control"
)

func TestNewPathReplacesLostTickets(t *testing.T) {
	c := startCluster(t, 1, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	awaitMessage[control.Tickets](client)
	for _, owned := range c.nodes["bridge-1"].owner.sessions.listSessions() {
		owned.mutex.Lock()
		owned.ticketTime = owned.ticketTime.Add(-time.Minute)
		owned.mutex.Unlock()
	}
	client.addPath("bridge-1")
	if count := len(awaitMessage[control.Tickets](client).Tickets); count != ticketCount {
		t.Errorf("the new path brought %d tickets, expected %d", count, ticketCount)
	}
}

func TestTicketRequestIsServedOnceAndAfterAMinute(t *testing.T) {
	c := startCluster(t, 1, nil)
	client := c.newClient()
	client.addPath("bridge-1")
	awaitMessage[control.Tickets](client)
	owned := c.nodes["bridge-1"].owner.sessions.listSessions()[0]
	getTicketTime := func() time.Time {
		owned.mutex.Lock()
		defer owned.mutex.Unlock()
		return owned.ticketTime
	}
	firstTime := getTicketTime()
	owned.handleControl(control.Marshal(control.TicketRequest{}))
	for _, step := range []struct{ elapsed, expected time.Duration }{{59 * time.Second, 0}, {time.Minute, time.Minute}, {3 * time.Minute, time.Minute}} {
		owned.sendUpdates(firstTime.Add(step.elapsed))
		if actual := getTicketTime().Sub(firstTime); actual != step.expected {
			t.Fatalf("after %v the last tickets were sent at %v, expected %v", step.elapsed, actual, step.expected)
		}
	}
	awaitMessage[control.Tickets](client)
}
