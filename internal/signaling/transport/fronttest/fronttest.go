// Package fronttest has the parts of a front on in-memory connections, for tests on synctest's clock.
package fronttest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync"
	"testing"
	"time"
)

// NewCertificate returns a self-signed certificate for *.front.example and addresses that is
// valid for 90 days from notBefore.
func NewCertificate(t *testing.T, notBefore time.Time, addresses ...net.IP) tls.Certificate {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"*.front.example"}, IPAddresses: addresses, NotBefore: notBefore, NotAfter: notBefore.AddDate(0, 0, 90)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// ForwardBytes buffers like a socket, so that no write blocks while it holds a mutex.
func ForwardBytes(destination, source net.Conn, delay time.Duration, isAlive func() bool) {
	type timedChunk struct {
		data        []byte
		arrivalTime time.Time
	}
	chunks := make(chan timedChunk, 1024)
	var writer sync.WaitGroup
	writer.Go(func() {
		for chunk := range chunks {
			time.Sleep(time.Until(chunk.arrivalTime))
			_, _ = destination.Write(chunk.data)
		}
	})
	for {
		chunk := make([]byte, 4096)
		size, err := source.Read(chunk)
		if err != nil {
			break
		}
		if isAlive() {
			chunks <- timedChunk{chunk[:size], time.Now().Add(delay)}
		}
	}
	close(chunks)
	writer.Wait()
	if isAlive() {
		_ = destination.Close()
	}
}
