package bridge

import (
	"sync"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/transport/path"
)

// generationSearch offers an attach signal to every generation of this node at once, since
// only the one with the session can recognize it. "Unknown session" is final for a client,
// so it leaves the node only if every generation has answered so. It implements forward.Receiver.
type generationSearch struct {
	route *channelRoute
	// candidates has one route for each generation. This process's is last, because it
	// decrypts datagrams in place.
	candidates []*channelRoute
	// owner is the candidate that has sent a datagram.
	owner atomic.Pointer[channelRoute]

	// mutex guards the fields below.
	mutex       sync.Mutex
	closedCount int
	// failure is a close signal other than "unknown session", or nil.
	failure []byte
}

// searchGenerations lists the generations after attachSignal has arrived. Each registers before
// it creates a session, so the list includes the owner if that is running.
func (r *channelRoute) searchGenerations(attachSignal []byte) {
	router := r.router
	others, err := router.listOtherGenerations()
	if err == nil && len(others) == 0 {
		r.ownLocally()
		return
	}
	search := &generationSearch{route: r}
	if err != nil {
		search.failure = path.MarshalClose(r.header.Channel, path.StatusOwnerUnreachable)
	}
	for range len(others) + 1 {
		// A generation answers only its first attach signal, which must be the same for all.
		candidate := &channelRoute{router: router, header: r.header, held: [][]byte{attachSignal}}
		candidate.output = searchOutput{search, candidate}
		search.candidates = append(search.candidates, candidate)
	}
	r.setOwner(search)
	for index, other := range others {
		go func() {
			if candidate := search.candidates[index]; !candidate.openLinkChannel(router.generationForwarder, other.GetAddress(), false, routeNone) {
				candidate.refuse(path.StatusOwnerUnreachable)
			}
		}()
	}
	local := search.candidates[len(others)]
	local.setOwner(router.localOwner.newOwnedChannel(r.header, local.output, r.hop, true))
}

func (s *generationSearch) ReceiveDatagrams(datagrams [][]byte) {
	if owner := s.owner.Load(); owner != nil {
		owner.ReceiveDatagrams(datagrams)
		return
	}
	for _, candidate := range s.candidates {
		candidate.ReceiveDatagrams(datagrams)
	}
}

func (s *generationSearch) HandleClose([]byte) {
	for _, candidate := range s.candidates {
		candidate.HandleClose(nil)
	}
}

// searchOutput is the channelOutput of one candidate.
type searchOutput struct {
	search    *generationSearch
	candidate *channelRoute
}

func (o searchOutput) WriteDatagrams(datagrams [][]byte) error {
	s := o.search
	if s.owner.Load() == nil && s.owner.CompareAndSwap(nil, o.candidate) {
		if o.candidate == s.candidates[len(s.candidates)-1] {
			s.route.countLocalRoute()
		} else {
			s.route.router.metrics.countRoute(routeGeneration)
		}
	}
	return s.route.output.WriteDatagrams(datagrams)
}

// Close is called at most once for each candidate.
func (o searchOutput) Close(closeSignal []byte) {
	s := o.search
	if s.owner.Load() == o.candidate {
		s.route.output.Close(closeSignal)
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if header, _ := path.ParseHeader(closeSignal); header.Status != path.StatusUnknownSession {
		s.failure = closeSignal
	}
	s.closedCount++
	switch {
	case s.closedCount < len(s.candidates):
	case s.failure != nil:
		s.route.output.Close(s.failure)
	default:
		s.route.router.metrics.countRefusal(refusalUnknownSession)
		s.route.output.Close(closeSignal)
	}
}
