// Package frontcheck defines the request with which `pathfrost check` tests a
// front. It travels on the ordinary signaling paths, sealed under the broker
// secret, and the broker answers with what it observed.
package frontcheck

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/signaling"
)

const (
	// InvalidFileHeader, in a front's response to an authenticated request, names a setting whose file it cannot load.
	InvalidFileHeader = "x-invalid-file"
	// requestMarker is a first byte that no signaling request has.
	requestMarker = 0xff
	// maxRequestAge bounds how long a front can replay a request to hold connections.
	maxRequestAge = 2 * time.Minute
)

// ErrRequestedFailure means that the node must respond with status 502.
var ErrRequestedFailure = errors.New("the front check asked this node to fail")

// Options says what a broker does with a request.
type Options struct {
	// Hold is how long it waits before it replies.
	Hold time.Duration
	// FailingNode names a node that does not reply. A front that hides this failure repeats requests.
	FailingNode string
}

type request struct {
	Time time.Time
	Options
}

// Observation is what a broker saw of a request.
type Observation struct {
	Node string
	// Peer is the source of the TCP connection.
	Peer netip.Addr
	// IsPeerTrusted reports whether Peer is in trusted_fronts.
	IsPeerTrusted bool
	// Client is the address that the broker's limits would apply to.
	Client netip.Addr
}

func newCipher(brokerSecret [32]byte) signaling.Cipher {
	return signaling.NewCipher(cluster.DeriveKey(brokerSecret, "front check"))
}

// NewRequest returns a request for Answer.
func NewRequest(brokerSecret [32]byte, options Options) ([]byte, error) {
	plaintext, err := json.Marshal(request{Time: time.Now(), Options: options})
	return newCipher(brokerSecret).Seal([]byte{requestMarker}, plaintext, nil), err
}

// IsRequest reports whether a signaling request's body is meant for Answer.
func IsRequest(body []byte) bool { return len(body) > 0 && body[0] == requestMarker }

// Answer authenticates body, waits as long as it asks up to maxHold, and returns the reply. Two
// replies always differ, so equal ones prove a cache.
func Answer(ctx context.Context, brokerSecret [32]byte, body []byte, maxHold time.Duration, observation Observation) ([]byte, error) {
	if !IsRequest(body) {
		return nil, errors.New("not a front check")
	}
	cipher := newCipher(brokerSecret)
	plaintext, err := cipher.Open(nil, body[1:], nil)
	if err != nil {
		return nil, err
	}
	var opened request
	if err := json.Unmarshal(plaintext, &opened); err != nil {
		return nil, err
	}
	if age := time.Since(opened.Time).Abs(); age > maxRequestAge {
		return nil, fmt.Errorf("the request's time differs from this node's clock by %s", age.Round(time.Second))
	}
	if opened.FailingNode == observation.Node {
		return nil, ErrRequestedFailure
	}
	if err := backoff.Sleep(ctx, min(opened.Hold, maxHold)); err != nil {
		return nil, err
	}
	plaintext, err = json.Marshal(observation)
	return cipher.Seal(nil, plaintext, body), err
}

// OpenReply decodes the reply to requestBody.
func OpenReply(brokerSecret [32]byte, requestBody, reply []byte) (Observation, error) {
	var observation Observation
	plaintext, err := newCipher(brokerSecret).Open(nil, reply, requestBody)
	if err == nil {
		err = json.Unmarshal(plaintext, &observation)
	}
	return observation, err
}
