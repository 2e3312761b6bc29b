package shardline

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestATailsCursorKeepsTheTermOfEachMessageOfAnAnswer(t *testing.T) {
	next := &wire.TailPlace{Stamp: 900, Epoch: 2, Term: chain.TermTag(700), Ends: []*wire.TailPlace{{Stamp: 50, Epoch: 1}}}
	answer := &wire.Tailed{Next: next, TermStarts: []uint64{100, 400, 700}}
	for stamp, term := range map[chain.Stamp]uint32{90: 0, 400: chain.TermTag(100), 401: chain.TermTag(400), 800: next.Term} {
		places, err := encodeTailCursor(identity.Key{}, []*wire.TailPlace{placeWithin(answer, stamp), {Stamp: 7}}).decode(identity.Key{}, 2)
		want := &wire.TailPlace{Stamp: uint64(stamp), Epoch: 2, Term: term, Ends: next.Ends, Begun: true}
		if err != nil || !proto.Equal(places[0], want) || places[1].Stamp != 7 || places[1].Term != 0 {
			t.Errorf("after %d the places are %v, %v", stamp, places, err)
		}
	}
}

func TestATailsCursorCanBeReadAfterAnyNumberOfForces(t *testing.T) {
	var ends []*wire.TailPlace
	for epoch := range uint32(chain.MaxEnds + 1) {
		for term, room := range map[uint32]int{0: chain.MaxEnds, chain.TermTag(700): chain.MaxEnds - 1} {
			place := &wire.TailPlace{Stamp: 900, Epoch: epoch, Term: term, Ends: slices.Clone(ends), Begun: true}
			places, err := encodeTailCursor(identity.Key{}, []*wire.TailPlace{place}).decode(identity.Key{}, 1)
			if place.Ends = ends[max(len(ends)-room, 0):]; err != nil || !proto.Equal(places[0], place) {
				t.Errorf("%v is read as %v, %v", place, places, err)
			}
		}
		ends = append(ends, &wire.TailPlace{Stamp: 50 + uint64(epoch), Epoch: epoch})
	}
}

func TestATailsCursorKeepsWhatItsStateWasMergedThrough(t *testing.T) {
	merged := &wire.TailPlace{Stamp: 950, Term: chain.TermTag(700)}
	answer := &wire.Tailed{Next: &wire.TailPlace{Stamp: 950, Epoch: 2, Merged: merged}}
	behind := placeWithin(answer, 800)
	places, err := encodeTailCursor(identity.Key{}, []*wire.TailPlace{behind, answer.Next, behind}).decode(identity.Key{}, 3)
	if err != nil || len(places) != 3 || !proto.Equal(places[0].Merged, merged) || places[1].Merged != nil || !proto.Equal(places[2].Merged, merged) {
		t.Errorf("the places are %v, %v", places, err)
	}
}
