package path

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// Identity is what a client needs to add paths to a session. It is safe for
// concurrent use.
type Identity struct {
	// Owner names the bridge node that owns the session.
	Owner string

	ownerKey    ed25519.PublicKey
	sessionID   SessionID
	secret      Secret
	bootID      bootID
	firstUptime uint32
	// isConfirmed is set by the first accepting verdict. Until then the create
	// request may have been lost, and every path repeats it.
	isConfirmed atomic.Bool
}

// IsOwnerRevoked reports whether current no longer lists the key that created the
// session. The name alone may have passed to a new node.
func (i *Identity) IsOwnerRevoked(current *directory.Directory) bool {
	endpoint, isListed := current.FindBridge(i.Owner)
	return !isListed || !endpoint.PublicKey.Equal(i.ownerKey)
}

// Conn is the client's end of a path. It carries session frames at once; Read
// fails with the verdict's error if the owner refuses the path.
type Conn struct {
	tlsConn
	readVerdict func() error
}

// AwaitVerdict blocks until the owner accepts the path, refuses it or the path
// fails. It may be called concurrently with Read, and repeatedly. Only
// ErrUnknownSession ends the session; any other error costs this path alone.
func (c *Conn) AwaitVerdict() error { return c.readVerdict() }

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	if err := c.readVerdict(); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

// Create starts a new session over carrier, in one round trip, on a node that the
// bridge chooses: one that is not among the last MaxAvoidedOwners names of avoid,
// if it can. It closes carrier on failure. ctx bounds only this call.
func Create(ctx context.Context, carrier net.Conn, current *directory.Directory, avoid []string) (*Conn, *Identity, error) {
	identity := &Identity{}
	rand.Read(identity.sessionID[:])
	rand.Read(identity.secret[:])
	preamble := Preamble{Avoid: avoid[max(0, len(avoid)-MaxAvoidedOwners):]}
	conn, err := dialOwner(ctx, carrier, current, preamble, identity, func(owner ownerInfo) error {
		identity.Owner, identity.ownerKey, identity.bootID, identity.firstUptime = owner.name, owner.publicKey, owner.bootID, owner.uptime
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	return conn, identity, nil
}

// Attach adds carrier to the session of identity, in one round trip. It closes
// carrier on failure. ctx bounds only this call. ErrUnknownSession is returned
// here if the owner was restarted or revoked, and by Conn.AwaitVerdict if the
// session has ended.
func Attach(ctx context.Context, carrier net.Conn, current *directory.Directory, identity *Identity) (*Conn, error) {
	if identity.IsOwnerRevoked(current) {
		_ = carrier.Close()
		return nil, fmt.Errorf("%w: node %s was removed from the directory", ErrUnknownSession, identity.Owner)
	}
	return dialOwner(ctx, carrier, current, Preamble{Owner: identity.Owner}, identity, func(owner ownerInfo) error {
		if owner.name != identity.Owner {
			return fmt.Errorf("the path reached node %s, expected %s", owner.name, identity.Owner)
		}
		if owner.bootID != identity.bootID {
			return fmt.Errorf("%w: node %s was restarted", ErrUnknownSession, identity.Owner)
		}
		return nil
	})
}

// dialOwner calls checkOwner only after the handshake has proved the owner's key.
func dialOwner(ctx context.Context, carrier net.Conn, current *directory.Directory, preamble Preamble, identity *Identity, checkOwner func(ownerInfo) error) (_ *Conn, err error) {
	stopWatching := context.AfterFunc(ctx, func() { _ = carrier.Close() })
	defer func() {
		if !stopWatching() && !errors.Is(err, ErrUnknownSession) {
			err = fmt.Errorf("path handshake: %w", context.Cause(ctx))
		}
		if err != nil {
			_ = carrier.Close()
		}
	}()
	transport := &handshakeConn{Conn: carrier, isBuffering: true, expectsReply: true}
	if transport.pending, err = preamble.Marshal(); err != nil {
		return nil, fmt.Errorf("encode preamble: %w", err)
	}
	var owner ownerInfo
	config := newTLSConfig()
	config.InsecureSkipVerify = true // VerifyConnection pins the key, which replaces chain verification.
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		owner, err = verifyOwner(state, current)
		return err
	}
	conn := tls.Client(transport, config)
	if err := conn.Handshake(); err != nil {
		return nil, fmt.Errorf("path handshake: %w", err)
	}
	if err := checkOwner(owner); err != nil {
		return nil, err
	}
	if err := identity.writeRequest(conn); err != nil {
		return nil, fmt.Errorf("write path request: %w", err)
	}
	if err := transport.stopBuffering(); err != nil {
		return nil, fmt.Errorf("write path request: %w", err)
	}
	return &Conn{tlsConn{conn}, sync.OnceValue(func() error { return identity.readVerdict(conn) })}, nil
}

func (i *Identity) writeRequest(conn *tls.Conn) error {
	message := request{Kind: requestKindCreate, SessionID: i.sessionID, Credential: i.secret, FirstUptime: i.firstUptime}
	if i.isConfirmed.Load() {
		exporter, err := exportKeyingMaterial(conn)
		if err != nil {
			return err
		}
		message.Kind, message.Credential = requestKindAttach, computeProof(i.secret, exporter)
	}
	return binary.Write(conn, binary.BigEndian, message)
}

func (i *Identity) readVerdict(conn io.Reader) error {
	var verdict [1]byte
	if _, err := io.ReadFull(conn, verdict[:]); err != nil {
		return fmt.Errorf("read path verdict: %w", err)
	}
	err := Status(verdict[0]).getVerdictError()
	if err == nil {
		i.isConfirmed.Store(true)
	}
	return err
}
