package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
)

// The post may have been saved by a later leader, or its user may have been erased.
func TestAPurgedPostDoesNotProveThatItsEntryWasCommitted(t *testing.T) {
	cutOffLeader := &rollCall{disk: &disk{hard: &savepb.Hard{Term: 1, Vote: raftID(0)}}, evidence: &evidence{}, peers: &peers{}}
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(5)), Data: savepb.Encode(&savepb.Batch{Erased: []uint32{0}})}
	if cutOffLeader.knowsCommitted(entry) {
		t.Error("a force would save the entry's other posts at their old times, whatever the marks say")
	}
}
