package access

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func roundOf(count int) (Notary, *netmap.Map, []Head) {
	notary, heads := Notary{Key: identity.Generate()}, make([]Head, count)
	for i := range heads {
		heads[i] = Head{Channel: fmt.Sprint("club-", i), Epoch: 2, Run: chain.At(uint64(i), chain.Hash{byte(i)})}
	}
	return notary, &netmap.Map{Bridges: []netmap.Bridge{{Key: identity.Of(notary.Key)}}}, heads
}

func TestARoundOfAnySizeCostsOneCheckAndProvesOnlyItsOwnHeads(t *testing.T) {
	for count := 1; count <= 33; count++ {
		notary, m, heads := roundOf(count)
		seals, checker := notary.Round(heads), NewChecker()
		for i, head := range heads {
			if !checker.Seal(m, head.Channel, head.Run, seals[i]) {
				t.Errorf("head %d of %d does not pass", i, count)
			}
		}
		if checker.Checks() != 1 {
			t.Errorf("%d heads took %d checks", count, checker.Checks())
		}
		for i, head := range heads {
			if checker.Seal(m, "other", head.Run, seals[i]) || checker.Seal(m, head.Channel, chain.At(99, head.Run.Hash()), seals[i]) {
				t.Errorf("the seal of head %d of %d passes for another head", i, count)
			}
		}
	}
}

// A relay passes a seal on as it came, and its children would drop it for a bad one.
func TestAKnownRoundLetsNoAlteredSealPass(t *testing.T) {
	notary, m, heads := roundOf(5)
	seal, checker := notary.Round(heads)[0], NewChecker()
	for _, field := range [][]byte{seal.Signature, seal.Proof} {
		for i := range field {
			if !checker.Seal(m, heads[0].Channel, heads[0].Run, seal) {
				t.Fatal("the true seal does not pass")
			}
			if field[i] ^= 1; checker.Seal(m, heads[0].Channel, heads[0].Run, seal) {
				t.Errorf("it passes with byte %d altered", i)
			}
			field[i] ^= 1
		}
	}
	for length := range len(seal.Proof) {
		cut := proto.CloneOf(seal)
		if cut.Proof = cut.Proof[:length]; checker.Seal(m, heads[0].Channel, heads[0].Run, cut) {
			t.Errorf("it passes with %d bytes of its proof", length)
		}
	}
}

// Anyone can guess a channel's name, and a former member knows its head.
func TestAProofCannotBeTestedForAnotherChannelsHead(t *testing.T) {
	notary, _, heads := roundOf(2)
	proof := notary.Round(heads)[0].Proof
	guessed := Notary{Key: identity.Generate()}.Round(heads)[0].Proof
	slices.Reverse(heads)
	if sibling := proof[chain.SaltBytes:]; bytes.Contains(guessed, sibling) || bytes.HasPrefix(notary.Round(heads)[0].Proof, proof[:chain.SaltBytes]) {
		t.Error("a sibling's hash follows from what a reader can know")
	}
}
