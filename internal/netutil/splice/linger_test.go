//go:build linux || darwin

package splice

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestPreparedSocketsResetWithoutAnyLaterCall(t *testing.T) {
	for _, closer := range []string{"dialed", "accepted"} {
		listener, err := (&net.ListenConfig{Control: PrepareResetOnClose}).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		closing, err := (&net.Dialer{Control: PrepareResetOnClose}).Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		reading, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if closer == "accepted" {
			closing, reading = reading, closing
		}
		defer reading.Close()
		_ = closing.Close()
		if _, err := reading.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after the %s socket closed, its peer read %v, expected ECONNRESET", closer, err)
		}
	}
}
