package group

import (
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestASeatStopsAtAnEntryThatItDoesNotUnderstand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	ids, older := []chain.ID{c.save("club", "a", nil)}, c.awaitLeader()
	seat, later := older.host.Load().seat(0), newSend("club", "b", nil).Content
	later.Kind = 100
	data := savepb.Encode(&savepb.Batch{Sends: [][]byte{savepb.Encode(later)}})
	seat.do(func() {
		entry := &raftpb.Entry{Term: new(seat.core.Status().Term), Index: new(seat.core.Committed() + 1), Data: data}
		seat.perform(seat.core.Take())
		seat.jobs.put(stateJob{apply: replica.Apply{Entries: []*raftpb.Entry{entry}}})
	})
	c.await("the seat to stop", func() bool { return strings.Contains(older.host.Load().Status()[0].Waiting, "kind 100") })
	ids = append(ids, c.save("club", "c", nil))
	if head := must(seat.disk.Head("club")).ID; head != ids[0] || len(older.fatal) > 0 || older.host.Load().folder.HoldsDamaged() {
		t.Errorf("the seat is at seq %d, or its bridge has failed or set its data aside", head.Seq())
	}
	c.stop(older)
	c.start(older)
	c.wantHistory("club", ids, c.nodes...)
}
