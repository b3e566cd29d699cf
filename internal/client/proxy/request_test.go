package proxy

import (
	"bufio"
	"strings"
	"testing"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// The heads are those of curl 7.88, wget 1.21, Node.js 20 with http-proxy-agent, and Go's client.
func TestOnlyLibcurlAndGoCountAsStoppingAtARedirect(t *testing.T) {
	const (
		host, agent, accept, length = "Host: h\r\n", "User-Agent: tool/1\r\n", "Accept: */*\r\n", "Content-Length: 9\r\n"
		proxyConnection, connection = "Proxy-Connection: Keep-Alive\r\n", "Connection: keep-alive\r\n"
		expect, gzip                = "Expect: 100-continue\r\n", "Accept-Encoding: gzip\r\n"
	)
	for name, test := range map[string]struct {
		fields   string
		expected bool
	}{
		"libcurl with a name":                {host + agent + accept + proxyConnection + connection + length, true},
		"libcurl with a User-Agent field":    {host + accept + proxyConnection + agent + connection + length, true},
		"libcurl without Accept":             {host + agent + proxyConnection + connection + length, true},
		"libcurl with both fields replaced":  {host + proxyConnection + agent + accept + connection + length + expect, true},
		"Go with a name":                     {host + agent + length + gzip, true},
		"wget":                               {host + agent + accept + connection + proxyConnection + length, false},
		"Node.js with options":               {agent + accept + length + host + proxyConnection + connection, false},
		"Node.js with Host in its options":   {host + agent + length + gzip + proxyConnection + connection, false},
		"Node.js with setHeader":             {host + proxyConnection + agent + expect + length + connection, false},
		"Node.js with a computed length":     {host + proxyConnection + agent + accept + connection + length, false},
		"Node.js with options and no length": {agent + accept + host + proxyConnection + connection + length, false},
		"Node.js with Host and Accept":       {host + accept + proxyConnection + length + connection, false},
		"Node.js with Host and User-Agent":   {host + agent + proxyConnection + length + connection, false},
		"Node.js without keepAlive":          {host + agent + length + gzip + "Proxy-Connection: close\r\nConnection: close\r\n", false},
		"Python's http.client":               {host + "Accept-Encoding: identity\r\n" + length + agent, false},
	} {
		head, err := readRequestHead(bufio.NewReader(strings.NewReader("PUT http://h/ HTTP/1.1\r\n" + test.fields + "\r\n")))
		require.NoError(t, err)
		if actual := newExchange(head).stopsAtRedirect; actual != test.expected {
			t.Errorf("%s: stopsAtRedirect is %v, expected %v", name, actual, test.expected)
		}
	}
}
