package httpserver

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"golang.org/x/net/http2"

	"pathfrost.org/pathfrost/test/testutil/require"
)

// fetchSettings returns the first SETTINGS frame that server sends.
func fetchSettings(t *testing.T, server *http.Server) map[http2.SettingID]uint32 {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	return fetchSettingsAt(t, listener.Addr())
}

func fetchSettingsAt(t *testing.T, address net.Addr) map[http2.SettingID]uint32 {
	conn, err := net.Dial("tcp", address.String())
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	frame, err := http2.NewFramer(conn, conn).ReadFrame()
	require.NoError(t, err)
	settings := map[http2.SettingID]uint32{}
	require.NoError(t, frame.(*http2.SettingsFrame).ForeachSetting(func(setting http2.Setting) error {
		settings[setting.ID] = setting.Val
		return nil
	}))
	return settings
}

// Go's default frame size would let each connection hold 1 MiB.
func TestHTTP2FrameSizeIsBounded(t *testing.T) {
	settings := fetchSettings(t, New(http.NotFoundHandler(), slog.New(slog.DiscardHandler)))
	if size := settings[http2.SettingMaxFrameSize]; size != maxFrameSize {
		t.Errorf("the frame size is %d, expected %d", size, maxFrameSize)
	}
}
