package access

import (
	"context"
	"crypto/sha256"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// SharedChecks checks each signature once for many peers. It is for a load test, whose phones would each bring a processor of their own.
type SharedChecks struct {
	checker Checker
	genuine *lru.Cache[chain.Hash, struct{}]
}

// NewSharedChecks returns one that remembers several seconds of a busy network's seals.
func NewSharedChecks() *SharedChecks {
	// It fails only for a size under 1.
	genuine, _ := lru.New[chain.Hash, struct{}](1 << 13)
	return &SharedChecks{NewChecker(), genuine}
}

func (s *SharedChecks) verify(key identity.Key, statement, signature []byte) bool {
	ofStatement := sha256.Sum256(statement)
	digest := chain.Hash(sha256.Sum256(slices.Concat(key[:], ofStatement[:], signature)))
	if s.genuine.Contains(digest) {
		return true
	}
	genuine := s.checker.verify(key, statement, signature)
	if genuine {
		s.genuine.Add(digest, struct{}{})
	}
	return genuine
}

type sharedChecksKey struct{}

// For returns a context under which the peers that are opened share their checks.
func (s *SharedChecks) For(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedChecksKey{}, s)
}

// CheckerOf returns a new checker, which shares its work if the context says so. It counts the checks that it would make alone.
func CheckerOf(ctx context.Context) Checker {
	c := NewChecker()
	c.shared, _ = ctx.Value(sharedChecksKey{}).(*SharedChecks)
	return c
}
