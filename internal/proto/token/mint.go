package token

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// Lifetime covers a night, and bounds what a secret is worth to someone who has read it in a device's memory.
	Lifetime = 24 * time.Hour
	// mostChecked bounds a token's size. A device's older grants are checked in full.
	mostChecked = 8
	// mostFellows is more than the bridges with which one shares shards.
	mostFellows = 1024
)

// Mint makes and checks one bridge's tokens. It is safe for concurrent use.
type Mint struct {
	network identity.Key
	key     ed25519.PrivateKey
	// shared has the key that it shares with each bridge, itself included.
	shared *lru.Cache[identity.Key, []byte]
}

// NewMint returns the mint of the bridge with a key.
func NewMint(network identity.Key, key ed25519.PrivateKey) *Mint {
	// It fails only for a size under 1.
	shared, _ := lru.New[identity.Key, []byte](mostFellows)
	return &Mint{network, key, shared}
}

// secret returns what a device must know to show some claims to a bridge. This mint is that one's, or the maker's.
func (m *Mint) secret(maker, bridge, device identity.Key, claims *wire.TokenClaims) []byte {
	other := maker
	if other == identity.Of(m.key) {
		other = bridge
	}
	shared, known := m.shared.Get(other)
	if !known {
		shared = agree(m.key, other)
		m.shared.Add(other, shared)
	}
	if shared == nil {
		return nil
	}
	return keyedHash(shared, []byte("shardline token\x00"), m.network[:], maker[:], bridge[:], device[:], encode(claims))
}

// Accept returns nil unless a device shows a current token from a server of the map, and knows its secret.
func (m *Mint) Accept(shown *wire.ShownToken, device identity.Key, statement []byte, trusted *netmap.Map, nowMs int64) *Accepted {
	claims := shown.GetClaims()
	maker, listed := trusted.ServerKey(claims.GetMaker())
	// A gateway's token is good only at those that share its key.
	listed = listed && (maker == identity.Of(m.key) || trusted.WithKey(maker) != nil)
	misshapen := func(digest []byte) bool { return len(digest) != sha256.Size }
	switch {
	case claims == nil || !listed || len(claims.Checked) > mostChecked || slices.ContainsFunc(claims.Checked, misshapen):
		return nil
	case claims.ExpiresMs <= nowMs || claims.ExpiresMs > nowMs+2*Lifetime.Milliseconds():
		// The second is of a clock that was far ahead.
		return nil
	}
	secret := m.secret(maker, identity.Of(m.key), device, claims)
	if secret == nil || !hmac.Equal(shown.Mac, keyedHash(secret, statement)) {
		return nil
	}
	return &Accepted{proto.CloneOf(claims)}
}

// Die makes one device's tokens.
type Die struct {
	mint   *Mint
	device identity.Key
	shared []byte
}

// For takes about as long as the check of a signature. It returns nil if the device's key is not sound.
func (m *Mint) For(device identity.Key) *Die {
	if shared := agree(m.key, device); shared != nil {
		return &Die{m, device, shared}
	}
	return nil
}

// Make returns a token that some bridges will accept, and what they will take it for. If it has no room for all the digests, it keeps the last.
func (d *Die) Make(digests []Digest, bridges []*netmap.Bridge, nowMs int64) (*wire.Token, *Accepted) {
	maker := identity.Of(d.mint.key)
	token := &wire.Token{Claims: &wire.TokenClaims{Maker: maker.Signer(), ExpiresMs: nowMs + Lifetime.Milliseconds(), Checked: Newest(digests)}}
	for _, bridge := range bridges {
		if secret, signer := d.mint.secret(maker, bridge.Key, d.device, token.Claims), bridge.Key.Signer(); secret != nil {
			token.Secrets = append(token.Secrets, &wire.TokenSecret{Bridge: signer, Encrypted: mask(secret, d.shared, signer, token.Claims)})
		}
	}
	return token, &Accepted{token.Claims}
}
