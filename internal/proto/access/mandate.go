package access

import (
	"crypto/ed25519"
	"encoding/base64"
	"strings"

	"github.com/shardline/shardline/internal/proto/identity"
)

// A mandate is the word of the network's key that a link is an operator's command. It has no issuer, user or date,
// so no drop, revocation or clock can void it. It needs no end, since the link's key ends with the command.
const (
	mandatePrefix  = "mandate:"
	mandateContext = "shardline mandate\x00"
)

// OperatorUser is the user in whose name commands act.
const OperatorUser = "operator"

func mandateStatement(holder identity.Key) []byte {
	return append([]byte(mandateContext), holder[:]...)
}

// SignMandate returns the token that a command shows first among its grants.
func SignMandate(network ed25519.PrivateKey, holder identity.Key) string {
	return mandatePrefix + base64.RawURLEncoding.EncodeToString(ed25519.Sign(network, mandateStatement(holder)))
}

// Mandated reports whether a Hello's grants begin with a mandate for its link's key.
func Mandated(tokens []string, network, holder identity.Key) bool {
	signature := leadingSignature(tokens, mandatePrefix)
	return signature != nil && network.Verify(mandateStatement(holder), signature)
}

// leadingSignature returns nil unless the first token is a prefix and a signature.
func leadingSignature(tokens []string, prefix string) []byte {
	if len(tokens) == 0 {
		return nil
	}
	text, found := strings.CutPrefix(tokens[0], prefix)
	if !found || len(text) != base64.RawURLEncoding.EncodedLen(ed25519.SignatureSize) {
		return nil
	}
	signature, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return signature
}
