package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/wire"
)

func unhindered(step func() error) error { return step() }

// Clients carry a deletion out by its seq.
func TestAForceDeletesNoSeqThatAnotherHistoryGaveToADeletedPost(t *testing.T) {
	t.Parallel()
	// A leader that was cut off has logged some posts, and their user has since been erased.
	former := open(t, vfs.NewMem(), "/data")
	ok(former.Write([]*replica.Write{{Entries: []*raftpb.Entry{slowEntry(1, "club", 0), slowEntry(2, "club", 0), slowEntry(3, "club", 0)}}}))
	ok(former.AddErased(t.Context(), []apply.Tombstone{apply.NewErasure("ada", chain.NewID(slowStamp(4), former.number, 1, 0))}))
	tombstones, _, err := Deletions{former.Shard}.After(Place{})
	for _, tombstone := range must(tombstones, err) {
		s := open(t, vfs.NewMem(), "/data")
		for range 4 {
			s.commit(slowEntry(s.last+1, "chess", 0))
		}
		innocent := s.posts(1)[0]
		ok(Deletions{s.Shard}.Add(tombstone))
		if s.found(1); must(s.Head("club")).ID != innocent {
			t.Errorf("the channel has only %v, and deletes %v", innocent, must(s.Page("club", 0, 2)).Deleted())
		}
	}
}

func TestATombstoneThatHasExpiredSparesALaterPostWithItsKeyAndText(t *testing.T) {
	t.Parallel()
	for _, applied := range []bool{true, false} {
		former := open(t, vfs.NewMem(), "/data")
		old := former.save("club", "status", []byte("all is well"))
		stale := apply.NewTombstone("club", must(former.Page("club", 0, 1)).Record(1), nil)
		former.cutoff = old.Stamp() + 1
		again := former.entry(1, 3_600_000, "club", "status", []byte("all is well"))
		if again.Index = new(uint64(2)); applied {
			former.commit(again)
		} else {
			ok(former.Write([]*replica.Write{{Entries: []*raftpb.Entry{again}}}))
		}
		// A bridge that has been away still has it.
		ok(Deletions{former.Shard}.Add(stale))
		ok(former.store.EraseInFormerSeat(t.Context(), former.number, expiry.Cutoff{}, unhindered))
		shard, saved, err := former.store.Load(former.number)
		if ok(err); !applied {
			must(shard.Apply(replica.Apply{Entries: saved.Entries[1:]}))
		}
		if must(shard.Page("club", 1, 2)).Record(2).Erased() {
			t.Errorf("applied %v: a post that nobody has deleted has lost its text", applied)
		}
	}
}

// changeSends rewrites each of an entry's.
func changeSends(entry *raftpb.Entry, change func(i int, send *wire.Content)) *raftpb.Entry {
	var batch savepb.Batch
	ok(batch.UnmarshalVTUnsafe(entry.Data))
	for i := range batch.Sends {
		var send wire.Content
		ok(send.UnmarshalVTUnsafe(batch.Sends[i]))
		change(i, &send)
		batch.Sends[i] = savepb.Encode(&send)
	}
	entry.Data = savepb.Encode(&batch)
	return entry
}

func TestAPostThatAPurgeHasBlankedInALogKeepsItsPlace(t *testing.T) {
	t.Parallel()
	for _, behind := range []*wire.Behind{nil, {Key: "club 2>", Salt: bytes.Repeat([]byte{1}, chain.SaltBytes)}} {
		c := newOnlyCopy(t)
		c.post(1, "club")
		posts := changeSends(c.logged("club", "club"), func(i int, send *wire.Content) {
			send.Behind = []*wire.Behind{nil, behind}[i]
		})
		ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{posts}}}))
		secret := chain.NewID(stampOf(2<<20)+1, c.number, 0, 2)
		deletion := changeSends(c.logged("club"), func(_ int, send *wire.Content) {
			send.Kind, send.Key, send.Payload = wire.Kind_KIND_DELETION, "deletion", secret[:]
		})
		ok(errors.Join(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{deletion}}}), c.store.db.Flush()))
		c.crash()
		before := must(c.Apply(replica.Apply{Entries: []*raftpb.Entry{posts}})).Runs[0].Run
		c.spoil(c.tableOf(kindProgress), -20)
		c.restart()
		c.purgeAside(before.Record(2))
		c.force()
		after := must(c.Page("club", 0, must(c.Head("club")).ID.Seq()))
		if after.Len() != 4 || !after.Record(2).Erased() || !bytes.Equal(after.Record(3).Payload(), before.Record(3).Payload()) {
			t.Errorf("behind %v: the post after the deleted one has gone: %.200q", behind, after.Frame("club", nil).Records[len(after.Record(1)):])
		}
	}
}

func (c *onlyCopy) purgeAside(deleted chain.Record) {
	ok(Deletions{c.Shard}.Add(apply.NewTombstone("club", deleted, nil)))
	ok(c.store.AsidePurge().Run(c.t.Context(), network, noCutoff))
}

func TestATraceErasesOnlyItsMessageInAFormerSeat(t *testing.T) {
	t.Parallel()
	former := open(t, vfs.NewMem(), "/data")
	deleted := former.save("club", "deleted", []byte("text"))
	former.save("club", "kept", []byte("text"))
	ok(Deletions{former.Shard}.Add(apply.NewTombstone("club", must(former.Page("club", 0, 1)).Record(1), nil).Under(deleted.Stamp() + 1)))
	ok(former.store.EraseInFormerSeat(t.Context(), former.number, expiry.Cutoff{}, unhindered))
	if posts := must(former.Page("club", 0, 2)); !posts.Record(1).Erased() || posts.Record(2).Erased() {
		t.Errorf("the seat has %q and %q", posts.Record(1), posts.Record(2))
	}
}
