package front

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/config"
	"pathfrost.org/pathfrost/internal/netutil/backoff"
	"pathfrost.org/pathfrost/internal/netutil/httpserver"
)

const (
	// originSecretHeader is set by the CDN on each request to its origin.
	originSecretHeader = "X-Origin-Secret"
	// minOriginSecretLength is 128 bits in base32.
	minOriginSecretLength = 26
	// healthPath is served only to the CDN, so that it does not identify the software.
	healthPath = "/healthz"
	// originSecretInterval is how often origin_secret_file is read.
	originSecretInterval = time.Second
)

// originSecrets holds the hashes of the secrets that authenticate a CDN. Comparing
// hashes reveals nothing by its timing. It is empty unless the front is an origin.
type originSecrets [][sha256.Size]byte

// readOriginSecrets reads one secret a line, so that two can be valid during a change.
func readOriginSecrets(path string) (secrets originSecrets, _ error) {
	if path == "" {
		return nil, nil
	}
	text, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	for index, secret := range strings.Fields(text) {
		if len(secret) < minOriginSecretLength {
			return nil, fmt.Errorf("secret %d in %s has %d characters, expected at least %d", index+1, path, len(secret), minOriginSecretLength)
		}
		secrets = append(secrets, sha256.Sum256([]byte(secret)))
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s holds no secret", path)
	}
	return secrets, nil
}

// reloadOriginSecrets keeps h.originSecrets equal to the file at path until ctx ends.
// An invalid file changes nothing, and each of its errors is logged once.
func (h *handler) reloadOriginSecrets(ctx context.Context, path string, logger *slog.Logger) {
	for lastErrorText := ""; path != "" && backoff.Sleep(ctx, originSecretInterval) == nil; {
		secrets, err := readOriginSecrets(path)
		if err == nil {
			h.originSecrets.Store(&secrets)
			lastErrorText = ""
		} else if err.Error() != lastErrorText {
			lastErrorText = err.Error()
			logger.Error("the previous secrets of origin_secret_file stay in force", "error", err)
		}
	}
}

func (h *handler) isOrigin() bool { return len(*h.originSecrets.Load()) > 0 }

func (h *handler) isFromCDN(request *httpserver.Request) bool {
	return h.isOrigin() && slices.ContainsFunc(request.ListValues(originSecretHeader), func(secret string) bool {
		return slices.Contains(*h.originSecrets.Load(), sha256.Sum256([]byte(secret)))
	})
}

// serveHealth tells the CDN whether to use this origin.
func (h *handler) serveHealth(writer http.ResponseWriter) {
	writer.Header().Set("Cache-Control", "no-store")
	if h.balancer.CountServingNodes() == 0 {
		http.Error(writer, "no broker is reachable", http.StatusServiceUnavailable)
	}
}
