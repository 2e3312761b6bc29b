package netmap

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/identity"
)

// HasDropped reports whether a key was once an issuer, and is none now.
func (m *Map) HasDropped(issuer identity.Key) bool {
	return !slices.Contains(m.Issuers, issuer) && len(m.facts().claims()[subjectOf(issuerKind, issuer)]) > 0
}
