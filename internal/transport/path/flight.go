package path

import (
	"bytes"
	"fmt"
	"slices"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// A hello's body is the fragment's index, the number of fragments and the fragment.
const (
	fragmentHeaderSize = 2
	// maxFragmentCount bounds what a peer can make the other end hold. A flight
	// takes two fragments, or three with long names and much padding.
	maxFragmentCount = 4
	// A repeated flight is sent in repeatCopyCount copies, since losses come in bursts.
	repeatCopyCount = 2
)

// splitFlight pads flight and returns it as datagrams that fit every path.
func splitFlight(header Header, flight []byte) [][]byte {
	prefix, flight := header.marshal(), appendPadding(flight)
	maxSize := carrier.MinDatagramSize - len(prefix) - fragmentHeaderSize
	fragmentCount := (len(flight) + maxSize - 1) / maxSize
	datagrams := make([][]byte, fragmentCount)
	for index := range datagrams {
		fragment := flight[len(flight)*index/fragmentCount : len(flight)*(index+1)/fragmentCount]
		datagrams[index] = slices.Concat(prefix, []byte{byte(index), byte(fragmentCount)}, fragment)
	}
	return datagrams
}

// flightAssembler collects fragments in any order, from any transmission of a flight.
// The zero value is empty.
type flightAssembler struct{ fragments [][]byte }

// addFragment copies the body of a hello, and returns the flight once it is complete.
func (a *flightAssembler) addFragment(body []byte) (flight []byte, err error) {
	if len(body) <= fragmentHeaderSize {
		return nil, fmt.Errorf("%w: hello has no fragment", ErrMalformed)
	}
	index, count := int(body[0]), int(body[1])
	if a.fragments == nil && count <= maxFragmentCount {
		a.fragments = make([][]byte, count)
	}
	if index >= count || count != len(a.fragments) {
		return nil, fmt.Errorf("%w: fragment %d of %d does not fit its flight or the limit of %d", ErrMalformed, index, count, maxFragmentCount)
	}
	a.fragments[index] = bytes.Clone(body[fragmentHeaderSize:])
	if slices.ContainsFunc(a.fragments, func(fragment []byte) bool { return fragment == nil }) {
		return nil, nil
	}
	return slices.Concat(a.fragments...), nil
}
