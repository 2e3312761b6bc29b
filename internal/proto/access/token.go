package access

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// IssuerSkew is how far an issuer's clock may run ahead of network time.
	IssuerSkew = 5 * time.Minute
	tagBytes   = 16
	// exceptHeader must be named as critical by a grant with an exception. A bridge that would ignore the exception
	// then refuses the whole grant, as all do whose crit header they do not understand (RFC 7515, section 4.1.11).
	exceptHeader = "except"
)

// ErrUnknownIssuer is the error for a token that none of a map's issuers has signed.
var ErrUnknownIssuer = errors.New("its signature is invalid, or its issuer is not in the map")

// Tag is the short name of a token: the end of its signature.
func Tag(token string) string {
	token = strings.TrimSpace(token)
	return strings.Clone(token[max(len(token)-tagBytes, 0):])
}

// verify finds a token's issuer, and only then decodes it.
func verify(token string, m *netmap.Map, claims any) (issuer identity.Key, err error) {
	token = strings.TrimSpace(token)
	i := slices.IndexFunc(m.Issuers, func(issuer identity.Key) bool { return issuer.SignedToken(token) })
	if i < 0 {
		return issuer, ErrUnknownIssuer
	}
	return m.Issuers[i], decodeSigned(token, claims)
}

func decodeSigned(token string, claims any) (err error) {
	var header struct {
		Algorithm string         `json:"alg"`
		Critical  jsontext.Value `json:"crit"`
	}
	switch err = decode(token, &header, claims); {
	case err != nil:
	case header.Algorithm != "EdDSA" && header.Algorithm != "Ed25519":
		err = fmt.Errorf("its alg is %.20q, not EdDSA or Ed25519", header.Algorithm)
	default:
		err = checkCritical(header.Critical, claims)
	}
	return err
}

func checkCritical(critical jsontext.Value, claims any) error {
	var names []string
	switch grant, isGrant := claims.(*Grant); {
	case critical == nil && isGrant && grant.hasExceptions():
		return errors.New(`a grant with except needs the JWT headers "crit": ["except"] and "except": true, so that no bridge can ignore that claim`)
	case critical != nil && (!isGrant || json.Unmarshal(critical, &names) != nil || !slices.Equal(names, []string{exceptHeader})):
		return errors.New(`it has a crit header, and the only one that is known is a grant's ["except"]`)
	}
	return nil
}

// decode reads a JWT's header and claims. The JWT library knows the name
// Ed25519 only if told so for the whole process, which may be an app's.
func decode(token string, header, claims any) error {
	parts := strings.SplitN(strings.TrimSpace(token), ".", 3)
	if len(parts) < 3 {
		return errors.New("it is not a JWT")
	}
	for i, into := range []any{header, claims} {
		text, err := base64.RawURLEncoding.DecodeString(parts[i])
		if err == nil {
			err = json.Unmarshal(text, into, claimRules)
		}
		if err != nil {
			return fmt.Errorf("it is malformed: %w", err)
		}
	}
	return nil
}

// checkClaims checks all that an issuer's tokens share, apart from their end.
func checkClaims(claims *jwt.RegisteredClaims, m *netmap.Map, now time.Time) error {
	namesNetwork := func(audience string) bool { return audience == m.Network.String() || audience == m.Name }
	switch latest := now.Add(IssuerSkew); {
	case claims.IssuedAt == nil:
		return errors.New("it has no iat claim")
	case claims.IssuedAt.After(latest):
		return fmt.Errorf("it was issued in the future, at %s", stamp(claims.IssuedAt))
	case claims.NotBefore != nil && claims.NotBefore.After(latest):
		return fmt.Errorf("it is not valid before %s", stamp(claims.NotBefore))
	case claims.Audience != nil && !slices.ContainsFunc(claims.Audience, namesNetwork):
		return fmt.Errorf("its aud names neither this network's key nor %q", m.Name)
	}
	return chain.CheckName("user name (sub)", claims.Subject)
}

func stamp(date *jwt.NumericDate) string { return date.UTC().Format(time.RFC3339) }
