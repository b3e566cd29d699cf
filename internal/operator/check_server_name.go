package operator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"

	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// checkServerName is checkRoute with the server name that clients send to front.
func (c *checker) checkServerName(ctx context.Context, front directory.Front, clients route) (string, error) {
	host, _, _ := deployment.SplitURL(front.URL)
	config := &tls.Config{
		ServerName: directory.SelectServerName(host, front.ServerName),
		// VerifyConnection replaces the built-in verification, which would use ServerName.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			options := x509.VerifyOptions{DNSName: host, Roots: c.roots, Intermediates: x509.NewCertPool()}
			for _, intermediate := range state.PeerCertificates[1:] {
				options.Intermediates.AddCert(intermediate)
			}
			_, err := state.PeerCertificates[0].Verify(options)
			return err
		},
	}
	fronted := *c
	// tls.Dialer and http.Transport would fill in an empty ServerName.
	fronted.transport = &http.Transport{DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return tls.Client(conn, config), nil
	}}
	defer fronted.transport.CloseIdleConnections()
	return fronted.checkRoute(ctx, clients)
}
