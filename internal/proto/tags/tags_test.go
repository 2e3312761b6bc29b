package tags

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestATagVouchesForOneSealOfOneHeadToOnePeer(t *testing.T) {
	key, run := Key{1}, chain.At(7, chain.Hash{1})
	seal := func(signer, epoch uint32, signature, proof string) *wire.Seal {
		return &wire.Seal{Signer: signer, Epoch: epoch, Signature: []byte(signature), Proof: []byte(proof)}
	}
	genuine := seal(1, 2, "ab", "c")
	digest := DigestOf("club", run, genuine)
	list := List{}.Open(Name{}, &key, &digest)
	if !list.Vouches(&key, digest) || list.Vouches(&Key{2}, digest) || list[:entryBytes-1].Vouches(&key, digest) {
		t.Error("a tag does not count for its key, or counts for another, or when it is cut short")
	}
	for name, other := range map[string]Digest{
		"channel":   DigestOf("hall", run, genuine),
		"seq":       DigestOf("club", chain.At(8, chain.Hash{1}), genuine),
		"hash":      DigestOf("club", chain.At(7, chain.Hash{2}), genuine),
		"signer":    DigestOf("club", run, seal(9, 2, "ab", "c")),
		"epoch":     DigestOf("club", run, seal(1, 9, "ab", "c")),
		"signature": DigestOf("club", run, seal(1, 2, "xy", "c")),
		"proof":     DigestOf("club", run, seal(1, 2, "ab", "x")),
		"boundary":  DigestOf("club", run, seal(1, 2, "a", "bc")),
		"seal":      DigestOf("club", run, nil),
	} {
		if list.Vouches(&key, other) {
			t.Errorf("a tag counts with another %s", name)
		}
	}
}

func TestAChildGetsABoundedPartOfAnyBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		list := make(List, random.IntN(2*maxBytes)>>random.IntN(10))
		for i := range list {
			list[i] = byte(random.IntN(8) / 7 * random.IntN(256))
		}
		if part := list.For(Name{}); len(part) > 0 && len(part) > min(len(list), maxBytes)-entryBytes {
			t.Fatalf("a child gets %d bytes of %d", len(part), len(list))
		}
	}
}
