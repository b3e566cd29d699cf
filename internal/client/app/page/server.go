// Package page serves the client's status page on loopback.
//
// The page can replace the link, which is the root of trust, so every API request
// needs a secret. The secret reaches the browser through a file that only the user can
// read, since other users can read process arguments. It travels in a header rather
// than a cookie, which the browser would also send to other ports of this host.
package page

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"path"
	"strings"
	"time"
)

const (
	// maxConnections of those that have not sent the secret allows ten browsers, at six each.
	maxConnections = 64
	// requestTimeout frees a connection that is idle or sends slowly.
	requestTimeout = 10 * time.Second
	// maxRequestSize is many times the largest link.
	maxRequestSize = 64 << 10

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)

//go:embed site
var site embed.FS

// Server is the status page of one process.
type Server struct {
	controller Controller
	listener   net.Listener
	anonymous  anonymousConnections
	// secret proves the browser to the Server, and instanceID the Server to a second process.
	secret, instanceID string
}

// Listen opens a random port, so that web sites cannot look for a known one.
func Listen(controller Controller) (*Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	return &Server{controller: controller, listener: listener, secret: rand.Text(), instanceID: rand.Text()}, nil
}

func (s *Server) getOrigin() string { return "http://" + s.listener.Addr().String() }

// GetURL returns the page's address with its secret.
func (s *Server) GetURL() string { return s.getOrigin() + "/#" + s.secret }

// Serve returns when ctx has ended, and with it every request.
func (s *Server) Serve(ctx context.Context) error {
	server := &http.Server{
		Handler: s.newHandler(), ReadHeaderTimeout: requestTimeout, IdleTimeout: requestTimeout, MaxHeaderBytes: maxRequestSize,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: s.anonymous.addConnection, ConnState: s.anonymous.handleState,
	}
	defer context.AfterFunc(ctx, func() { _ = s.listener.Close() })()
	if err := server.Serve(s.listener); !errors.Is(err, net.ErrClosed) {
		return err
	}
	// The response to the request that stops the program is still on its way.
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = server.Shutdown(shutdownContext)
	return nil
}

func (s *Server) newHandler() http.Handler {
	files, _ := fs.Sub(site, "site") // The name is valid.
	fileServer, api := http.FileServerFS(files), s.newAPI()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		switch origin := request.Header.Get("Origin"); {
		case "http://"+request.Host != s.getOrigin() || (origin != "" && origin != s.getOrigin()):
			http.Error(writer, "the Host or Origin header names another site", http.StatusForbidden)
		case !strings.HasPrefix(request.URL.Path, "/api/"):
			// Windows takes media types from its registry, where that of scripts is often wrong.
			if contentType := map[string]string{".js": "text/javascript", ".css": "text/css"}[path.Ext(request.URL.Path)]; contentType != "" {
				header.Set("Content-Type", contentType+"; charset=utf-8")
			}
			fileServer.ServeHTTP(writer, request)
		case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+s.secret)) != 1:
			http.Error(writer, "the Authorization header lacks the page's secret", http.StatusUnauthorized)
		default:
			s.anonymous.authenticateConnection(request.Context())
			request.Body = http.MaxBytesReader(writer, request.Body, getMaxBodySize(request))
			api.ServeHTTP(writer, request)
		}
	})
}
