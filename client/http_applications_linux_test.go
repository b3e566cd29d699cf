package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// httpRequest is what an httpApplication sends.
type httpRequest struct {
	// proxyAddress is empty for direct TCP.
	proxyAddress string
	// previousURL, if set, is fetched first, with the same pool of connections.
	previousURL, url string
	// body has uploadSize bytes. If it is nil, the body is shortBody, and the application may repeat the request.
	body                       *os.File
	isChunked, expectsContinue bool
}

const (
	shortBody = "item=1"
	// otherHostCookie must never reach the origin of an httpRequest.
	otherHostCookie = "secret"
)

// httpApplication returns the status that its user sees, or an error.
type httpApplication func(ctx context.Context, request httpRequest) (status int, err error)

func runHTTPProgram(ctx context.Context, request httpRequest, name string, arguments ...string) (int, error) {
	command := exec.CommandContext(ctx, name, arguments...)
	if command.Env = []string{}; request.body != nil {
		command.Stdin = request.body
	}
	output, err := command.CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("%w: %s", err, output)
	}
	return strconv.Atoi(strings.TrimSpace(string(output)))
}

func sendWithCurl(ctx context.Context, request httpRequest) (int, error) {
	common := []string{"--silent", "--show-error", "--output", os.DevNull, "--proxy", request.proxyAddress}
	var arguments []string
	if request.previousURL != "" {
		arguments = append(append(arguments, common...), request.previousURL, "--next")
	}
	arguments = append(append(arguments, common...), "--write-out", "%{http_code}", request.url)
	if request.body == nil {
		return runHTTPProgram(ctx, request, "curl", append(arguments, "--data", shortBody)...)
	}
	if !request.isChunked {
		arguments = append(arguments, "--header", "Transfer-Encoding:", "--header", fmt.Sprint("Content-Length: ", uploadSize))
	}
	if !request.expectsContinue {
		arguments = append(arguments, "--header", "Expect:")
	}
	return runHTTPProgram(ctx, request, "curl", append(arguments, "--upload-file", "-")...)
}

const nodeApplication = `
const http = require('http'), [proxy, previousURL, url, fields] = process.argv.slice(1), headers = JSON.parse(fields);
const agent = new http.Agent({keepAlive: true});
const fail = error => { console.log(error.code); process.exit(1); };
const start = (url, options) => http.request(proxy ? 'http://' + proxy : url, {agent, path: proxy ? url : '/upload', ...options}).on('error', fail);
start(previousURL).on('response', response => response.resume().on('end', () => setImmediate(() => {
  const request = start(url, {method: 'PUT', headers});
  let status, timer;
  const sendBody = () => { clearTimeout(timer); request.off('continue', sendBody); process.stdin.on('data', data => request.write(data)).on('end', () => request.end()); };
  if (headers.Expect) { timer = setTimeout(sendBody, 1000); request.on('continue', sendBody); } else sendBody();
  request.on('response', response => { status = response.statusCode; response.on('error', fail).resume(); });
  request.on('close', () => { clearTimeout(timer); process.stdin.destroy(); console.log(status); });
}))).end();
`

func sendWithNode(ctx context.Context, request httpRequest) (int, error) {
	fields := fmt.Sprintf(`"Content-Length": %d`, uploadSize)
	if request.isChunked {
		fields = `"Transfer-Encoding": "chunked"`
	}
	if request.expectsContinue {
		fields += `, "Expect": "100-continue"`
	}
	return runHTTPProgram(ctx, request, "node", "--eval", nodeApplication, request.proxyAddress, request.previousURL, request.url, "{"+fields+"}")
}

// closeNotifier is a request's body.
type closeNotifier struct {
	io.Reader
	notify func()
}

func (n closeNotifier) Close() error {
	n.notify()
	return nil
}

func sendWithGo(ctx context.Context, request httpRequest) (int, error) {
	transport := &http.Transport{ExpectContinueTimeout: time.Second}
	defer transport.CloseIdleConnections()
	if request.proxyAddress != "" {
		transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: request.proxyAddress})
	}
	uploading, endUpload := context.WithCancel(ctx)
	defer endUpload()
	sendRequest := func(outgoing *http.Request) (int, error) {
		response, err := transport.RoundTrip(outgoing)
		if err != nil {
			return 0, err
		}
		defer response.Body.Close()
		// The transport drops an upload when its response has been read.
		if outgoing.Method == http.MethodPut {
			<-uploading.Done()
		}
		_, err = io.Copy(io.Discard, response.Body)
		return response.StatusCode, err
	}
	if request.previousURL != "" {
		previous, _ := http.NewRequestWithContext(ctx, http.MethodGet, request.previousURL, nil)
		if _, err := sendRequest(previous); err != nil {
			return 0, err
		}
	}
	if request.body == nil {
		outgoing, _ := http.NewRequestWithContext(ctx, http.MethodPost, request.url, strings.NewReader(shortBody))
		outgoing.Header.Set("Idempotency-Key", "1")
		return sendRequest(outgoing)
	}
	outgoing, _ := http.NewRequestWithContext(ctx, http.MethodPut, request.url, closeNotifier{request.body, endUpload})
	if outgoing.ContentLength = uploadSize; request.isChunked {
		outgoing.ContentLength = -1
	}
	if request.expectsContinue {
		outgoing.Header.Set("Expect", "100-continue")
	}
	return sendRequest(outgoing)
}

// newBlockingApplication writes sentSize bytes of its body before it reads, as Python's http.client does. It then
// reuses a connection to a proxy for another host, unless the response forbids that, and even if the body is incomplete.
func newBlockingApplication(sentSize int64) httpApplication {
	return func(ctx context.Context, request httpRequest) (int, error) {
		origin, _ := url.Parse(request.url)
		address, target := origin.Host, origin.Path
		if request.proxyAddress != "" {
			address, target = request.proxyAddress, request.url
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return 0, err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		fields, output, end := fmt.Sprint("Content-Length: ", uploadSize), io.Writer(conn), ""
		if request.isChunked {
			fields, output, end = "Transfer-Encoding: chunked", httputil.NewChunkedWriter(conn), "0\r\n\r\n"
		}
		if request.expectsContinue {
			fields += "\r\nExpect: 100-continue"
		}
		_, err = fmt.Fprintf(conn, "PUT %s HTTP/1.1\r\nHost: %s\r\n%s\r\n\r\n", target, origin.Host, fields)
		if _, bodyErr := io.CopyN(output, request.body, sentSize); errors.Join(err, bodyErr) != nil {
			return 0, errors.Join(err, bodyErr)
		}
		if sentSize == uploadSize {
			_, err = io.WriteString(conn, end)
		} else {
			// The next piece follows the origin's early bytes, so a slow dial does not count toward the deadline.
			_, _ = request.body.Read(make([]byte, 1))
			err = conn.SetReadDeadline(time.Now().Add(time.Second))
		}
		response := &http.Response{}
		for reader := bufio.NewReader(conn); err == nil && response.StatusCode < http.StatusOK; {
			if response, err = http.ReadResponse(reader, nil); err == nil {
				_, err = io.Copy(io.Discard, response.Body)
				_ = response.Body.Close()
			}
		}
		if err != nil {
			return 0, err
		}
		if request.proxyAddress != "" && !response.Close {
			_, _ = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nCookie: %s\r\n\r\n", request.previousURL, otherHostCookie)
		}
		return response.StatusCode, nil
	}
}
