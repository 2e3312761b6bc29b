package access

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Extent is where a revocation holds: in one channel, in all that begin with a prefix or, with neither, everywhere.
type Extent struct {
	Channel *string `json:"channel,omitempty"`
	Prefix  *string `json:"prefix,omitempty"`
}

func (e Extent) check() error {
	switch {
	case e.Channel != nil && e.Prefix != nil:
		return errors.New("it has both a channel and a prefix: sign one revocation for each")
	case e.Channel != nil:
		return chain.CheckChannel(*e.Channel)
	case e.Prefix != nil:
		return chain.CheckName("prefix", *e.Prefix)
	}
	return nil
}

// revocation is the claims of a JWT that voids the subject's grants whose iat is not later than its own.
// Its exp, if any, is when the last of them ends.
type revocation struct {
	sharedClaims
	Revoke bool `json:"revoke"`
	Extent
	// AnyClock says that the grants may have been dated by other clocks than this, and that all until now are meant.
	AnyClock bool `json:"any_clock,omitempty"`
}

// Revoke signs a revocation of a user's grants until now, in one channel or, with nil, in all. None of
// them may last longer than lifetime, unless that is 0.
func Revoke(issuer ed25519.PrivateKey, user string, channel *string, now time.Time, lifetime time.Duration) (string, error) {
	return newRevocation(user, Extent{Channel: channel}, now, lifetime).sign(issuer)
}

// RevokeByAnyClock is Revoke for a signer that is not the backend, and so has another clock than the grants'.
func RevokeByAnyClock(issuer ed25519.PrivateKey, user string, extent Extent, now time.Time, lifetime time.Duration) (string, error) {
	if lifetime != 0 {
		lifetime += IssuerSkew
	}
	claims := newRevocation(user, extent, now, lifetime)
	claims.AnyClock = true
	return claims.sign(issuer)
}

func newRevocation(user string, extent Extent, now time.Time, lifetime time.Duration) revocation {
	claims := revocation{Extent: extent}
	claims.Subject, claims.IssuedAt = user, jwt.NewNumericDate(now)
	if lifetime != 0 {
		claims.ExpiresAt = jwt.NewNumericDate(now.Add(lifetime + time.Second))
	}
	return claims
}

// SignBan signs the revocation that a ban was made from.
func SignBan(issuer ed25519.PrivateKey, ban *wire.Ban) (string, error) {
	claims := newRevocation(ban.User, Extent{}, time.UnixMilli(ban.ThroughMs), 0)
	if ban.Prefix {
		claims.Prefix = &ban.Channel
	} else if ban.Channel != "" {
		claims.Channel = &ban.Channel
	}
	if ban.UntilMs != 0 {
		claims.ExpiresAt = jwt.NewNumericDate(time.UnixMilli(ban.UntilMs))
	}
	return claims.sign(issuer)
}

func (r revocation) sign(issuer ed25519.PrivateKey) (string, error) {
	r.Revoke = true
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, r).SignedString(issuer)
}

// ParseRevocation checks that one of the map's issuers signed a revocation, and returns its pending ban.
// One that has a receipt by the network's key is being repeated for a restore. That key may have signed it too,
// and it counts whatever the time, since a restored bridge has only its own clock.
func ParseRevocation(token string, m *netmap.Map, now time.Time, receipts ...*wire.BanReceipt) (*wire.Ban, error) {
	if i := slices.IndexFunc(receipts, func(receipt *wire.BanReceipt) bool { return receipt.Bridge == "" }); i >= 0 {
		widened := *m
		widened.Issuers = append(slices.Clip(m.Issuers), m.Network)
		if ban, _, err := decodeRevocation(token, &widened); err == nil && m.Network.Verify(receiptText(m.Network, ban), receipts[i].Signature) {
			ban.TakenMs = now.UnixMilli()
			return ban, nil
		}
	}
	ban, claims, err := decodeRevocation(token, m)
	switch {
	case err != nil:
	case claims.ExpiresAt != nil && !now.Before(claims.ExpiresAt.Time):
		err = fmt.Errorf("it expired at %s", stamp(claims.ExpiresAt))
	default:
		err = checkClaims(&claims.RegisteredClaims, m, now)
	}
	if err != nil {
		return nil, fmt.Errorf("bad revocation: %w", err)
	}
	ban.TakenMs = now.UnixMilli()
	return ban, nil
}

// decodeRevocation checks its signature and its own claims.
func decodeRevocation(token string, m *netmap.Map) (_ *wire.Ban, claims revocation, _ error) {
	issuer, err := verify(token, m, &claims)
	if err != nil {
		return nil, claims, err
	} else if !claims.Revoke {
		return nil, claims, errors.New(`it lacks the claim "revoke": true`)
	}
	ban := &wire.Ban{User: claims.Subject, AnyClock: claims.AnyClock, Issuer: issuer[:]}
	if claims.IssuedAt != nil {
		ban.ThroughMs = claims.IssuedAt.UnixMilli()
	}
	if claims.ExpiresAt != nil {
		ban.UntilMs = claims.ExpiresAt.UnixMilli()
	}
	if claims.Channel != nil {
		ban.Channel = *claims.Channel
	} else if claims.Prefix != nil {
		ban.Channel, ban.Prefix = *claims.Prefix, true
	}
	return ban, claims, claims.check()
}

// UserHash is the name of a user in bans for relays.
func UserHash(user string) uint64 {
	sum := sha256.Sum256([]byte("shardline user\x00" + user))
	return binary.BigEndian.Uint64(sum[:])
}

// TicketUser names a user in a ticket that rests on a grant of the issuer's. It is the start of that key, and the end of the UserHash.
func TicketUser(user string, issuer identity.Key) uint64 {
	return uint64(issuer.Signer())<<32 | uint64(uint32(UserHash(user)))
}

// IssuerDropped reports whether a ticket's user rests on an issuer that a map lacks.
func IssuerDropped(m *netmap.Map, ticketUser uint64) bool {
	return !slices.ContainsFunc(m.Issuers, func(issuer identity.Key) bool { return issuer.Signer() == uint32(ticketUser>>32) })
}

// Bearer is whom a channel's ticket is made out to: a device that acts as a user.
func Bearer(device identity.Key, userHash uint64) identity.Key {
	return sha256.Sum256(binary.BigEndian.AppendUint64(device[:], userHash))
}

// RevokeRequest returns the frame that hands a revocation to a bridge.
func RevokeRequest(token string) *wire.Revoke {
	var claims revocation
	if err := decode(token, &struct{}{}, &claims); err == nil && claims.Prefix != nil {
		return &wire.Revoke{PrefixToken: token}
	}
	return &wire.Revoke{Token: token}
}
