package carriertest

import (
	"bytes"
	"testing"

	"pathfrost.org/pathfrost/internal/transport/carrier"
)

// ExpectDatagrams fails the test unless the next reads of conn return exactly expected.
func ExpectDatagrams(t testing.TB, conn carrier.Conn, expected ...[]byte) {
	t.Helper()
	for len(expected) > 0 {
		datagrams, err := conn.ReadDatagrams()
		if err != nil || len(datagrams) > len(expected) {
			t.Fatalf("read %d datagrams with error %v, expected at most %d", len(datagrams), err, len(expected))
		}
		for index, actual := range datagrams {
			if !bytes.Equal(actual, expected[index]) {
				t.Fatalf("a datagram of %d bytes differs from the expected one of %d", len(actual), len(expected[index]))
			}
		}
		expected = expected[len(datagrams):]
	}
}
