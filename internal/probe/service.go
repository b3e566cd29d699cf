package probe

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pathfrost.org/pathfrost/internal/nat"
	"pathfrost.org/pathfrost/internal/nat/stunsocket"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

// A prefix may start this many measurements. A relay needs two an hour, so a
// carrier-grade NAT with thousands of relays stays under the rate.
const (
	measurementsPerSecond = 2
	measurementBurst      = 100
)

// Environment is what a Service needs beside its configuration.
type Environment struct {
	// Name and PrivateKey are those of the probe's entry in the directory.
	Name       string
	PrivateKey ed25519.PrivateKey
	Network    stunsocket.Network
	// Registry may be nil.
	Registry prometheus.Registerer
}

// Service is a running STUN server and prober. It is the http.Handler of the
// prober's two requests.
type Service struct {
	environment    Environment
	stun           *stunServer
	prober         *prober
	trustedProxies httpserver.TrustedProxies
	limiter        *prefixLimiter
	measurements   *prometheus.CounterVec
}

// NewService opens the UDP sockets of config. It ignores the TCP listeners.
func NewService(config Config, environment Environment) (*Service, error) {
	addresses, err := config.parseAddresses()
	if err != nil {
		return nil, err
	}
	newCounter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(environment.Registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"result"})
	}
	s := &Service{
		environment:  environment,
		limiter:      newPrefixLimiter(measurementsPerSecond, measurementBurst, config.AllowPrivateCandidates),
		measurements: newCounter("pathfrost_probe_measurements_total", "Relay measurements, by NAT class or cause of failure."),
		stun: &stunServer{
			network: environment.Network, privateKey: environment.PrivateKey, addresses: addresses, sockets: make(map[netip.AddrPort]*stunsocket.Socket),
			limiter:  newPrefixLimiter(stunRequestsPerSecond, stunRequestBurst, config.AllowPrivateCandidates),
			requests: newCounter("pathfrost_probe_stun_requests_total", "Packets received by the STUN server."),
		},
	}
	if s.trustedProxies, err = httpserver.ParseTrustedProxies("trusted_proxies", config.TrustedProxies); err != nil {
		return nil, err
	}
	if err = s.stun.listen(); err == nil {
		s.prober, err = newProber(environment.Network, addresses, config.AllowPrivateCandidates)
	}
	if err != nil {
		s.stun.close()
		return nil, err
	}
	return s, nil
}

// ListSTUNServers returns the bound addresses of stun_listen.
func (s *Service) ListSTUNServers() (servers []string) {
	for _, address := range s.stun.listeners {
		servers = append(servers, address.String())
	}
	return servers
}

// Close closes the UDP sockets.
func (s *Service) Close() {
	s.stun.close()
	s.prober.socket.Close()
}

// ServeHTTP implements http.Handler. Any page may call it, without a preflight.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("Content-Type", "application/octet-stream")
	// A failed write means that the relay has gone.
	switch path := request.URL.Path; {
	case path != nat.OfferPath && path != nat.AnswerPath:
		http.NotFound(writer, request)
	case request.Method != http.MethodPost:
		writer.Header().Set("Allow", http.MethodPost)
		http.Error(writer, "expected POST", http.StatusMethodNotAllowed)
	case path == nat.OfferPath:
		_, _ = writer.Write(s.prober.newOffer().Marshal())
	default:
		proof, err := s.measureRelay(writer, request)
		if err != nil {
			result, status := classifyError(err)
			s.measurements.WithLabelValues(result).Inc()
			http.Error(writer, err.Error(), status)
			return
		}
		s.measurements.WithLabelValues(proof.Class.String()).Inc()
		_, _ = writer.Write(proof.Marshal())
	}
}

var (
	errRateLimited = errors.New("too many measurements from this address prefix")
	errMalformed   = errors.New("malformed request")
)

func (s *Service) measureRelay(writer http.ResponseWriter, request *http.Request) (*nat.Proof, error) {
	if !s.limiter.allow(s.trustedProxies.GetClientAddress(request)) {
		return nil, errRateLimited
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, nat.MaxBodySize))
	if err != nil {
		return nil, fmt.Errorf("%w: body is incomplete or exceeds %d bytes", errMalformed, nat.MaxBodySize)
	}
	offerUfrag, answer, err := nat.ParseAnswerRequest(body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	proof, err := s.prober.measure(request.Context(), offerUfrag, answer)
	if err != nil {
		return nil, err
	}
	proof.IssuedAt, proof.ProbeName = time.Now(), s.environment.Name
	proof.Sign(s.environment.PrivateKey)
	return proof, nil
}

func classifyError(err error) (result string, status int) {
	switch {
	case errors.Is(err, errMalformed):
		return "malformed", http.StatusBadRequest
	case errors.Is(err, errRateLimited):
		return "rate_limited", http.StatusTooManyRequests
	case errors.Is(err, errBusy):
		return "busy", http.StatusServiceUnavailable
	case errors.Is(err, errNoMapping):
		return "no_mapping", http.StatusUnprocessableEntity
	}
	return "no_check", http.StatusUnprocessableEntity
}
