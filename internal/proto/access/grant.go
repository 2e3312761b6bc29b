// Package access decides who may do what: grants from the app, and seals and tickets from bridges.
package access

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// issuerSkew is how far an issuer's clock may run ahead of network time.
const issuerSkew = 5 * time.Minute

// Scope is a set of channels. The prefix "" covers them all.
type Scope struct {
	Channels []string `json:"channels,omitempty"`
	Prefixes []string `json:"prefixes,omitempty"`
}

// Everything returns the scope of all channels.
func Everything() Scope { return Scope{Prefixes: []string{""}} }

// Covers reports whether the channel is in the scope.
func (s Scope) Covers(channel string) bool {
	return slices.Contains(s.Channels, channel) ||
		slices.ContainsFunc(s.Prefixes, func(prefix string) bool { return strings.HasPrefix(channel, prefix) })
}

// Grant is the claims of a grant JWT. The subject is the user; iat and exp are required.
type Grant struct {
	jwt.RegisteredClaims
	// Identity is the one key that may present the grant.
	Identity identity.Key `json:"identity"`
	Read     Scope        `json:"read,omitzero"`
	Post     Scope        `json:"post,omitzero"`
	// Operator lets the holder inspect bridges.
	Operator bool `json:"operator,omitempty"`

	// signer is the issuer that ParseGrant found.
	signer identity.Key
}

// Issue signs a grant for a user, valid from now for the given time.
func Issue(issuer ed25519.PrivateKey, user string, grant Grant, now time.Time, lifetime time.Duration) (string, error) {
	if err := chain.CheckName("user name", user); err != nil {
		return "", err
	}
	grant.Subject, grant.IssuedAt, grant.ExpiresAt = user, jwt.NewNumericDate(now), jwt.NewNumericDate(now.Add(lifetime))
	return jwt.NewWithClaims(jwt.SigningMethodEdDSA, grant).SignedString(issuer)
}

// ParseGrant checks that one of the map's issuers signed a grant for holder, and that it is current.
func ParseGrant(token string, m *netmap.Map, holder identity.Key, now time.Time) (*Grant, error) {
	var grant Grant
	err := jwt.ErrTokenSignatureInvalid
	for i := 0; i < len(m.Issuers) && errors.Is(err, jwt.ErrTokenSignatureInvalid); i++ {
		grant = Grant{signer: m.Issuers[i]}
		_, err = jwt.ParseWithClaims(strings.TrimSpace(token), &grant, func(*jwt.Token) (any, error) { return grant.signer.Public(), nil },
			jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithExpirationRequired(),
			jwt.WithTimeFunc(func() time.Time { return now }))
	}
	switch {
	case err != nil:
	case grant.IssuedAt == nil:
		err = errors.New("it has no iat claim")
	case grant.IssuedAt.After(now.Add(issuerSkew)):
		err = errors.New("it was issued in the future")
	case grant.Identity != holder:
		err = fmt.Errorf("it is for identity %s, not %s", grant.Identity, holder)
	default:
		err = chain.CheckName("user name (sub)", grant.Subject)
	}
	if err != nil {
		return nil, fmt.Errorf("bad grant: %w", err)
	}
	return &grant, nil
}

// Peek reads a grant without checking it. Its holder uses that to renew in time.
func Peek(token string) (*Grant, error) {
	var grant Grant
	if _, _, err := jwt.NewParser().ParseUnverified(strings.TrimSpace(token), &grant); err != nil {
		return nil, fmt.Errorf("bad grant: %w", err)
	}
	if grant.ExpiresAt == nil {
		return nil, errors.New("bad grant: it has no exp claim")
	}
	return &grant, nil
}

// NamesForPosting reads whether a grant covers posts to a channel, without checking it.
func NamesForPosting(token, channel string) bool {
	grant, err := Peek(token)
	return err == nil && grant.Post.Covers(channel)
}
