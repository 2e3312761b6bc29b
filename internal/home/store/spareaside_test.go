package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

func TestDeletedTextLeavesADamagedTableOfASpare(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct {
		spoil func(path string, data []byte, post chain.Record) bool
		lost  int
	}{
		"a table": {lost: perBlock, spoil: func(_ string, data []byte, post chain.Record) bool {
			at := bytes.Index(data, post)
			data[max(at, 0)] ^= 1
			return at >= 0
		}},
		"the note": {spoil: func(name string, data []byte, _ chain.Record) bool {
			data[0] ^= 1
			return name == spareNoteName
		}},
	} {
		c := newOnlyCopy(t)
		c.post(1, slices.Repeat([]string{"club"}, 12)...)
		c.crash()
		c.restart()
		posts, files := must(c.Page("club", 0, 1)), c.store.folder.fs
		last := must(c.Page("club", 11, 12)).Record(12)
		c.store.folder.Map = forced
		must(c.WriteSpare(t.Context()))
		must(c.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: 1}, Rebuild: &replica.Rebuild{}}))
		for _, name := range must(files.List(c.SpareFolder())) {
			if data := readFile(files, c.store.sparePath(c.number, name)); damage.spoil(name, data, last) {
				writeFile(files, c.store.sparePath(c.number, name), data)
			}
		}
		if err := c.store.PurgeSpare(t.Context(), c.number, expiry.Cutoff{}); !errors.Is(err, ErrDamaged) && !isBadTable(err) || c.store.folder.HoldsDamaged() {
			t.Errorf("with damage in %s and nothing to delete, the purge gives %v", name, err)
		}
		ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", posts.Record(1), nil)))
		if err := c.store.PurgeSpare(t.Context(), c.number, expiry.Cutoff{}); !errors.Is(err, ErrSpareSetAside) {
			t.Fatalf("with damage in %s, the spare keeps the texts %v: %v", name, c.textsInSpare(), err)
		}
		ok(c.store.AsidePurge().Run(t.Context(), forced(), func(uint32) expiry.Cutoff { return expiry.Cutoff{} }))
		if _, err := files.Stat(c.SpareFolder()); err == nil || !slices.Equal(c.textsInAsides(), []int{2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}) {
			t.Errorf("with damage in %s, the texts %v are set aside, and the spare gives %v", name, c.textsInAsides(), err)
		}
		c.recoverFor(2)
		for seq := uint64(1); seq <= uint64(12-damage.lost); seq++ {
			if post := must(c.Page("club", seq-1, seq)).Record(seq); post.Erased() != (seq == 1) || post.Lost() {
				t.Errorf("with damage in %s, a recovery gives %.80q for seq %d", name, post, seq)
			}
		}
	}
}
