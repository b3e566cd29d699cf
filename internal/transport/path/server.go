package path

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
)

// A session's identifiers are indexed from indexedBelow before its next path ID, and
// indexedCount in all. Any other identifier is found by trying every session's key.
const (
	indexedBelow = 2
	indexedCount = 10
)

var errReplayed = errors.New("the path ID was already used")

// Server is the owner's end of the protocol, and holds the keys of its sessions. S is
// the owner's type for a session. Keys exist only in memory, and each handshake makes
// new ones, so no session can be created twice. It is safe for concurrent use.
type Server[S any] struct {
	// GetCredential returns the node's result of directory.Signer.SignCredential, or nil. Set it before the first handshake.
	GetCredential func() []byte

	key    ed25519.PrivateKey
	config *tls.QUICConfig

	// mutex guards the fields below. It is taken after a sessionKeys' mutex.
	mutex    sync.RWMutex
	sessions []*sessionKeys[S]
	// index is keyed by the start of an identifier. It is only a cache.
	index map[uint64]*sessionKeys[S]
}

// sessionKeys is the owner's counterpart of an Identity.
type sessionKeys[S any] struct {
	attachKeys attachKeys
	// position is the index in Server.sessions plus one, or 0. The Server's mutex guards it.
	position int

	// mutex guards the fields below.
	mutex   sync.Mutex
	session S
	// handshake waits for the client's Finished, and is then nil.
	handshake                 *handshake
	sendSecret, receiveSecret secret
	usedIDs                   replayWindow
	indexed                   [indexedCount]uint64
	isRemoved                 bool
}

// NewServer returns a Server for the node that the directory lists with name and
// the public half of key.
func NewServer[S any](name string, key ed25519.PrivateKey) (*Server[S], error) {
	certificate, err := newCertificate(name, key)
	if err != nil {
		return nil, err
	}
	config := newTLSConfig()
	s := &Server[S]{key: key, config: &tls.QUICConfig{TLSConfig: config}, index: map[uint64]*sessionKeys[S]{}}
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		stapled := certificate
		if s.GetCredential != nil {
			stapled.OCSPStaple = s.GetCredential()
		}
		return &stapled, nil
	}
	return s, nil
}

// acceptHello does the public-key work of a new session, and returns the answering
// flight. The session can be found before the client can have its keys, so "unknown
// session" is never signed for one that is about to exist.
func (s *Server[S]) acceptHello(flight []byte, host Host[S]) ([]byte, Status) {
	h, err := startHandshake(tls.QUICServer(s.config))
	if err != nil {
		return nil, StatusClosed
	}
	if _, err := h.handleHello(flight); err != nil {
		h.close()
		return nil, StatusMalformed
	}
	keys := &sessionKeys[S]{attachKeys: newAttachKeys(h.readSecrets[tls.QUICEncryptionLevelHandshake]), handshake: h}
	answer := h.marshalServerFlight()
	created, status := host.CreateSession(func() { s.removeSession(keys) })
	if status != StatusAccepted {
		s.removeSession(keys)
		return nil, status
	}
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	keys.session = created
	s.updateIndex(keys)
	return answer, StatusAccepted
}

func (s *Server[S]) removeSession(keys *sessionKeys[S]) {
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.handshake != nil {
		keys.handshake.close()
	}
	keys.handshake, keys.isRemoved = nil, true
	s.updateIndex(keys)
}

// updateIndex makes the server's maps agree with keys, whose mutex the caller holds.
func (s *Server[S]) updateIndex(keys *sessionKeys[S]) {
	previous := keys.indexed
	for offset := range keys.indexed {
		encoded := keys.attachKeys.encodeIdentifier(pathID(max(keys.usedIDs.next, indexedBelow) - indexedBelow + uint64(offset)))
		keys.indexed[offset] = binary.BigEndian.Uint64(encoded[:])
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, prefix := range previous {
		delete(s.index, prefix)
	}
	if keys.isRemoved {
		last := len(s.sessions) - 1
		if keys.position > 0 {
			s.sessions[keys.position-1], s.sessions[last].position = s.sessions[last], keys.position
			s.sessions, keys.position = slices.Delete(s.sessions, last, last+1), 0
		}
		return
	}
	if keys.position == 0 {
		s.sessions = append(s.sessions, keys)
		keys.position = len(s.sessions)
	}
	for _, prefix := range keys.indexed {
		s.index[prefix] = keys
	}
}

// IsIndexed reports, in constant time, whether the attach signal with header certainly
// belongs to one of the sessions. False does not mean that it belongs to none.
func (s *Server[S]) IsIndexed(header Header) bool {
	if len(header.body) < len(identifier{}) {
		return false
	}
	keys, _ := s.findIndexedSession((*identifier)(header.body))
	return keys != nil
}

// findIndexedSession takes constant time. nil does not mean that the session is unknown.
func (s *Server[S]) findIndexedSession(encoded *identifier) (*sessionKeys[S], pathID) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if keys := s.index[binary.BigEndian.Uint64(encoded[:])]; keys != nil {
		if id, isOwn := keys.attachKeys.decodeIdentifier(encoded, new(identifier)); isOwn {
			return keys, id
		}
	}
	return nil, 0
}

// searchSessions costs one AES block for each session. nil means that the session is unknown.
func (s *Server[S]) searchSessions(encoded *identifier) (*sessionKeys[S], pathID) {
	s.mutex.RLock()
	sessions := slices.Clone(s.sessions)
	s.mutex.RUnlock()
	scratch := new(identifier)
	for _, keys := range sessions {
		if id, isOwn := keys.attachKeys.decodeIdentifier(encoded, scratch); isOwn {
			return keys, id
		}
	}
	return nil, 0
}

// acceptAttach uses up id, and completes the handshake if this is the first path.
func (s *Server[S]) acceptAttach(keys *sessionKeys[S], id pathID, signal *attachSignal, channel uint8) (target S, _ *protection, _ error) {
	finished, err := keys.attachKeys.openAttach(signal, id)
	if err != nil {
		return target, nil, err
	}
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if !keys.usedIDs.isFresh(uint64(id)) {
		return target, nil, errReplayed
	}
	if h := keys.handshake; h != nil {
		if err = h.handleFinished(finished); err == nil {
			keys.sendSecret, keys.receiveSecret = h.writeSecrets[tls.QUICEncryptionLevelApplication], h.readSecrets[tls.QUICEncryptionLevelApplication]
		}
		h.close()
		keys.handshake = nil
	}
	if keys.isRemoved || keys.sendSecret.value == nil {
		return target, nil, errors.Join(ErrChannelClosed, err)
	}
	keys.usedIDs.acceptNumber(uint64(id))
	s.updateIndex(keys)
	return keys.session, newProtection(channel, id, keys.sendSecret, keys.receiveSecret), nil
}
