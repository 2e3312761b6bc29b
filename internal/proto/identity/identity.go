// Package identity holds the Ed25519 keys that name networks, grant issuers, bridges and peers.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	fast "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Key is a public key. Its text form is unpadded base64url, as in a JWK's "x".
type Key [ed25519.PublicKeySize]byte

// Generate returns a new private key.
func Generate() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// Of returns a private key's public half.
func Of(private ed25519.PrivateKey) Key { return Key(private[ed25519.SeedSize:]) }

// FromBytes reads a key from a frame.
func FromBytes(raw []byte) (Key, bool) {
	if len(raw) != len(Key{}) {
		return Key{}, false
	}
	return Key(raw), true
}

// Parse reads a key that a person gives, ignoring space around it. It refuses a weak one.
func Parse(text string) (Key, error) {
	key, err := decode(text)
	if err == nil && key.Weak() {
		return Key{}, fmt.Errorf("%s is not a safe public key: anyone could sign for it", key)
	}
	return key, err
}

func decode(text string) (Key, error) {
	raw, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(text))
	key, ok := FromBytes(raw)
	if err != nil || !ok {
		return Key{}, fmt.Errorf("%.60q is not a public key: want 43 characters of base64url", text)
	}
	return key, nil
}

func (k Key) String() string { return base64.RawURLEncoding.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = decode(string(text))
	return err
}

// Public returns the key as the standard library takes it.
func (k Key) Public() ed25519.PublicKey { return k[:] }

// Verify reports whether the key signed message, which a weak key never has. The standard library
// takes half as long again, and lets weak keys pass.
func (k Key) Verify(message, signature []byte) bool { return fast.Verify(k[:], message, signature) }

// Signer is the short name of a bridge in seals and tickets. A map keeps it unique.
func (k Key) Signer() uint32 { return binary.BigEndian.Uint32(k[:]) }

// Spread is where a peer begins in a list, so that a crowd spreads over it. It leaves room to add to it in a 32-bit int.
func (k Key) Spread() int { return int(k.Signer() >> 2) }

// Hop is the short name of a peer in a mesh path.
func (k Key) Hop() uint64 { return binary.BigEndian.Uint64(k[:]) }
