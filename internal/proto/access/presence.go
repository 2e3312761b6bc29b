package access

import (
	"crypto/ed25519"
	"encoding/base64"
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// A presence is an issuer's word that a link is a command which holds that issuer's key, and so could sign a grant of any date.
// A bridge that does not know the time takes an operator's grant only with one. Like a mandate, it ends with the link's key.
const (
	presencePrefix  = "presence:"
	presenceContext = "shardline presence\x00"
)

func presenceStatement(holder identity.Key) []byte {
	return append([]byte(presenceContext), holder[:]...)
}

// SignPresence returns the token that a command without a mandate shows first among its grants.
func SignPresence(issuer ed25519.PrivateKey, holder identity.Key) string {
	return presencePrefix + base64.RawURLEncoding.EncodeToString(ed25519.Sign(issuer, presenceStatement(holder)))
}

// IssuerPresent reports whether a Hello's grants begin with an issuer's presence for its link's key.
func IssuerPresent(tokens []string, issuers []identity.Key, holder identity.Key) bool {
	signature := leadingSignature(tokens, presencePrefix)
	return signature != nil && slices.ContainsFunc(issuers, func(issuer identity.Key) bool { return issuer.Verify(presenceStatement(holder), signature) })
}
