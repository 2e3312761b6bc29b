package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestACopyTellsItsAppliedAndLoggedDeletionsAndNoneThatWouldFail(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	var ids []chain.ID
	for index := uint64(1); index <= 4; index++ {
		ids = append(ids, s.commit(slowEntry(index, "club", 0)).ID)
	}
	known := s.commit(deletion(5, "ada", false, ids[0])).ID
	s.commit(deletion(6, "ada", false, ids[1]))
	ok(s.Write([]*replica.Write{{Entries: []*raftpb.Entry{deletion(7, "ada", false, ids[2]), deletion(8, "eve", false, ids[3])}}}))
	var applied []replica.Deletion
	ok(s.store.EachDeletion(s.number, known.Stamp(), 1, func(some []replica.Deletion) error {
		applied = append(applied, some...)
		return nil
	}))
	var told []chain.ID
	for _, d := range append(applied, must(s.LoggedDeletions())...) {
		told = append(told, d.Record.Deletes())
	}
	if !slices.Equal(told, ids[1:3]) {
		t.Errorf("it tells %v, and not %v", told, ids[1:3])
	}
}
