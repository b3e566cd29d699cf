package proxy

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// writeRequest forwards a plain HTTP request without its connection-specific fields.
func writeRequest(output io.Writer, head *http.Request, current *exchange) error {
	header := head.Header
	upgrade, options := header.Get("Upgrade"), header["Connection"]
	for name := range header {
		isListed := name != "Content-Length" && httpguts.HeaderValuesContainsToken(options, name)
		if isListed || isConnectionHeader(name) || name == "Proxy-Authorization" {
			delete(header, name)
		}
	}
	if current.isUpgrade {
		header.Set("Connection", "Upgrade")
		header.Set("Upgrade", upgrade)
	} else if current.isLast {
		header.Set("Connection", "close")
	}
	isChunked := len(head.TransferEncoding) > 0
	if isChunked {
		header.Set("Transfer-Encoding", "chunked")
	}
	var prefix bytes.Buffer
	fmt.Fprintf(&prefix, "%s %s %s\r\nHost: %s\r\n", head.Method, getOriginForm(head), head.Proto, head.URL.Host)
	if err := writeHeaderBlock(output, &prefix, header); err != nil {
		return err
	}
	return writeRequestBody(output, head, isChunked)
}

// getOriginForm returns the path and query of an absolute URL as they were written
// (RFC 9110, section 7.7). URL.RequestURI may encode them differently.
func getOriginForm(head *http.Request) string {
	_, rest, _ := strings.Cut(head.RequestURI, "://")
	if index := strings.IndexAny(rest, "/?"); index >= 0 {
		return "/" + strings.TrimPrefix(rest[index:], "/")
	}
	if head.Method == http.MethodOptions {
		return "*" // RFC 9112, section 3.2.4
	}
	return "/"
}

func writeRequestBody(output io.Writer, head *http.Request, isChunked bool) error {
	if !isChunked {
		_, err := io.Copy(output, head.Body)
		return err
	}
	if _, err := io.Copy(httputil.NewChunkedWriter(output), head.Body); err != nil {
		return err
	}
	return writeHeaderBlock(output, bytes.NewBufferString("0\r\n"), head.Trailer)
}

// writeHeaderBlock writes prefix, header and an empty line in one call.
func writeHeaderBlock(output io.Writer, prefix *bytes.Buffer, header http.Header) error {
	_ = header.Write(prefix)
	prefix.WriteString("\r\n")
	_, err := prefix.WriteTo(output)
	return err
}

// isConnectionHeader reports whether a header says that a connection is reused.
func isConnectionHeader(name string) bool {
	return strings.EqualFold(name, "Connection") || strings.EqualFold(name, "Proxy-Connection") || strings.EqualFold(name, "Keep-Alive")
}
