package proxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

const testHello = "\x16\x03\x01\x00\x05hello"

func TestOnlyAWholeTLSRecordIsSentWithTheDial(t *testing.T) {
	origin, hellos := startOrigin(t, echoBytes), make(chan string, 1)
	tunnel := Tunnel{DialWithHello: func(_ context.Context, _ string, hello []byte) (Stream, error) {
		hellos <- string(hello)
		socket, err := net.DialTCP("tcp", nil, origin.(*net.TCPAddr))
		if err == nil {
			_, err = socket.Write(hello)
		}
		return socketStream{socket}, err
	}}
	stream, err := tunnel.DialWithPayload(t.Context(), "host.test:993", []byte(testHello+"rest"))
	require.NoError(t, err)
	require.NoError(t, stream.CloseWrite())
	if received, err := io.ReadAll(stream); <-hellos != testHello || string(received) != testHello+"rest" || errors.Join(err, stream.Close()) != nil {
		t.Errorf("DialWithPayload delivered %q, expected the hello with the dial and then the rest", received)
	}
	address := startProxyWithTunnel(t, tunnel)
	for request, reply := range map[string]string{socksNameRequest: getSOCKSReply(replySucceeded), connectRequest: connectReply} {
		for input, expectedHello := range map[string]string{
			testHello + "early data": testHello, "POST / HTTP/1.1\r\n": "", testHello[:7]: "", "": "",
			"\x16\x03\x01\x10\x00" + strings.Repeat("x", MaxHelloSize): "",
		} {
			received, err := exchangeBytes(t, address, request+input)
			if hello := <-hellos; err != nil || received != reply+input || hello != expectedHello {
				t.Errorf("input %.20q: the hello is %q, and the application got %.60q and %v, expected %q and its input once", input, hello, received, err, expectedHello)
			}
		}
	}
}

func TestFailedDialResetsOnlyAConnectionThatWasConfirmed(t *testing.T) {
	refusal, isConfirmed := &session.OpenError{Code: session.CodeRefused}, make(chan struct{})
	address := startProxyWithTunnel(t, Tunnel{
		Dial: func(context.Context, string) (Stream, error) { return nil, refusal },
		DialWithHello: func(ctx context.Context, _ string, _ []byte) (Stream, error) {
			select {
			case <-isConfirmed:
			case <-ctx.Done():
			}
			return nil, refusal
		},
	})
	if received, _ := exchangeBytes(t, address, strings.ReplaceAll(connectRequest, "443", "4443")); !strings.HasPrefix(received, "HTTP/1.1 502") {
		t.Errorf("another port got %q, expected status 502", received)
	}
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	_, _ = io.WriteString(conn, connectRequest)
	_, err = io.ReadFull(conn, make([]byte, len(connectReply)))
	require.NoError(t, err)
	close(isConfirmed)
	if received, err := io.ReadAll(conn); len(received) > 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("after the confirmation came %q and %v, expected only a reset", received, err)
	}
}

// A dial that moves to another session repeats its hello.
func TestPlainHTTPRequestNeverGoesWithItsDial(t *testing.T) {
	origin, inputs := startRecordingOrigin(t, emptyResponse)
	address := startProxyWithTunnel(t, Tunnel{
		Dial: func(context.Context, string) (Stream, error) {
			socket, err := net.DialTCP("tcp", nil, origin.(*net.TCPAddr))
			return socketStream{socket}, err
		},
		DialWithHello: func(_ context.Context, _ string, hello []byte) (Stream, error) {
			return nil, fmt.Errorf("the dial carried %q", hello)
		},
	})
	if received, err := exchangeBytes(t, address, "GET http://h:443/ HTTP/1.1\r\n\r\n"); err != nil || received != emptyResponse {
		t.Fatalf("received %q, error %v, expected the origin's response", received, err)
	}
	if input := <-inputs; strings.Count(input, "GET") != 1 {
		t.Errorf("the origin received %q, expected one request", input)
	}
}
