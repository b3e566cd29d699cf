package token

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

func TestMatchTokenIsValidOnlyUnchangedAndInTime(t *testing.T) {
	keys, now := NewKeys([32]byte{1}), time.Now()
	expected := Match{
		ID: signaling.MatchID{7}, RelayClass: nat.Open, IsSpare: true, RelayFamilies: nat.IPv6, RelayAcceptsTCP: true, IsTCP: true, IsMovable: true, IsPaced: true, Source: SourceTag{17: 9},
	}
	encoded := keys.IssueMatchToken(SignedMatch{Match: expected}, now)
	for offset, expectedErr := range map[time.Duration]error{0: nil, Lifetime / 2: nil, -Lifetime / 2: nil, 2 * Lifetime: ErrExpired, -2 * Lifetime: ErrExpired} {
		if match, err := keys.VerifyMatchToken(encoded, now.Add(offset)); !errors.Is(err, expectedErr) || (err == nil && match.Match != expected) {
			t.Errorf("at %s: got %+v and %v, expected error %v", offset, match, err, expectedErr)
		}
	}
	for index := range encoded {
		changed := bytes.Clone(encoded)
		changed[index] ^= 1
		if _, err := keys.VerifyMatchToken(changed, now); !errors.Is(err, ErrInvalid) {
			t.Errorf("change of byte %d gives %v", index, err)
		}
	}
	if _, err := NewKeys([32]byte{2}).VerifyMatchToken(encoded, now); !errors.Is(err, ErrInvalid) {
		t.Errorf("another secret gives %v", err)
	}
	if _, err := keys.VerifyTicket(encoded, now); !errors.Is(err, ErrInvalid) {
		t.Errorf("a match token used as a ticket gives %v", err)
	}
}

func TestTicketsOfOneSessionShareNoBytes(t *testing.T) {
	keys, expected := NewKeys([32]byte{1}), Ticket{42, time.Unix(time.Now().Unix(), 0)}
	first, second := keys.IssueTicket(expected), keys.IssueTicket(expected)
	for index := range signaling.TicketSize - 7 {
		if bytes.Contains(second, first[index:index+8]) {
			t.Fatalf("two tickets share the bytes at index %d", index)
		}
	}
	if ticket, err := keys.VerifyTicket(first, time.Now()); err != nil || ticket != expected || len(first) != signaling.TicketSize {
		t.Errorf("got %+v and %v from %d bytes, expected %+v", ticket, err, len(first), expected)
	}
}

func FuzzVerify(f *testing.F) {
	f.Add(make([]byte, signaling.TicketSize))
	keys := NewKeys([32]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, matchErr := keys.VerifyMatchToken(encoded, time.Now())
		if _, ticketErr := keys.VerifyTicket(encoded, time.Now()); matchErr == nil || ticketErr == nil {
			t.Error("a forged token was accepted")
		}
	})
}
