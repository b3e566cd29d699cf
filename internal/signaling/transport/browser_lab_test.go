//go:build lab

package transport_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/lab/browser"
	"pathfrost.org/pathfrost/internal/lab/fingerprint"
	"pathfrost.org/pathfrost/internal/lab/network"
	"pathfrost.org/pathfrost/internal/signaling/transport"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// describeHello reads a ClientHello and lists everything in it that is not random.
func describeHello(t *testing.T, conn net.Conn) string {
	const keyShare, encryptedHello = 51, 0xfe0d
	record := make([]byte, 5)
	_, err := io.ReadFull(conn, record)
	require.NoError(t, err)
	record = append(record, make([]byte, binary.BigEndian.Uint16(record[3:]))...)
	_, err = io.ReadFull(conn, record[5:])
	require.NoError(t, err)
	hello, _ := fingerprint.ParseFragments(record)[0].ParseHello()
	maskGREASE := func(value uint16) uint16 {
		if value&0x0f0f == 0x0a0a {
			return 0x0a0a
		}
		return value
	}
	hello.CipherSuites[0] = maskGREASE(hello.CipherSuites[0])
	lines := []string{fmt.Sprintf("record %x, session ID %d, suites %x", record[:3], len(hello.SessionID), hello.CipherSuites)}
	// Chromium shuffles all but the first and the last.
	slices.SortFunc(hello.Extensions[1:len(hello.Extensions)-1], func(a, b fingerprint.Extension) int { return cmp.Compare(a.Type, b.Type) })
	for _, extension := range hello.Extensions {
		data := extension.Data
		// These lists of groups, signature algorithms, versions and key shares start with GREASE.
		if offset := map[uint16]int{10: 2, 13: 2, 43: 1, keyShare: 2}[extension.Type]; offset > 0 {
			binary.BigEndian.PutUint16(data[offset:], maskGREASE(binary.BigEndian.Uint16(data[offset:])))
		}
		switch extension.Type {
		case keyShare:
			data = data[:11]
		case encryptedHello: // Its size is one of four that are 32 bytes apart.
			data = append(data[:5:5], byte(len(data)%32))
		}
		lines = append(lines, fmt.Sprintf("%04x=%x", maskGREASE(extension.Type), data))
	}
	return strings.Join(lines, "\n")
}

func TestHelloEqualsThatOfTheInstalledChromium(t *testing.T) {
	// Chromium resolves every name under localhost by itself.
	const serverName = "front.localhost"
	labNetwork := network.New(1)
	defer labNetwork.Close()
	host, err := labNetwork.AddHost(network.HostConfig{Name: "browser"})
	require.NoError(t, err)
	listener, err := host.Listen("tcp", "127.0.0.1:443")
	require.NoError(t, err)
	defer listener.Close()
	chromium, err := browser.Launch(t.Context(), browser.Options{Name: browser.Chromium, ProfileDirectory: t.TempDir(), Namespace: host.Namespace})
	require.NoError(t, err)
	defer chromium.Close()
	go func() { _, _ = chromium.OpenTab(t.Context(), "https://"+serverName) }()
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	expected := describeHello(t, conn)

	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	bootstrap := &directory.Directory{
		Fronts: []directory.Front{{URL: "https://" + serverName}}, Hosts: []directory.Host{{Name: serverName, Addresses: []netip.Addr{netip.IPv6Loopback()}}},
	}
	fronts := transport.NewClient(directory.NewStore(&directory.Link{Bootstrap: bootstrap}, nil, nil), transport.Options{
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			if address != "[::1]:443" {
				return nil, net.ErrClosed
			}
			return clientEnd, nil
		},
	})
	defer fronts.Close()
	go func() { _ = fronts.Preconnect(t.Context(), time.Time{}) }()
	if actual := describeHello(t, serverEnd); actual != expected {
		t.Errorf("update newHelloSpec: the hello is\n%s\nand Chromium's is\n%s", actual, expected)
	}
}
