package link

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"math/big"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

func byLibrary(key ed25519.PrivateKey) ([]byte, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	return x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
}

func TestACertificateIsTheOneThatTheLibraryWouldMake(t *testing.T) {
	key := identity.Generate()
	if want, err := byLibrary(key); err != nil || !bytes.Equal(selfSigned(key), want) {
		t.Errorf("got %x, want %x: %v", selfSigned(key), want, err)
	}
}

func BenchmarkACertificate(b *testing.B) {
	key := identity.Generate()
	b.Run("own", func(b *testing.B) {
		for b.Loop() {
			selfSigned(key)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_, _ = byLibrary(key)
		}
	})
}
