package nat_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

func TestClassPairs(t *testing.T) {
	// Rows and columns: unknown, open, port-restricted, symmetric.
	// y: compatible; ?: may connect; n: cannot connect.
	for client, row := range []string{"?y??", "yyyy", "?yyn", "?ynn"} {
		for relay, expected := range row {
			client, relay := nat.Class(client), nat.Class(relay)
			if nat.CanConnect(client, relay) != (expected != 'n') || nat.IsCompatible(client, relay) != (expected == 'y') {
				t.Errorf("client %v with relay %v: expected %c", client, relay, expected)
			}
		}
	}
}

func TestParseClass(t *testing.T) {
	for expected := range nat.Class(nat.ClassCount) {
		if actual, err := nat.ParseClass(expected.String()); actual != expected || err != nil {
			t.Errorf("class is %v with error %v, expected %v", actual, err, expected)
		}
	}
	if actual, err := nat.ParseClass("Port-Restricted"); actual != nat.PortRestricted || err != nil {
		t.Errorf("a capitalized name gave %v, error %v", actual, err)
	}
	if _, err := nat.ParseClass("cone"); err == nil {
		t.Error("an undefined class was accepted")
	}
}

func newSignedProof() (*nat.Proof, ed25519.PublicKey) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	proof := &nat.Proof{Class: nat.Open, Address: netip.MustParseAddr("198.18.0.1"), IssuedAt: time.Unix(1_800_000_000, 0), ProbeName: "probe-1"}
	proof.Sign(key)
	return proof, key.Public().(ed25519.PublicKey)
}

func TestProofIsValidOnlyUnchangedAndWithinItsLifetime(t *testing.T) {
	proof, key := newSignedProof()
	for age, expected := range map[time.Duration]error{
		-time.Minute: nil, nat.ProofLifetime: nil, nat.ProofLifetime + time.Second: nat.ErrProofExpired, -time.Hour: nat.ErrProofExpired,
	} {
		if err := proof.Verify(key, proof.IssuedAt.Add(age)); !errors.Is(err, expected) {
			t.Errorf("at age %v the error is %v, expected %v", age, err, expected)
		}
	}
	for index := range proof.Marshal() {
		encoded := proof.Marshal()
		encoded[index] ^= 2
		if changed, err := nat.ParseProof(encoded); err == nil && changed.Verify(key, changed.IssuedAt) == nil {
			t.Errorf("a proof with byte %d changed was accepted", index)
		}
	}
}

func TestRepeatMeasurementRetriesRenewsAndRetests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		results, retest := make(chan error), make(chan struct{}, 1)
		go nat.RepeatMeasurement(ctx, retest, func() error { return <-results })
		checkDelay := func(result error, maxDelay time.Duration) {
			t.Helper()
			start := time.Now()
			results <- result
			if delay := time.Since(start); delay > maxDelay || delay < maxDelay/3 {
				t.Errorf("the measurement came after %v, expected a third to all of %v", delay, maxDelay)
			}
		}
		failure := errors.New("no response")
		checkDelay(failure, 0)
		checkDelay(failure, 3*time.Second)
		checkDelay(nil, 6*time.Second)
		checkDelay(nil, nat.ProofLifetime/4)
		retest <- struct{}{}
		checkDelay(nil, 0)
	})
}

func FuzzParseProof(f *testing.F) {
	proof, _ := newSignedProof()
	f.Add(proof.Marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if proof, err := nat.ParseProof(encoded); err == nil && (!bytes.Equal(proof.Marshal(), encoded) || len(encoded) > nat.MaxProofSize) {
			t.Fatalf("%x decodes to %+v, which has another encoding or is too large", encoded, proof)
		}
	})
}

func FuzzParseAnswerRequest(f *testing.F) {
	f.Add(nat.MarshalAnswerRequest("abcd", carriertest.NewDescriptor()))
	f.Fuzz(func(t *testing.T, body []byte) {
		ufrag, answer, err := nat.ParseAnswerRequest(body)
		if err == nil && len(nat.MarshalAnswerRequest(ufrag, answer)) != len(body) {
			t.Fatalf("%x decodes to %q and %+v, which have another length", body, ufrag, answer)
		}
	})
}
