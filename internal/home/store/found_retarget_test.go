package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Where clocks have gone back with a force, a retry can get its lost message's time and seq.
func TestASecondForceDoesNotTurnAnInvalidDeletionOnARetry(t *testing.T) {
	retry := slowEntry(1, "club", 0)
	lost := open(t, vfs.NewMem(), "/data").commit(retry).ID
	tail := []*raftpb.Entry{retry, deletion(2, "ada", false, lost)}
	force := func(s *seat, epoch uint32, tail ...*raftpb.Entry) *seat {
		must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Epoch: epoch}, Rebuild: &replica.Rebuild{Found: true, Tail: tail}}))
		return s
	}
	leader := force(open(t, vfs.NewMem(), "/data"), 1)
	changes := must(leader.Apply(replica.Apply{Epoch: 1, Entries: tail}))
	if got := changes.Outcomes[2][0]; got.Problem.GetCode() != wire.Code_CODE_INVALID {
		t.Fatal("the deletion came to ", got)
	}
	if follower := force(open(t, vfs.NewMem(), "/data"), 1); force(follower, 2, tail...).erased(1) {
		t.Error("the second force has deleted the retry")
	}
}
