package path

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/carriertest"
)

// newOwner returns a server named name and adds it to current.
func newOwner(name string, current *directory.Directory) *Server {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	current.Bridges = append(current.Bridges, directory.Endpoint{Name: name, PublicKey: publicKey})
	return NewServer(name, privateKey)
}

// recordingConn keeps each write, after applying edit to it.
type recordingConn struct {
	net.Conn
	writes [][]byte
	edit   func(data []byte)
}

func (c *recordingConn) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	if c.edit != nil {
		c.edit(data)
	}
	c.writes = append(c.writes, data)
	return c.Conn.Write(data)
}

func newCarrier(t *testing.T) (client *recordingConn, owner net.Conn) {
	clientHop, ownerHop := carriertest.NewPipe()
	client, owner = &recordingConn{Conn: carrier.NewConn(clientHop, carrier.Options{})}, carrier.NewConn(ownerHop, carrier.Options{})
	t.Cleanup(func() { _, _ = client.Close(), owner.Close() })
	return client, owner
}

type acceptResult struct {
	conn    *ServerConn
	request Request
	err     error
}

func startAccept(server *Server, conn net.Conn) <-chan acceptResult {
	results := make(chan acceptResult, 1)
	go func() {
		var result acceptResult
		if _, result.err = ReadPreamble(conn); result.err == nil {
			result.conn, result.request, result.err = server.Accept(conn)
		}
		if result.err != nil {
			_ = conn.Close()
		}
		results <- result
	}()
	return results
}

func createSession(t *testing.T, server *Server, current *directory.Directory) (*Conn, *Identity, acceptResult) {
	t.Helper()
	clientEnd, ownerEnd := newCarrier(t)
	results := startAccept(server, ownerEnd)
	conn, identity, err := Create(t.Context(), clientEnd, current, nil)
	if err != nil {
		t.Fatal(err)
	}
	if len(clientEnd.writes) != 2 {
		t.Errorf("the client made %d writes, expected one for each of its 2 flights", len(clientEnd.writes))
	}
	return conn, identity, <-results
}

func attachSession(t *testing.T, server *Server, current *directory.Directory, identity *Identity) (*Conn, acceptResult, error) {
	clientEnd, ownerEnd := newCarrier(t)
	results := startAccept(server, ownerEnd)
	conn, err := Attach(t.Context(), clientEnd, current, identity)
	return conn, <-results, err
}

func TestCreateThenAttach(t *testing.T) {
	current := &directory.Directory{}
	server := newOwner("bridge-1", current)
	conn, identity, created := createSession(t, server, current)
	if identity.Owner != "bridge-1" || created.request.NewSecret == nil {
		t.Fatalf("owner %q, request %+v", identity.Owner, created.request)
	}
	secret := *created.request.NewSecret
	_ = created.conn.WriteVerdict(StatusAccepted)
	_, _ = created.conn.Write([]byte("frame"))
	_ = created.conn.Close()
	if data, _ := io.ReadAll(conn); string(data) != "frame" {
		t.Fatalf("read %q", data)
	}

	conn, attached, err := attachSession(t, server, current, identity)
	request := attached.request
	if err != nil || request.NewSecret != nil || request.SessionID != created.request.SessionID || !request.IsAuthorized(secret) || request.IsAuthorized(Secret{1}) {
		t.Fatalf("attach: error %v, request %+v", err, request)
	}
	_, other, _ := attachSession(t, server, current, identity)
	if other.request.credential = request.credential; other.request.IsAuthorized(secret) {
		t.Error("a proof is valid on another connection")
	}
	_ = attached.conn.WriteVerdict(StatusUnknownSession)
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, ErrUnknownSession) || !errors.Is(conn.AwaitVerdict(), ErrUnknownSession) {
		t.Errorf("Read error is %v, expected ErrUnknownSession", err)
	}
}

func TestUnconfirmedCreateIsRepeatedUntilMaxCreateAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &directory.Directory{}
		server := newOwner("bridge-1", current)
		time.Sleep(time.Hour)
		_, identity, created := createSession(t, server, current)
		time.Sleep(MaxCreateAge - time.Second)
		if _, repeated, _ := attachSession(t, server, current, identity); !reflect.DeepEqual(repeated.request, created.request) {
			t.Errorf("request is %+v, expected %+v", repeated.request, created.request)
		}
		time.Sleep(time.Second)
		if _, late, _ := attachSession(t, server, current, identity); late.request.NewSecret != nil || !late.request.IsAuthorized(*created.request.NewSecret) {
			t.Error("a late create request must join an existing session and must not create one")
		}
	})
}

func TestAttachSendsNoRequestToAnotherNodeOrBoot(t *testing.T) {
	current := &directory.Directory{}
	server := newOwner("bridge-1", current)
	_, identity, _ := createSession(t, server, current)
	for _, test := range []struct {
		name        string
		server      *Server
		current     *directory.Directory
		endsSession bool
	}{
		{"restarted owner", NewServer("bridge-1", server.key), current, true},
		{"revoked owner", server, &directory.Directory{}, true},
		{"another member", newOwner("bridge-2", current), current, false},
		{"impostor", newOwner("bridge-1", &directory.Directory{}), current, false},
	} {
		_, result, err := attachSession(t, test.server, test.current, identity)
		if err == nil || result.err == nil || errors.Is(err, ErrUnknownSession) != test.endsSession {
			t.Errorf("%s: client error %v, server error %v", test.name, err, result.err)
		}
	}
}

func TestClearRefusalNeverEndsSession(t *testing.T) {
	for status, expected := range map[Status]error{
		StatusOwnerUnreachable: ErrOwnerUnreachable, StatusDraining: ErrDraining, StatusOverloaded: ErrOverloaded,
		StatusUnsupportedVersion: ErrUnsupportedVersion, StatusUnknownSession: ErrMalformed,
	} {
		clientEnd, ownerEnd := newCarrier(t)
		_, _ = ownerEnd.Write(MarshalReply(status))
		if _, _, err := Create(t.Context(), clientEnd, &directory.Directory{}, nil); !errors.Is(err, expected) || errors.Is(err, ErrUnknownSession) {
			t.Errorf("status %d: error is %v, expected %v", status, err, expected)
		}
	}
}

// A relay that could alter the boot ID could make a client abandon its session.
func TestTamperedFirstFlightNeverEndsSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current := &directory.Directory{}
		server := newOwner("bridge-1", current)
		_, identity, _ := createSession(t, server, current)
		failureCount := 0
		for offset := 0; offset < 2400; offset += 7 {
			clientEnd, ownerEnd := newCarrier(t)
			startAccept(server, &recordingConn{Conn: ownerEnd, edit: func(data []byte) { data[offset%len(data)] ^= 0x04 }})
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := Attach(ctx, clientEnd, current, identity)
			cancel()
			if errors.Is(err, ErrUnknownSession) {
				t.Fatalf("a flipped bit at offset %d ended the session", offset)
			}
			if err != nil {
				failureCount++
			}
		}
		// Only flips in the padding pass unnoticed.
		if failureCount < 200 {
			t.Errorf("only %d handshakes failed", failureCount)
		}
	})
}

func TestCreateEndsWithContext(t *testing.T) {
	clientEnd, _ := newCarrier(t)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, _, err := Create(ctx, clientEnd, &directory.Directory{}, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v", err)
	}
}

func FuzzReadPreamble(f *testing.F) {
	seed, _ := Preamble{Owner: "bridge-1", Avoid: []string{"a", "b"}}.Marshal()
	f.Add(seed)
	f.Add([]byte{version, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		preamble, err := ReadPreamble(bytes.NewReader(encoded))
		if err != nil {
			return
		}
		encoded, _ = preamble.Marshal()
		if reparsed, err := ReadPreamble(bytes.NewReader(encoded)); err != nil || !reflect.DeepEqual(reparsed, preamble) {
			t.Fatalf("%v became %v, %v", preamble, reparsed, err)
		}
	})
}

func FuzzReadReplyAndRequest(f *testing.F) {
	f.Add(MarshalReply(StatusUnknownSession))
	f.Add(bytes.Repeat([]byte{requestKindAttach}, 53))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if errors.Is(readReply(bytes.NewReader(encoded)), ErrUnknownSession) {
			t.Fatal("a clear reply ended the session")
		}
		if parsed, err := readRequest(bytes.NewReader(encoded)); err == nil && !bytes.Equal(parsed.SessionID[:], encoded[1:17]) {
			t.Fatalf("session ID is %x", parsed.SessionID)
		}
	})
}

func TestOwnerNameWithAnotherKeyIsRevoked(t *testing.T) {
	current, next := &directory.Directory{}, &directory.Directory{}
	_, identity, _ := createSession(t, newOwner("bridge-1", current), current)
	newOwner("bridge-1", next)
	clientEnd, ownerEnd := newCarrier(t)
	_ = ownerEnd.Close()
	if _, err := Attach(t.Context(), clientEnd, next, identity); !errors.Is(err, ErrUnknownSession) {
		t.Fatalf("Attach returned %v, expected ErrUnknownSession", err)
	}
}
