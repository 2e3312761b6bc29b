package token

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const madeMs = 1_800_000_000_000

func keyFrom(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// scene is a device with a token that the first of three bridges has made.
type scene struct {
	netmap *netmap.Map
	mints  []*Mint
	device ed25519.PrivateKey
	grant  Digest
	token  *wire.Token
}

func newScene() *scene {
	s := &scene{netmap: &netmap.Map{Network: identity.Of(keyFrom(9))}, device: keyFrom(7), grant: OfGrant(identity.Of(keyFrom(8)), "a grant")}
	var seats []*netmap.Bridge
	for i := range byte(3) {
		bridge := netmap.Bridge{Name: fmt.Sprint(i), Key: identity.Of(keyFrom(i))}
		s.netmap.Bridges, seats, s.mints = append(s.netmap.Bridges, bridge), append(seats, &bridge), append(s.mints, NewMint(s.netmap.Network, keyFrom(i)))
	}
	s.token, _ = s.mints[0].For(identity.Of(s.device)).Make([]Digest{s.grant}, seats, madeMs)
	return s
}

func (s *scene) bridge(i int) identity.Key { return identity.Of(keyFrom(byte(i))) }

func (s *scene) show(to int, statement string) *wire.ShownToken {
	return proto.CloneOf(Open(s.token, s.device, s.bridge(0)).Show(s.bridge(to), []byte(statement)))
}

func (s *scene) accept(at int, shown *wire.ShownToken, statement string) *Accepted {
	return s.mints[at].Accept(shown, identity.Of(s.device), []byte(statement), s.netmap, madeMs+1)
}

func TestEachOfAShardsBridgesAcceptsATokenForWhatWasChecked(t *testing.T) {
	s := newScene()
	for at := range 3 {
		accepted := s.accept(at, s.show(at, "nonce"), "nonce")
		if !accepted.Vouches(s.grant) || accepted.Vouches(OfGrant(identity.Of(keyFrom(8)), "another")) || accepted.Vouches(OfGrant(identity.Key{1}, "a grant")) {
			t.Errorf("bridge %d takes it for %v", at, accepted)
		}
	}
}

func TestATokenIsRefused(t *testing.T) {
	thief := keyFrom(6)
	altered := func(change func(*wire.TokenClaims)) func(*scene) *Accepted {
		return func(s *scene) *Accepted {
			shown := s.show(1, "nonce")
			change(shown.Claims)
			return s.accept(1, shown, "nonce")
		}
	}
	at := func(nowMs int64) func(*scene) *Accepted {
		return func(s *scene) *Accepted {
			return s.mints[1].Accept(s.show(1, ""), identity.Of(s.device), nil, s.netmap, nowMs)
		}
	}
	for name, try := range map[string]func(*scene) *Accepted{
		"in a replay":                 func(s *scene) *Accepted { return s.accept(1, s.show(1, "nonce"), "next nonce") },
		"from TLS, on a WebSocket":    func(s *scene) *Accepted { return s.accept(1, s.show(1, ""), "nonce") },
		"at another bridge than said": func(s *scene) *Accepted { return s.accept(2, s.show(1, "nonce"), "nonce") },
		"for another device": func(s *scene) *Accepted {
			return s.mints[1].Accept(s.show(1, ""), identity.Of(thief), nil, s.netmap, madeMs)
		},
		"from a thief who decrypts it with its own key": func(s *scene) *Accepted {
			return s.accept(1, Open(s.token, thief, s.bridge(0)).Show(s.bridge(1), []byte("nonce")), "nonce")
		},
		"from a thief who uses it as it came": func(s *scene) *Accepted {
			return s.accept(1, &wire.ShownToken{Claims: s.token.Claims, Mac: keyedHash(s.token.Secrets[1].Encrypted, []byte("nonce"))}, "nonce")
		},
		"from a third bridge that poses as the maker": func(s *scene) *Accepted {
			secret := s.mints[2].secret(s.bridge(0), s.bridge(1), identity.Of(s.device), s.token.Claims)
			return s.accept(1, &wire.ShownToken{Claims: s.token.Claims, Mac: keyedHash(secret, []byte("nonce"))}, "nonce")
		},
		"once its maker is retired": func(s *scene) *Accepted {
			s.netmap.Bridges = s.netmap.Bridges[1:]
			return s.accept(1, s.show(1, "nonce"), "nonce")
		},
		"in another network": func(s *scene) *Accepted {
			s.mints[1] = NewMint(identity.Key{1}, keyFrom(1))
			return s.accept(1, s.show(1, "nonce"), "nonce")
		},
		"at its expiry":               at(madeMs + Lifetime.Milliseconds()),
		"from a clock that was ahead": at(madeMs - 2*Lifetime.Milliseconds()),
		"with a later expiry":         altered(func(c *wire.TokenClaims) { c.ExpiresMs++ }),
		"with another maker":          altered(func(c *wire.TokenClaims) { c.Maker = identity.Of(keyFrom(2)).Signer() }),
		"with one more grant":         altered(func(c *wire.TokenClaims) { c.Checked = append(c.Checked, OfGrant(identity.Key{}, "forged")) }),
		"with its digests cut anew":   altered(func(c *wire.TokenClaims) { c.Checked = slices.Collect(slices.Chunk(c.Checked[0], 16)) }),
		"when there is none":          func(s *scene) *Accepted { return s.accept(1, nil, "nonce") },
	} {
		if try(newScene()) != nil {
			t.Errorf("it is accepted %s", name)
		}
	}
}

func TestAKeyOfSmallOrderGetsNoToken(t *testing.T) {
	if newScene().mints[0].For(identity.Key{}) != nil {
		t.Error("anyone could decrypt its token")
	}
}

func TestATokenServesUntilItLacksSomethingOrIsHalfSpent(t *testing.T) {
	s := newScene()
	accepted, half := s.accept(0, s.show(0, ""), ""), madeMs+Lifetime.Milliseconds()/2
	if !accepted.Serves([]Digest{s.grant}, half-1) || accepted.Serves([]Digest{s.grant}, half) || accepted.Serves([]Digest{s.grant, OfPass(0, nil)}, madeMs) {
		t.Error("it is renewed at the wrong time")
	}
}

// The TypeScript client's test has the same numbers.
func TestATokensBytesStayTheSame(t *testing.T) {
	s := newScene()
	encoded, _ := s.token.MarshalVT()
	if got := hex.EncodeToString(s.show(1, "nonce").Mac); got != "7f841f5b244994efe5680eff9bce1bd7738e1f468e853e6fe95dd14234f9606f" {
		t.Errorf("the token %x gives the keyed hash %s", encoded, got)
	}
}

func FuzzOnlyTheGenuineTokenIsAccepted(f *testing.F) {
	s := newScene()
	genuine := s.show(1, "nonce")
	shown, _ := genuine.MarshalVT()
	made, _ := s.token.MarshalVT()
	f.Add(shown)
	f.Add(made)
	f.Fuzz(func(t *testing.T, data []byte) {
		if made := new(wire.Token); made.UnmarshalVTUnsafe(data) == nil {
			Open(made, s.device, s.bridge(0)).Show(s.bridge(1), nil)
		}
		shown := new(wire.ShownToken)
		if shown.UnmarshalVTUnsafe(data) != nil || s.accept(1, shown, "nonce") == nil {
			return
		}
		if claims := shown.Claims; claims.Maker != genuine.Claims.Maker || claims.ExpiresMs != genuine.Claims.ExpiresMs ||
			!slices.EqualFunc(claims.Checked, genuine.Claims.Checked, bytes.Equal) || !bytes.Equal(shown.Mac, genuine.Mac) {
			t.Errorf("it accepts %v", shown)
		}
	})
}
