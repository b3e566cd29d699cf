package client_test

import (
	"io"
	"testing"

	"pathfrost.org/pathfrost/client"
	"pathfrost.org/pathfrost/test/testutil/clienttest"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// The first level needs about 100 kB/s.
func TestConnMeasuresItsReaderUnlessALevelIsSet(t *testing.T) {
	t.Parallel()
	cluster := clienttest.Start(t, 1)
	cluster.StartRelays(1)
	c := startClient(t, cluster, client.Config{})
	for _, method := range []string{"Read", "WriteTo", "SetReaderLevel"} {
		conn, maxLevel := c.dialEcho().(*client.Conn), 0
		conn.RedirectReaderLevel(func(level int) { maxLevel = max(maxLevel, level) })
		go func() {
			_, _ = conn.Write(make([]byte, 1<<20))
			_ = conn.CloseWrite()
		}()
		var source io.Reader = conn
		switch method {
		case "Read":
			source = struct{ io.Reader }{conn}
		case "SetReaderLevel":
			conn.SetReaderLevel(0)
		}
		_, err := io.Copy(io.Discard, source)
		require.NoError(t, err)
		if (maxLevel > 0) == (method == "SetReaderLevel") {
			t.Errorf("%s: the highest measured level is %d, expected 0 only after SetReaderLevel", method, maxLevel)
		}
	}
}
