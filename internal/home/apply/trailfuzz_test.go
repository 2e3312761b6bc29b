package apply

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
)

func FuzzOnlyAHashThatEndsInAnIDIsATrail(f *testing.F) {
	f.Add(heldWriteLabel + "key." + chain.NewID(1, 2, 3, 4).String())
	f.Fuzz(func(t *testing.T, hash string) {
		of, former, isTrail := ParseTrail(hash)
		// An ID may be spelled in either case.
		if isTrail && !strings.EqualFold(strings.TrimPrefix(hash, heldWriteLabel), of+"."+former.String()) {
			t.Fatalf("it was read as %q and %v", of, former)
		}
	})
}
