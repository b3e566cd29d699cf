package traffic

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"pathfrost.org/pathfrost/internal/lab/payload"
)

// PageLoadedExpression is a JavaScript promise, in a page of a Site, of the
// milliseconds from the navigation until every object had been verified.
const PageLoadedExpression = "window.loaded"

// maxObjectSize bounds the memory of one response.
const maxObjectSize = 64 << 20

// Site serves objects over HTTP, and over HTTP/2 from several hosts. A host is a
// port, which a browser treats as another origin with its own connection.
type Site struct {
	plain  *httptest.Server
	secure []*httptest.Server
}

// NewSite serves plain HTTP on one listener and HTTPS on hostCount more, until Close.
func NewSite(hostCount int, listen func() (net.Listener, error)) (*Site, error) {
	site, routes := &Site{}, http.NewServeMux()
	routes.HandleFunc("GET /object/{index}/{size}", serveObject)
	routes.HandleFunc("GET /page/{count}/{size}", site.servePage)
	for index := range 1 + hostCount {
		listener, err := listen()
		if err != nil {
			site.Close()
			return nil, err
		}
		// Browsers abandon spare connections in the handshake, which would be logged.
		server := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{Handler: routes, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}}
		if index == 0 {
			server.Start()
			site.plain = server
		} else {
			server.StartTLS()
			site.secure = append(site.secure, server)
		}
	}
	return site, nil
}

// Close stops the site without waiting for its peers.
func (s *Site) Close() {
	for _, server := range append(s.secure, s.plain) {
		if server != nil {
			_ = server.Config.Close()
		}
	}
}

// GetPageURL returns a page that fetches objectCount objects of size bytes in total from all hosts.
func (s *Site) GetPageURL(objectCount int, size int64) string {
	return fmt.Sprintf("%s/page/%d/%d", s.secure[0].URL, objectCount, size)
}

func generateObject(index, size int) []byte {
	return payload.New(uint64(index), false).Generate(nil, 0, size)
}

func getObjectURL(server *httptest.Server, index, size int) string {
	return fmt.Sprintf("%s/object/%d/%d", server.URL, index, size)
}

// parsePathValues answers the request itself if a value is not a number up to maxObjectSize.
func parsePathValues(writer http.ResponseWriter, request *http.Request, firstName string) (first, size int, ok bool) {
	first, firstError := strconv.Atoi(request.PathValue(firstName))
	size, sizeError := strconv.Atoi(request.PathValue("size"))
	if ok = firstError == nil && sizeError == nil && min(first, size) >= 0 && max(first, size) <= maxObjectSize; !ok {
		http.Error(writer, fmt.Sprintf("%s and size must be between 0 and %d", firstName, maxObjectSize), http.StatusBadRequest)
	}
	return first, size, ok
}

func serveObject(writer http.ResponseWriter, request *http.Request) {
	if index, size, ok := parsePathValues(writer, request, "index"); ok {
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		writer.Header().Set("Content-Length", strconv.Itoa(size))
		_, _ = writer.Write(generateObject(index, size))
	}
}

// servePage gives the objects log-normal sizes, the same at every load, and has
// the browser verify them by subresource integrity.
func (s *Site) servePage(writer http.ResponseWriter, request *http.Request) {
	objectCount, totalSize, ok := parsePathValues(writer, request, "count")
	if !ok {
		return
	} else if request.ProtoMajor != 2 {
		http.Error(writer, "the page needs HTTP/2", http.StatusHTTPVersionNotSupported)
		return
	}
	random, weights, totalWeight := rand.New(rand.NewPCG(1, 1)), make([]float64, objectCount), 0.0
	for index := range weights {
		weights[index] = math.Exp(random.NormFloat64())
		totalWeight += weights[index]
	}
	var objects [][2]string
	for index, weight := range weights {
		size := int(float64(totalSize) * weight / totalWeight)
		digest := sha256.Sum256(generateObject(index, size))
		objects = append(objects, [2]string{getObjectURL(s.secure[index%len(s.secure)], index, size), "sha256-" + base64.StdEncoding.EncodeToString(digest[:])})
	}
	list, _ := json.Marshal(objects) // Strings always encode.
	_, _ = fmt.Fprintf(writer, `<!doctype html><link rel="icon" href="data:,"><script>%s = Promise.all(%s.map(
([url, integrity]) => fetch(url, {integrity, credentials: "same-origin"}).then(response => response.arrayBuffer()))).then(() => performance.now())</script>`, PageLoadedExpression, list)
}

// Fetcher gets objects from a Site.
type Fetcher struct {
	Site *Site
	Dial DialFunc
	// Proxy is a socks5:// or http:// URL; nil connects directly.
	Proxy *url.URL
}

// FetchInSequence gets objects one after another by plain HTTP, reusing the
// connection where it can, as a package manager does.
func (f Fetcher) FetchInSequence(ctx context.Context, objectCount, size int) error {
	transport := &http.Transport{DialContext: f.Dial, Proxy: http.ProxyURL(f.Proxy)}
	defer transport.CloseIdleConnections()
	for index := range objectCount {
		if err := fetchObject(ctx, transport, f.Site.plain, index, size); err != nil {
			return err
		}
	}
	return nil
}

// FetchAtOnce gets each object on its own TLS connection, and returns how long each took.
func (f Fetcher) FetchAtOnce(ctx context.Context, objectCount, size int) ([]time.Duration, error) {
	start, durations := time.Now(), make([]time.Duration, objectCount)
	roots := f.Site.secure[0].Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
	transport := &http.Transport{
		DialContext: f.Dial, Proxy: http.ProxyURL(f.Proxy), DisableKeepAlives: true,
		TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: "example.com"}, // The name is that of httptest's certificate.
	}
	var fetches errgroup.Group
	for index := range objectCount {
		fetches.Go(func() error {
			defer func() { durations[index] = time.Since(start) }()
			return fetchObject(ctx, transport, f.Site.secure[index%len(f.Site.secure)], index, size)
		})
	}
	return durations, fetches.Wait()
}

func fetchObject(ctx context.Context, transport *http.Transport, server *httptest.Server, index, size int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, getObjectURL(server, index, size), nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && !bytes.Equal(body, generateObject(index, size)) {
		return fmt.Errorf("object %d of %d bytes: got status %d and %d other bytes", index, size, response.StatusCode, len(body))
	}
	return err
}
