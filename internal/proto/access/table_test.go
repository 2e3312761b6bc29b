package access

import (
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/shardline/shardline/internal/proto/identity"
)

func TestATableAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	draw := func(size int) []byte {
		bytes := make([]byte, size)
		_, _ = random.Read(bytes)
		return bytes
	}
	for size := range 500 {
		key, statement := ed25519.NewKeyFromSeed(draw(ed25519.SeedSize)), draw(size)
		table, signature := newTable(identity.Of(key)), ed25519.Sign(key, statement)
		if !table.verify(statement, signature) {
			t.Fatalf("a true signature on %d bytes does not pass", size)
		}
		if table.verify(append(statement, 0), signature) || table.verify(statement, signature[:63]) || table.verify(statement, withOrderAdded(signature)) {
			t.Fatalf("a signature on %d bytes passes for others, cut short, or in its second spelling", size)
		}
		if signature[size%64] ^= 1 << (size / 64); table.verify(statement, signature) {
			t.Fatalf("it passes with a bit of byte %d altered", size%64)
		}
	}
}

func withOrderAdded(signature []byte) []byte {
	sum, order, carry := append([]byte(nil), signature...), make([]byte, 32), 0
	_ = scalar.BASEPOINT_ORDER.ToBytes(order)
	for i, digit := range order {
		carry += int(sum[32+i]) + int(digit)
		sum[32+i], carry = byte(carry), carry>>8
	}
	return sum
}

func BenchmarkCheck(b *testing.B) {
	private, statement := identity.Generate(), make([]byte, 80)
	key, signature := identity.Of(private), ed25519.Sign(private, statement)
	table, expanded := newTable(key), cache.NewVerifier(cache.NewLRUCache(1))
	for name, check := range map[string]func() bool{
		"library":        func() bool { return key.Verify(statement, signature) },
		"expanded key":   func() bool { return expanded.Verify(key[:], statement, signature) },
		"table":          func() bool { return table.verify(statement, signature) },
		"making a table": func() bool { return newTable(key) != nil },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if !check() {
					b.Fatal("it does not pass")
				}
			}
		})
	}
}
