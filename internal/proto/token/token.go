// Package token lets a device that returns spare a shard's bridges the checks of its signatures. It does no IO.
//
// A token only says that certain signatures hold. It grants nothing, so whatever else decides who may do what is
// checked as without one. Its maker gives the device a secret for each bridge. That is a keyed hash of the claims
// and the device's key, under a key that only the maker and that bridge have. So bridges store nothing and
// exchange nothing, and one that is retired keeps no key that another still accepts.
package token

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Show returns what a device gives a bridge, or nil if the token has no secret for that one.
// The statement is what the device signs for a WebSocket, and nil over TLS.
func (w Wallet) Show(bridge identity.Key, statement []byte) *wire.ShownToken {
	secret, held := w.secrets[bridge.Signer()]
	if !held {
		return nil
	}
	return &wire.ShownToken{Claims: w.claims, Mac: keyedHash(secret, statement)}
}

// Wallet is a token that its device has decrypted. The zero value shows nothing.
type Wallet struct {
	claims  *wire.TokenClaims
	secrets map[uint32][]byte
}

// Open decrypts a token from a maker. One that is damaged, or another device's, is only found out by the bridges.
func Open(token *wire.Token, device ed25519.PrivateKey, maker identity.Key) Wallet {
	w := Wallet{claims: token.GetClaims(), secrets: map[uint32][]byte{}}
	shared := agree(device, maker)
	for _, one := range token.GetSecrets() {
		if shared != nil && len(one.GetEncrypted()) == sha256.Size {
			w.secrets[one.Bridge] = mask(one.Encrypted, shared, one.Bridge, w.claims)
		}
	}
	return w
}

// agree returns a secret that only the holders of two keys can work out, or nil if the other's is not sound.
func agree(own ed25519.PrivateKey, other identity.Key) []byte {
	public, sound := x25519.EdPublicKeyToX25519(other[:])
	if !sound {
		return nil
	}
	shared, _ := x25519.X25519(x25519.EdPrivateKeyToX25519([]byte(own)), public) // With an error it is nil.
	return shared
}

// mask encrypts or decrypts a secret. No pad serves twice, since a secret is a function of all that its pad is.
func mask(secret, shared []byte, bridge uint32, claims *wire.TokenClaims) []byte {
	pad := keyedHash(shared, []byte("shardline token pad\x00"), binary.BigEndian.AppendUint32(nil, bridge), encode(claims))
	subtle.XORBytes(pad, pad, secret)
	return pad
}

// encode is unambiguous for claims whose digests have their right size.
func encode(claims *wire.TokenClaims) []byte {
	fixed := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, claims.GetMaker()), uint64(claims.GetExpiresMs()))
	return append(fixed, slices.Concat(claims.GetChecked()...)...)
}

func keyedHash(key []byte, parts ...[]byte) []byte {
	hash := hmac.New(sha256.New, key)
	for _, part := range parts {
		hash.Write(part)
	}
	return hash.Sum(nil)
}
