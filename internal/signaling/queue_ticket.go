package signaling

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/netutil/lengthprefix"
)

// A new session without a wait ticket lets fronts defer its offer. Its claim is then
//
//	deferrableMarker (8) | 3 queue tickets or zeros (20 each) | relay groups (2) | their complement (2) | offer tag (8)
//
// and a queue ticket is arrival time in Unix milliseconds (6) | ID (6) | MAC (8).
const (
	deferrableMarker    = "queue v1"
	queueTicketSize     = 20
	queueTicketBodySize = 12
	maxQueueTickets     = 3
	claimedGroupsOffset = len(deferrableMarker) + maxQueueTickets*queueTicketSize
	// queueTicketLifetime is longer than anyone waits.
	queueTicketLifetime = 24 * time.Hour
	// A front can forge a deferral, so the first is short. Each later one comes from another front.
	maxFirstDeferral = 2 * time.Minute
	// MaxDeferral is the longest hint for a client that is far from its turn.
	MaxDeferral = 10 * time.Minute
)

// GetMaxDeferral returns the longest hint for a client that has waited for waitedDuration.
func GetMaxDeferral(waitedDuration time.Duration) time.Duration {
	return min(maxFirstDeferral+max(waitedDuration, 0), MaxDeferral)
}

// QueueTicket proves when a front first refused a new session.
type QueueTicket struct {
	// ID is not 0. Brokers spend it like that of a wait ticket.
	ID          uint64
	ArrivalTime time.Time
}

// QueueKey issues and verifies queue tickets. Brokers and fronts hold it.
type QueueKey Key

// DeriveQueueKey returns a key that changes with k.
func (k *PassKey) DeriveQueueKey() QueueKey {
	return QueueKey(computeHMAC(k[:], []byte("pathfrost queue key")))
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// IssueTicket returns an encoded QueueTicket.
func (k *QueueKey) IssueTicket(arrivalTime time.Time) []byte {
	body := binary.BigEndian.AppendUint64(make([]byte, 0, queueTicketSize), uint64(arrivalTime.UnixMilli())<<16)[:queueTicketBodySize]
	_, _ = rand.Read(body[queueTicketBodySize/2:]) // crypto/rand.Read never fails.
	return append(body, k.computeMAC(body)...)
}

func (k *QueueKey) computeMAC(body []byte) []byte {
	return computeHMAC(k[:], body)[:queueTicketSize-queueTicketBodySize]
}

// GetQueueTicketID returns the QueueTicket.ID of a result of IssueTicket.
func GetQueueTicketID(encoded []byte) uint64 {
	return binary.BigEndian.Uint64(encoded[queueTicketBodySize-8:]) | 1
}

// FindTicket returns the first valid ticket in the claim of e. Its arrival time is not after now.
func (k *QueueKey) FindTicket(e *Envelope, now time.Time) (_ QueueTicket, found bool) {
	if !e.IsDeferrable() {
		return QueueTicket{}, false
	}
	for index := range maxQueueTickets {
		encoded := e.Claim[len(deferrableMarker)+index*queueTicketSize:][:queueTicketSize]
		arrivalTime := time.UnixMilli(min(int64(binary.BigEndian.Uint64(encoded)>>16), now.UnixMilli()))
		if now.Sub(arrivalTime) < queueTicketLifetime && hmac.Equal(encoded[queueTicketBodySize:], k.computeMAC(encoded[:queueTicketBodySize])) {
			return QueueTicket{GetQueueTicketID(encoded), arrivalTime}, true
		}
	}
	return QueueTicket{}, false
}

// IsDeferrable reports whether e is the offer of a new session that keeps queue tickets.
func (e *Envelope) IsDeferrable() bool {
	return e.Type == TypeOffer && bytes.HasPrefix(e.GetTicket(), []byte(deferrableMarker))
}

// MakeDeferral is MakeRefusal with a queue ticket, which may be nil. The client follows a hint
// of up to GetMaxDeferral if refusal has an expected wait.
func (e *Envelope) MakeDeferral(refusal Refusal, ticket []byte) []byte {
	return lengthprefix.AppendShort(e.MakeRefusal(refusal), ticket)
}

// queuePosition is what a client has got from fronts since its last match carried data.
type queuePosition struct {
	// mutex guards the fields below.
	mutex sync.Mutex
	// tickets has the first two and the newest. A client cannot verify them, so one
	// front's forgeries must not displace another's ticket.
	tickets   [][]byte
	startTime time.Time
}

// GetClaimedGroups returns the relay groups that the client of a deferrable offer can surely use. It is empty if the claim states none.
func (e *Envelope) GetClaimedGroups() GroupSet {
	groups, complement := binary.BigEndian.Uint16(e.Claim[claimedGroupsOffset:]), binary.BigEndian.Uint16(e.Claim[claimedGroupsOffset+2:])
	if groups != ^complement {
		return 0
	}
	return GroupSet(groups)
}

// listCertainGroups leaves out the groups that need port guesses or luck, which brokers may not give the offer.
func listCertainGroups(request *OfferRequest) (groups GroupSet) {
	client := nat.GetClientProfile(request.Class, request.Descriptor, nat.GuessPolicy{})
	for group := range RelayGroup(RelayGroupCount) {
		relay := group.GetProfile()
		method := nat.SelectMethod(client, relay)
		isAvoided := (request.AvoidsTCPRelay && relay.UsesTCP) || (method != nat.MethodTCP && request.History[relay.Class].FailureCount > 0)
		if (method == nat.MethodDirect || method == nat.MethodIPv6 || method == nat.MethodTCP) && !isAvoided {
			groups.Add(group)
		}
	}
	return groups
}

// writeClaim replaces claim.
func (p *queuePosition) writeClaim(claim *[TicketSize]byte, groups GroupSet) {
	binary.BigEndian.PutUint32(claim[claimedGroupsOffset:], uint32(groups)<<16|uint32(^groups))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slots := claim[copy(claim[:], deferrableMarker):][:maxQueueTickets*queueTicketSize]
	clear(slots)
	copy(slots, bytes.Join(p.tickets, nil))
}

// recordRefusal keeps ticket unless it has another size, and returns the longest deferral to follow.
func (p *queuePosition) recordRefusal(ticket []byte) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(ticket) == queueTicketSize {
		p.tickets = append(p.tickets[:min(len(p.tickets), maxQueueTickets-1)], bytes.Clone(ticket))
	}
	if p.startTime.IsZero() {
		p.startTime = time.Now()
	}
	return GetMaxDeferral(time.Since(p.startTime))
}

func (p *queuePosition) reset() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tickets, p.startTime = nil, time.Time{}
}
