//go:build linux

package floors

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"
)

// A verifier that skipped some of the work would set too low a floor.
func TestTheTableVerifierChecksEveryBit(t *testing.T) {
	verify := tableVerifier()
	for bit := range 8 * ed25519.SignatureSize {
		message := []byte(rand.Text())
		signature := ed25519.Sign(signer, message)
		flipped := slices.Clone(signature)
		flipped[bit/8] ^= 1 << (bit % 8)
		if !verify(message, signature) || verify(message, flipped) || verify(message[1:], signature) {
			t.Fatalf("it is wrong about bit %d", bit)
		}
	}
}
