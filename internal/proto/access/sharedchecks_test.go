package access

import (
	"crypto/ed25519"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
)

func TestSharedChecksVerifyOnceAndPassNothingElse(t *testing.T) {
	shared, key := NewSharedChecks(), identity.Generate()
	statement := []byte("a seal")
	signature := ed25519.Sign(key, statement)
	for range 3 {
		c := CheckerOf(shared.For(t.Context()))
		if !c.verify(identity.Of(key), statement, signature) || c.Checks() != 1 || shared.checker.Checks() != 1 {
			t.Errorf("it counts %d checks, and %d were made", c.Checks(), shared.checker.Checks())
		}
	}
	c := CheckerOf(shared.For(t.Context()))
	if c.verify(identity.Of(key), []byte("another"), signature) || c.verify(identity.Of(identity.Generate()), statement, signature) {
		t.Error("a forgery has passed")
	}
}
