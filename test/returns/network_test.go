package returns_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"math/big"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/test/rig/testnet"
)

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// serveWeb has a bridge take wss:// as the bridge command does, and returns the address.
func serveWeb(t testing.TB, b *bridge.Bridge) string {
	t.Helper()
	key, template := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))(t), &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(time.Hour)}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))(t)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}}}
	listener := testnet.Listen(t)
	t.Cleanup(cli.ServeHTTP(link.SecureWeb(b.WebListener(listener), config), b.WebHandler(), slog.New(slog.DiscardHandler)))
	return listener.Addr().String()
}
