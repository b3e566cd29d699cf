package path

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"
)

// Server is the owner's end of the handshake. Each Server has its own boot ID, so
// it must live exactly as long as the session table. It is safe for concurrent use.
type Server struct {
	key       ed25519.PrivateKey
	startTime time.Time
	config    *tls.Config

	// mutex guards info and the certificate that states it.
	mutex       sync.Mutex
	info        ownerInfo
	certificate *tls.Certificate
}

// NewServer returns a Server for the node that the directory lists with name and
// the public half of key.
func NewServer(name string, key ed25519.PrivateKey) *Server {
	server := &Server{key: key, startTime: time.Now(), config: newTLSConfig(), info: ownerInfo{name: name}}
	rand.Read(server.info.bootID[:])
	server.config.GetCertificate = server.getCertificate
	return server
}

// getCertificate signs at most one certificate a second.
func (s *Server) getCertificate(*tls.ClientHelloInfo) (_ *tls.Certificate, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if uptime := uint32(time.Since(s.startTime) / time.Second); s.certificate == nil || uptime != s.info.uptime {
		s.info.uptime = uptime
		s.certificate, err = s.info.newCertificate(s.key)
	}
	return s.certificate, err
}

// ServerConn is the owner's end of a path. The owner calls WriteVerdict before it
// writes any session frame.
type ServerConn struct{ tlsConn }

// WriteVerdict answers the request.
func (c *ServerConn) WriteVerdict(status Status) error {
	_, err := c.Write([]byte{byte(status)})
	return err
}

// Accept runs the handshake on a carrier whose preamble has been read, and reads
// the request. The caller bounds its duration and closes carrier on failure.
func (s *Server) Accept(carrier net.Conn) (*ServerConn, Request, error) {
	transport := &handshakeConn{Conn: carrier, isBuffering: true, pending: MarshalReply(StatusAccepted)}
	conn := tls.Server(transport, s.config)
	if err := conn.Handshake(); err != nil {
		return nil, Request{}, fmt.Errorf("path handshake: %w", err)
	}
	if err := transport.stopBuffering(); err != nil {
		return nil, Request{}, fmt.Errorf("path handshake: %w", err)
	}
	message, err := readRequest(conn)
	if err != nil {
		return nil, Request{}, err
	}
	parsed := Request{SessionID: message.SessionID, credential: message.Credential}
	if message.Kind == requestKindAttach {
		if parsed.exporter, err = exportKeyingMaterial(conn); err != nil {
			return nil, Request{}, err
		}
	} else if time.Since(s.startTime)-time.Duration(message.FirstUptime)*time.Second < MaxCreateAge {
		parsed.NewSecret = (*Secret)(&message.Credential)
	}
	return &ServerConn{tlsConn{conn}}, parsed, nil
}
