package nat

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

const (
	// AddressProofLifetime bounds how long a client can direct guesses at an address
	// that it has left.
	AddressProofLifetime = 10 * time.Minute
	// AddressSealSize is the size of what a probe returns: the issue time and the signature.
	AddressSealSize = 8 + ed25519.SignatureSize

	addressProofContext = "pathfrost address proof\x00"
)

// ErrProofOwner means that an offer has an address proof that was issued to someone else.
var ErrProofOwner = errors.New("the address proof does not match the offer's ProofSecret")

// ProofSecret shows a broker that an AddressProof was issued to the sender of an offer.
// Relays and the network see the proof but not the secret, so they cannot replay it.
type ProofSecret [16]byte

// NewProofSecret returns a random secret.
func NewProofSecret() (secret ProofSecret) {
	_, _ = rand.Read(secret[:]) // It never fails.
	return secret
}

// Commitment is a hash of a ProofSecret. It is the transaction ID of the STUN request
// for the proof, and has base64 characters like Chromium's.
type Commitment [12]byte

// GetCommitment returns the hash of s.
func (s ProofSecret) GetCommitment() (commitment Commitment) {
	digest := sha256.Sum256(append([]byte(addressProofContext), s[:]...))
	base64.StdEncoding.Encode(commitment[:], digest[:len(commitment)*3/4])
	return commitment
}

// CheckOffer returns an error unless offer has no guesses, or their proof commits to s.
// A broker must refuse an offer that fails it.
func (s ProofSecret) CheckOffer(offer Descriptor) error {
	if offer.Guesses.Count == 0 {
		return nil
	}
	proof, err := ParseAddressProof(offer.Guesses.AddressProof)
	if err == nil && proof.Commitment != s.GetCommitment() {
		return ErrProofOwner
	}
	return err
}

// AddressProof is a probe's signed statement that its holder receives UDP at Address.
// The probe sends Seal to that address and nowhere else.
type AddressProof struct {
	// Address is an IPv4 address. It must never be logged.
	Address    netip.Addr
	Commitment Commitment
	// Seal is the issue time in Unix seconds, and the signature.
	Seal [AddressSealSize]byte
}

// Sign sets p.Seal.
func (p *AddressProof) Sign(key ed25519.PrivateKey, now time.Time) {
	binary.BigEndian.PutUint64(p.Seal[:], uint64(now.Unix()))
	copy(p.Seal[8:], ed25519.Sign(key, p.getSignedMessage()))
}

// GetIssueTime returns the probe's time at the signature.
func (p *AddressProof) GetIssueTime() time.Time {
	return time.Unix(int64(binary.BigEndian.Uint64(p.Seal[:])), 0)
}

// Verify checks that one of probes signed p, and the issue time against now. The proof
// does not name its probe, since a name would be a constant for a censor to match.
// now may be another probe's time, and so twice MaxClockSkew behind.
func (p *AddressProof) Verify(probes []directory.Endpoint, now time.Time) error {
	for _, probe := range probes {
		err := verifyStatement(probe.PublicKey, p.getSignedMessage(), p.Seal[8:], now.Sub(p.GetIssueTime()), AddressProofLifetime, 2*MaxClockSkew)
		if !errors.Is(err, ErrProofSignature) {
			return err
		}
	}
	return ErrProofSignature
}

func (p *AddressProof) getSignedMessage() []byte {
	return slices.Concat([]byte(addressProofContext), p.Seal[:8], p.Commitment[:], p.Address.AsSlice())
}

// Marshal returns the encoding that ParseAddressProof reads.
func (p *AddressProof) Marshal() []byte {
	return slices.Concat(p.Address.AsSlice(), p.Commitment[:], p.Seal[:])
}

// ParseAddressProof decodes a proof without verifying it.
func ParseAddressProof(encoded []byte) (*AddressProof, error) {
	var (
		proof   AddressProof
		input   = cryptobyte.String(encoded)
		address [4]byte
	)
	if !input.CopyBytes(address[:]) || !input.CopyBytes(proof.Commitment[:]) || !input.CopyBytes(proof.Seal[:]) || !input.Empty() {
		return nil, fmt.Errorf("address proof has %d bytes, expected %d", len(encoded), len(address)+len(proof.Commitment)+len(proof.Seal))
	}
	proof.Address = netip.AddrFrom4(address)
	return &proof, nil
}
