package brokerload

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/signaling"
)

// The protocol of Snowflake's broker v2.15, so that one generator drives both
// brokers. All relays are open, and descriptors ride in an SDP attribute.
const (
	snowflakeVersion     = "1.3"
	snowflakeBridgeName  = "bridge.invalid"
	snowflakeFingerprint = "2B280B23E1107BB62ABFC40DDCC8824814F80A72"
	// snowflakeSDPSize is about that of a Snowflake offer or answer.
	snowflakeSDPSize    = 1200
	descriptorAttribute = "a=descriptor:"
)

// newSnowflakeCommand overrides every default that names a public host.
func newSnowflakeCommand(executable, listenAddress, workDirectory string) (*exec.Cmd, error) {
	bridgeList, pollIntervals := filepath.Join(workDirectory, "bridges.json"), filepath.Join(workDirectory, "poll-intervals.json")
	err := errors.Join(
		os.WriteFile(bridgeList, fmt.Appendf(nil, `{"displayName":"lab","webSocketAddress":"ws://%s/","fingerprint":%q}`+"\n", snowflakeBridgeName, snowflakeFingerprint), 0o644),
		os.WriteFile(pollIntervals, []byte(`{"open_poll_interval":1,"moderate_poll_interval":1,"strict_poll_interval":1}`), 0o644),
	)
	return exec.Command(executable, "-addr", listenAddress, "-disable-tls", "-disable-geoip", "-allowed-relay-pattern", "^"+snowflakeBridgeName+"$",
		"-bridge-list-path", bridgeList, "-poll-interval-filepath", pollIntervals), err
}

func encodeSnowflakeSDP(sdpType string, descriptor nat.Descriptor) string {
	attribute := descriptorAttribute + base64.RawURLEncoding.EncodeToString(descriptor.Marshal()) + " "
	return `{"type":"` + sdpType + `","sdp":"v=0\r\na=candidate:1 1 udp 1 198.18.0.1 50000 typ host\r\n` + attribute + strings.Repeat("x", snowflakeSDPSize-len(attribute)) + `\r\n"}`
}

func decodeSnowflakeSDP(text string) (nat.Descriptor, error) {
	_, text, _ = strings.Cut(text, descriptorAttribute)
	text, _, _ = strings.Cut(text, " ")
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nat.Descriptor{}, err
	}
	return nat.ParseDescriptor(encoded)
}

func postJSON(ctx context.Context, transport *simulatedTransport, path, prefix string, request map[string]string, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return transport.sendBody(ctx, path, append([]byte(prefix), body...), func(body []byte) error { return json.Unmarshal(body, reply) })
}

type snowflakeClient struct{ transport *simulatedTransport }

func (c snowflakeClient) SendOffer(ctx context.Context, offer signaling.Offer) (signaling.Answer, error) {
	var reply struct{ Answer, Error string }
	request := map[string]string{"offer": encodeSnowflakeSDP("offer", offer.Descriptor), "nat": "moderate", "fingerprint": snowflakeFingerprint}
	if err := postJSON(ctx, c.transport, "/client", "1.0\n", request, &reply); err != nil {
		return signaling.Answer{}, err
	}
	if strings.Contains(reply.Error, "timed out") {
		return signaling.Answer{}, &signaling.RefusedError{Reason: signaling.ReasonNoAnswer}
	} else if reply.Error != "" {
		return signaling.Answer{}, &signaling.RefusedError{Reason: signaling.ReasonNoRelay}
	}
	descriptor, err := decodeSnowflakeSDP(reply.Answer)
	return signaling.Answer{Descriptor: descriptor}, err
}

func (snowflakeClient) SetTickets([][]byte) {}

func (snowflakeClient) ReportOutcome(signaling.Answer, signaling.Result) {}

type snowflakeRelay struct{ transport *simulatedTransport }

func (*snowflakeRelay) SetClass(nat.Class, []byte) {}

func (*snowflakeRelay) Register(context.Context) error { return nil }

func (r *snowflakeRelay) Poll(ctx context.Context, poll signaling.Poll) (signaling.PollResult, error) {
	if _, err := r.PostAnswers(ctx, poll.Answers, nil); err != nil {
		return signaling.PollResult{}, err
	}
	// The broker allows one poll per address and interval, so each has a new address.
	r.transport.address = r.transport.address.Next()
	pollID := signaling.MatchID(signaling.NewOfferID())
	var reply struct{ Status, Offer string }
	request := map[string]string{"Sid": pollID.String(), "Version": snowflakeVersion, "Type": "standalone", "NAT": "open", "AcceptedRelayPattern": "^" + snowflakeBridgeName + "$"}
	if err := postJSON(ctx, r.transport, "/proxy", "", request, &reply); err != nil || reply.Offer == "" {
		return signaling.PollResult{}, err
	}
	descriptor, err := decodeSnowflakeSDP(reply.Offer)
	return signaling.PollResult{Offers: []signaling.RelayOffer{{Offer: readAnnotation(descriptor).offerID, Match: pollID, Descriptor: descriptor}}}, err
}

func (r *snowflakeRelay) PostAnswers(ctx context.Context, answers []signaling.RelayAnswer, _ []signaling.Outcome) ([]signaling.MatchID, error) {
	for _, answer := range answers {
		request := map[string]string{"Sid": hex.EncodeToString(answer.Match[:]), "Version": snowflakeVersion, "Answer": encodeSnowflakeSDP("answer", answer.Descriptor)}
		if err := postJSON(ctx, r.transport, "/answer", "", request, new(struct{})); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
