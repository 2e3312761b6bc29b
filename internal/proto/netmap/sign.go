package netmap

import (
	"crypto/ed25519"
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
	claims := document{RegisteredClaims: jwt.RegisteredClaims{Issuer: identity.Of(network).String()}, Map: &draft}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(network)
	if err != nil {
		return nil, err
	}
	return Parse(signed, identity.Of(network))
}

// Parse reads a map that must belong to the given network.
func Parse(signed string, network identity.Key) (*Map, error) {
	return parse(signed, &network)
}

// ParseSelfSigned reads a map of whichever network signed it. It is for a map that an operator
// supplies, never for one from a link.
func ParseSelfSigned(signed string) (*Map, error) { return parse(signed, nil) }

func parse(signed string, want *identity.Key) (*Map, error) {
	signed = strings.Clone(strings.Trim(signed, "\ufeff \t\r\n"))
	var claims document
	var network identity.Key
	_, err := jwt.ParseWithClaims(signed, &claims, func(*jwt.Token) (key any, err error) {
		network, err = identity.Parse(claims.Issuer)
		return network.Public(), err
	}, jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}))
	if err != nil {
		return nil, fmt.Errorf("not a signed network map: %w", err)
	}
	if claims.Map == nil {
		return nil, errors.New("not a signed network map: it has no map claim")
	}
	// This comes first because anyone can sign a map that takes a second to check.
	if want != nil && network != *want {
		return nil, fmt.Errorf("the map belongs to network %s, not %s", network, *want)
	}
	if err := claims.Map.check(); err != nil {
		return nil, fmt.Errorf("invalid network map: %w", err)
	}
	claims.Map.Network, claims.Map.Signed = network, signed
	return claims.Map, nil
}
