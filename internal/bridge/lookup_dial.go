package bridge

import (
	"io"

	"pathfrost.org/pathfrost/internal/bridge/exit"
	"pathfrost.org/pathfrost/internal/transport/lookup"
	"pathfrost.org/pathfrost/internal/transport/session"
)

// answerAndDial serves a lookup that is followed by a dial. Unless it returns a connection, it has ended stream.
func (s *ownedSession) answerAndDial(stream *session.Stream, question lookup.Question) *exit.Connection {
	if !s.waitForDialLimiter(stream) {
		stream.Reject(session.CodeLimit)
		return nil
	}
	answer := s.owner.exit.Lookup(stream.Context(), exit.SessionKey(s.ticketSession), question)
	if _, err := stream.Write(answer.MarshalFramed()); err != nil {
		stream.Reset(session.CodeAborted)
		return nil
	}
	if target := lookup.GetDialTarget(answer.Records); target.IsValid() {
		if connection, err := s.dialDestination(stream, target.String()); err == nil {
			_, _ = io.WriteString(stream, lookup.DialSuccess) // A failure also fails the splice, which resets the socket.
			return connection
		}
	}
	_ = stream.Close() // A reset could discard the answer.
	return nil
}
