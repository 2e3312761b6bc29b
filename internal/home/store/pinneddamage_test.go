package store

import (
	"errors"
	"math"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The seat alone has a deletion of the first message, so it stages none, and yet its spare needs them all.
func TestACutDropsNothingThatAThinSparePins(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(12, "ants")
	shared := must(c.Digest(0, math.MaxUint64))
	ok(c.store.db.Flush())
	bad := filepath.Base(c.tableOf(kindRecord))
	c.applySends(chain.Stamp(c.progress.Stamp), &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: "ants", User: "ada", Payload: c.ids["ants"][0][:]})
	must(c.WriteSpareBeyond(t.Context(), shared))
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	c.spoilRecord("ants", 12)
	c.store.scrubNow(bad)
	if _, err := c.store.CutOut(t.Context(), network, must(c.Rots())[0]); err != nil && !errors.Is(err, ErrPinned) {
		t.Fatal(err)
	}
	must(c.store.SettleSpare(c.number, 2))
	must(c.store.CutOut(t.Context(), network, must(c.Rots())[0]))
	for _, id := range c.ids["ants"] {
		if record, _, err := c.record("ants", id); record == nil && !errors.Is(err, ErrRotten) {
			t.Errorf("seq %d has gone without a trace: %v", id.Seq(), err)
		}
	}
}

func TestRenewingATableDropsNothingThatAThinSparePins(t *testing.T) {
	t.Parallel()
	s, _ := forcedPair(t, vfs.NewMem(), 50, 30)
	twin := open(t, vfs.NewMem(), "/data")
	twin.chatTo(1, 50)
	lower, upper := s.bounds(kindRecord)
	ok(s.Renew(t.Context(), Rot{s.number, lower, upper}))
	must(s.store.SettleSpare(s.number, 2))
	s.wantSame(t, twin, ofACopy...)
}
