package netmap

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/shardline/shardline/internal/proto/identity"
)

// document is a map as a JWT's claims, so that stock libraries can check one. The issuer is the
// network's key.
type document struct {
	jwt.RegisteredClaims
	Map *Map `json:"map"`
}

// Sign checks a draft and returns it signed with the network's key.
func Sign(draft Map, network ed25519.PrivateKey) (*Map, error) {
	draft.Format = Format
	draft.bound()
	claims := document{RegisteredClaims: jwt.RegisteredClaims{Issuer: identity.Of(network).String()}, Map: &draft}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(network)
	if err != nil {
		return nil, err
	}
	m, err := Parse(signed, identity.Of(network))
	if err != nil {
		return nil, err
	}
	if err := m.checkCapacity(); err != nil {
		return nil, fmt.Errorf("invalid network map: %w", err)
	}
	return m, nil
}

// ParseSelfSigned reads a map of whichever network signed it. It is for a map that an operator
// supplies, never for one from a link.
func ParseSelfSigned(signed string) (*Map, error) {
	network, err := claimedNetwork(trim(signed))
	if err != nil {
		return nil, err
	}
	return Parse(signed, network)
}

// Parse reads a map that must belong to the given network. It checks the signature first, since
// anyone can send claims that are costly to decode.
func Parse(signed string, network identity.Key) (*Map, error) {
	signed = trim(signed)
	if !network.SignedToken(signed) {
		return nil, whyUnsigned(signed, network)
	}
	var claims document
	if _, _, err := jwt.NewParser().ParseUnverified(signed, &claims); err != nil {
		return nil, fmt.Errorf("not a signed network map: %w", err)
	}
	if claims.Map == nil {
		return nil, errors.New("not a signed network map: it has no map claim")
	}
	claims.Map.bound()
	if err := claims.Map.check(); err != nil {
		return nil, fmt.Errorf("invalid network map: %w", err)
	}
	claims.Map.Network, claims.Map.Signed = network, strings.Clone(signed)
	return claims.Map, nil
}

func trim(signed string) string { return strings.Trim(signed, "\ufeff \t\r\n") }

func whyUnsigned(signed string, network identity.Key) error {
	claimed, err := claimedNetwork(signed)
	switch {
	case err != nil:
		return err
	case claimed != network:
		return fmt.Errorf("the map belongs to network %s, not %s", claimed, network)
	}
	return errors.New("not a signed network map: its signature is invalid")
}

// claimedNetwork reads a map's issuer, and skips its other claims.
func claimedNetwork(signed string) (identity.Key, error) {
	var claims struct {
		Issuer identity.Key `json:"iss"`
	}
	_, rest, _ := strings.Cut(signed, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	text, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		err = json.Unmarshal(text, &claims)
	}
	if err != nil {
		return identity.Key{}, fmt.Errorf("not a signed network map: %w", err)
	}
	return claims.Issuer, nil
}
