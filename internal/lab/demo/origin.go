package demo

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// FilePath is the origin's one file.
	FilePath = "/50MB.bin"
	fileSize = 50_000_000
)

// NewOrigin returns a handler that serves fixed pseudo-random content at FilePath,
// and that content's SHA-256 in hexadecimal.
func NewOrigin() (handler http.Handler, digest string) {
	content := make([]byte, fileSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	digest = fmt.Sprintf("%x", sha256.Sum256(content))
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+FilePath, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, FilePath, time.Time{}, bytes.NewReader(content))
	})
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, "%s  %s\n", digest, FilePath)
	})
	return mux, digest
}
