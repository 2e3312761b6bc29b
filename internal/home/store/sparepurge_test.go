package store

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// textsInSpare lists the posts of the channel "club" whose text is in any file of the spare.
func (c *onlyCopy) textsInSpare() (seqs []int) {
	var all []byte
	for _, name := range must(c.files.List(c.store.sparePath(c.number, ""))) {
		all = append(all, readFile(c.files, c.store.sparePath(c.number, name))...)
	}
	for seq := 1; seq <= 12; seq++ {
		if bytes.Contains(all, []byte(label("club", seq))) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}

func TestDeletedTextLeavesASpareThatCanStillBeTakenBack(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.post(6, "club")
	ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{c.logged("club", "club")}}}))
	c.crash()
	c.restart()
	applied, logged := must(c.Page("club", 0, 6)), must(c.unapplied(1))[0].Run
	must(c.WriteSpare(t.Context()))
	must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
	wantAfterPurge := func(cutoff chain.Stamp, want ...int) {
		t.Helper()
		ok(c.store.PurgeSpare(t.Context(), c.number, expiry.Cutoff{All: cutoff}))
		if got := c.textsInSpare(); !slices.Equal(got, want) {
			t.Errorf("the spare has the texts %v, and not %v", got, want)
		}
	}
	wantAfterPurge(0, 1, 2, 3, 4, 5, 6, 7, 8)
	ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", applied.Record(5), nil), apply.NewTombstone("club", logged.Record(7), nil)))
	wantAfterPurge(0, 1, 2, 3, 4, 6, 8)
	cutoff := applied.Record(2).ID().Stamp()
	wantAfterPurge(cutoff, 2, 3, 4, 6, 8)
	ok(Deletions{c.Shard}.Add(apply.NewErasure("ada", chain.NewID(applied.Record(3).ID().Stamp(), c.number, 1, 0))))
	wantAfterPurge(cutoff, 4, 6, 8)

	must(c.store.SettleSpare(c.number, 2))
	back, saved, err := c.store.Load(c.number)
	must(must(back, err).Apply(replica.Apply{Entries: saved.Entries[len(saved.Entries)-1:]}))
	ok(back.Prove(t.Context()))
	if after := must(back.Page("club", 0, 8)); after.Hash() != logged.Hash() || !bytes.Equal(after.Record(4), applied.Record(4)) {
		t.Error("the spare has come back with another chain")
	}
	for seq, want := range map[uint64]bool{1: false, 2: true, 4: false} {
		if deleted := len(must(back.Tombstones(apply.NameOfRecord("club", applied.Record(seq))))) > 0; deleted != want {
			t.Errorf("seq %d counts as deleted: %v", seq, deleted)
		}
	}
}
