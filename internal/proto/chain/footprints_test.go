package chain

import (
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

func footprintsThrough(last uint64) *Footprints {
	f := new(Footprints)
	for seq := uint64(1); seq <= last; seq++ {
		f.Note(1, Footprint{seq, 1_800_000_000_000 + int64(seq)*10})
	}
	return f
}

func TestFootprintsReachBackToAnyLossAndFitAQuery(t *testing.T) {
	const last = 100_000
	f := footprintsThrough(last)
	_, places := ParseFootprints(f.Encode("club"))
	if places[0].Seq != 1 || places[len(places)-1].Seq != last {
		t.Fatalf("they are %v", places)
	}
	for i, place := range places[1:] {
		if lost, back := last-place.Seq+1, last-places[i].Seq; back > 3*lost {
			t.Errorf("a loss of %d goes back by %d", lost, back)
		}
	}
	name, id := strings.Repeat("x", 128), NewID(1<<62, 0, MaxEpoch, MaxSeq)
	query := &wire.Query{
		Channel: name, After: WithEnds(CursorAt(id), FormatEnds(make([]End, MaxEnds))), Earlier: f.Encode(name),
		BeforeSeq: MaxSeq, Limit: new(uint64(math.MaxUint64)), Newest: true, CountsPosts: true,
	}
	if query.SizeVT() > wire.MaxQueryBytes {
		t.Errorf("a query has %d bytes", query.SizeVT())
	}
}

// The TypeScript client's test has the same bytes.
func TestFootprintsKeepTheirEncoding(t *testing.T) {
	if got := hex.EncodeToString(footprintsThrough(40).Encode("club")); got != "01018aa0f1c2b134074604280428042804280214021402140214010a010a010a010a010a010a010a010a" {
		t.Error(got)
	}
}
