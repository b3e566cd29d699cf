package demo

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"time"

	"pathfrost.org/pathfrost/internal/lab/payload"
)

const (
	// FilePath is the origin's one file.
	FilePath = "/50MB.bin"
	fileSize = 50_000_000
)

// NewOrigin returns a handler that serves fixed pseudo-random content at FilePath,
// and that content's SHA-256 in hexadecimal.
func NewOrigin() (handler http.Handler, digest string) {
	content, hash := payload.New(0, false), sha256.New()
	_, _ = io.Copy(hash, content.NewReader(fileSize)) // Neither end can fail.
	digest = fmt.Sprintf("%x", hash.Sum(nil))
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+FilePath, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, FilePath, time.Time{}, content.NewReader(fileSize))
	})
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "%s  %s\n", digest, FilePath)
	})
	return mux, digest
}
