package nat

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// ProofLifetime bounds how long a class outlives the router that had it.
	// It covers three retests, so a short prober outage demotes no relay.
	ProofLifetime = 2 * time.Hour
	// MaxProofSize bounds an encoded Proof.
	MaxProofSize = 1 + 1 + 8 + 1 + 16 + 1 + maxProbeNameLength + ed25519.SignatureSize

	// MaxClockSkew is how far a prober's clock may be from a broker's.
	MaxClockSkew       = 5 * time.Minute
	maxProbeNameLength = 64
	protocolVersion    = 1
	// flagAcceptsTCP is the high bit of the class.
	flagAcceptsTCP = 0x80
	// proofContext separates proofs from other signatures by the same node key.
	proofContext = "pathfrost NAT proof\x00"
)

var (
	// ErrProofSignature means that the probe's key did not sign the proof.
	ErrProofSignature = errors.New("NAT proof has an invalid signature")
	// ErrProofExpired means that the proof's issue time is outside its lifetime.
	ErrProofExpired = errors.New("NAT proof is expired or issued in the future")
)

// Proof is a prober's signed statement of the class that it measured.
type Proof struct {
	Class Class
	// AcceptsTCP means that the relay is open, and has answered a check over TCP at Address.
	AcceptsTCP bool
	// Address is the public IP address that answered the prober's packets. The
	// proof holds for this address only. It must never be logged.
	Address netip.Addr
	// IssuedAt is the prober's time, with a resolution of one second.
	IssuedAt time.Time
	// ProbeName selects the verification key in the directory.
	ProbeName string
	Signature [ed25519.SignatureSize]byte
}

// Sign sets p.Signature.
func (p *Proof) Sign(key ed25519.PrivateKey) {
	copy(p.Signature[:], ed25519.Sign(key, p.appendFields([]byte(proofContext))))
}

// Verify checks the signature against the key of the probe named p.ProbeName,
// and the issue time against now.
func (p *Proof) Verify(key ed25519.PublicKey, now time.Time) error {
	return verifyStatement(key, p.appendFields([]byte(proofContext)), p.Signature[:], now.Sub(p.IssuedAt), ProofLifetime, MaxClockSkew)
}

func verifyStatement(key ed25519.PublicKey, message, signature []byte, age, lifetime, maxLead time.Duration) error {
	if age > lifetime || age < -maxLead {
		return ErrProofExpired
	}
	if len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, message, signature) {
		return ErrProofSignature
	}
	return nil
}

// Marshal returns the encoding that ParseProof reads.
func (p *Proof) Marshal() []byte { return append(p.appendFields(nil), p.Signature[:]...) }

func (p *Proof) appendFields(prefix []byte) []byte {
	builder := cryptobyte.NewBuilder(prefix)
	builder.AddUint8(protocolVersion)
	class := uint8(p.Class)
	if p.AcceptsTCP {
		class |= flagAcceptsTCP
	}
	builder.AddUint8(class)
	builder.AddUint64(uint64(p.IssuedAt.Unix()))
	for _, field := range [][]byte{p.Address.AsSlice(), []byte(p.ProbeName)} {
		builder.AddUint8(uint8(len(field)))
		builder.AddBytes(field)
	}
	return builder.BytesOrPanic()
}

// ParseProof decodes a proof without verifying it.
func ParseProof(encoded []byte) (*Proof, error) {
	var (
		proof         Proof
		input         = cryptobyte.String(encoded)
		version       uint8
		issuedAt      uint64
		address, name cryptobyte.String
	)
	if !input.ReadUint8(&version) || version != protocolVersion {
		return nil, fmt.Errorf("NAT proof has version %d, expected %d", version, protocolVersion)
	}
	if !input.ReadUint8((*uint8)(&proof.Class)) || !input.ReadUint64(&issuedAt) ||
		!input.ReadUint8LengthPrefixed(&address) || !input.ReadUint8LengthPrefixed(&name) ||
		!input.CopyBytes(proof.Signature[:]) || !input.Empty() {
		return nil, errors.New("NAT proof is truncated or has trailing bytes")
	}
	proof.Class, proof.AcceptsTCP = proof.Class&^flagAcceptsTCP, proof.Class&flagAcceptsTCP != 0
	var isAddress bool
	proof.Address, isAddress = netip.AddrFromSlice(address)
	if !isAddress || !proof.Class.IsValid() || len(name) > maxProbeNameLength {
		return nil, errors.New("NAT proof has an invalid class, address or probe name")
	}
	proof.IssuedAt, proof.ProbeName = time.Unix(int64(issuedAt), 0), string(name)
	return &proof, nil
}
