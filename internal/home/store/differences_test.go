package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// inPairs has marks come as they would in very small packets.
func inPairs(marks []*savepb.Mark) MarkSource {
	return func(take func([]*savepb.Mark) error) error {
		for some := range slices.Chunk(marks, 2) {
			if err := take(some); err != nil {
				return err
			}
		}
		return nil
	}
}

// Refill is BeginRefill for marks that are at hand.
func (s *Shard) Refill(theirs []*savepb.Mark, send func(string, chain.Run) error) (*Refill, error) {
	return s.BeginRefill(inPairs(theirs), send)
}

func TestARefillRemembersNoIdleChannelAndMissesNoneThatWakes(t *testing.T) {
	leader, behind := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
	for i := range 50 {
		leader.save(fmt.Sprint("dm", i), "first", nil)
		behind.save(fmt.Sprint("dm", i), "first", nil)
	}
	leader.save("dm7", "missed", nil)
	leader.save("zoo", "missed", nil)
	theirs := must(behind.View())
	defer theirs.Close()
	var sent, moved []string
	refill := must(leader.Refill(must(theirs.Marks()), func(name string, run chain.Run) error {
		sent = append(sent, fmt.Sprintf("%s %d-%d", name, run.After()+1, run.Through()))
		return nil
	}))
	ok(refill.Approach())
	leader.save("dm9", "meanwhile", nil)
	leader.save("new", "meanwhile", nil)
	view := must(leader.View())
	defer view.Close()
	for _, mark := range must(refill.Finish(view)) {
		moved = append(moved, mark.Channel)
	}
	if !slices.Equal(sent, []string{"dm7 2-2", "zoo 1-1", "dm9 2-2", "new 1-1"}) || !slices.Equal(moved, []string{"dm7", "dm9", "new", "zoo", gapsMark}) {
		t.Errorf("it sent %q, and moved %q", sent, moved)
	}
	if len(refill.other.theirs) != 4 || len(refill.tips) != 4 {
		t.Errorf("it remembers %d channels, and %d tips", len(refill.other.theirs), len(refill.tips))
	}
}
