// Package web serves the volunteer page and exports it as static files.
package web

//go:generate go run ./buildcore ../../web/site/core

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/template"
	"time"

	"golang.org/x/net/http/httpguts"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	assets "pathfrost.org/pathfrost/web"
)

// CorePath is the gzip-compressed WebAssembly module within a Site.
const CorePath = "core/relay.bin"

// ErrMissingCore reports a binary that was built before the module was generated.
var ErrMissingCore = errors.New("this binary was built without the WebAssembly relay: " +
	"in a Pathfrost checkout run `make build` (or `go generate ./internal/web` before `go build`), or install a release")

// assetReference matches the end of a quoted URL of a script or a style sheet.
var assetReference = regexp.MustCompile("(\\.js|\\.css)([\"`])")

// Site maps each slash-separated path of the volunteer page to its content.
type Site map[string][]byte

// CheckCore returns ErrMissingCore unless this binary can serve the page.
func CheckCore() error { return checkCore(assets.Files) }

func checkCore(files fs.FS) error {
	if _, err := fs.Stat(files, "site/"+CorePath); err != nil {
		return ErrMissingCore
	}
	return nil
}

// NewSite returns the page of the deployment that linkText describes. With an
// empty linkText, the page asks its operator to complete deployment.json.
func NewSite(linkText string, allowPrivateCandidates bool) (Site, error) {
	return loadSite(assets.Files, linkText, allowPrivateCandidates)
}

func loadSite(files fs.FS, linkText string, allowPrivateCandidates bool) (Site, error) {
	if err := checkCore(files); err != nil {
		return nil, err
	}
	if linkText != "" {
		link, err := directory.ParseLink(linkText)
		if err != nil {
			return nil, fmt.Errorf("link: %w", err)
		}
		linkText = link.String()
	}
	deployment, err := json.MarshalIndent(map[string]any{"link": linkText, "allowPrivateCandidates": allowPrivateCandidates}, "", "  ")
	if err != nil {
		return nil, err
	}
	site := Site{"deployment.json": deployment}
	return site, fs.WalkDir(files, "site", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			site[strings.TrimPrefix(path, "site/")], err = readAsset(files, path)
		}
		return err
	})
}

// readAsset returns the file at path, with the shared markup inserted if it is HTML.
func readAsset(files fs.FS, path string) ([]byte, error) {
	content, err := fs.ReadFile(files, path)
	if err != nil || filepath.Ext(path) != ".html" {
		return content, err
	}
	page, err := template.New(path).Parse(string(content))
	if err == nil {
		_, err = page.New("parts").Parse(assets.Parts)
	}
	if err != nil {
		return nil, err
	}
	var output bytes.Buffer
	err = page.Execute(&output, nil)
	return output.Bytes(), err
}

// Export writes the site under outputDirectory, replacing files of the same name. The URLs of
// scripts and styles get the site's version, because a file server may let browsers cache each file
// for days, and files of two versions do not work together.
func (s Site) Export(outputDirectory string) error {
	versionedReference := []byte("${1}?v=" + s.computeVersion() + "${2}")
	for path, content := range s {
		if extension := filepath.Ext(path); extension == ".html" || extension == ".js" {
			content = assetReference.ReplaceAll(content, versionedReference)
		}
		outputPath := filepath.Join(outputDirectory, filepath.FromSlash(path))
		if err := os.MkdirAll(filepath.Dir(outputPath), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(outputPath, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// computeVersion returns a short hash of every file's content.
func (s Site) computeVersion() string {
	digest := sha256.New()
	for _, path := range slices.Sorted(maps.Keys(s)) {
		digest.Write(s[path])
	}
	return fmt.Sprintf("%.6x", digest.Sum(nil))
}

// compressText returns nil for the core, which is already compressed.
func compressText(path string, content []byte) []byte {
	if path == CorePath {
		return nil
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(content) // Writes to memory never fail.
	_ = compressor.Close()
	return compressed.Bytes()
}

// NewHandler serves the site. The content security policy is in the HTML, so
// that an exported copy has it too.
func (s Site) NewHandler() http.Handler {
	mux := http.NewServeMux()
	for path, content := range s {
		// The tag is weak because both encodings share it.
		entityTag, compressed := fmt.Sprintf(`W/"%x"`, sha256.Sum256(content)), compressText(path, content)
		serveFile := func(writer http.ResponseWriter, request *http.Request) {
			header := writer.Header()
			header.Set("ETag", entityTag)
			header.Set("Cache-Control", "no-cache")
			header.Set("X-Content-Type-Options", "nosniff")
			if path == CorePath {
				header.Set("Content-Type", "application/octet-stream")
			} else if strings.HasSuffix(path, ".js") {
				// The Windows registry may map .js to text/plain, which browsers refuse as a module.
				header.Set("Content-Type", "text/javascript; charset=utf-8")
			}
			body := content
			header.Set("Vary", "Accept-Encoding")
			if compressed != nil && httpguts.HeaderValuesContainsToken(request.Header.Values("Accept-Encoding"), "gzip") {
				header.Set("Content-Encoding", "gzip")
				body = compressed
			}
			http.ServeContent(writer, request, path, time.Time{}, bytes.NewReader(body))
		}
		mux.HandleFunc("GET /"+path, serveFile)
		if path == "index.html" {
			mux.HandleFunc("GET /{$}", serveFile)
		}
	}
	return mux
}
