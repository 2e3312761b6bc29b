package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAFailedPostBehindAnExpiredOneStaysFailedInARecovery(t *testing.T) {
	t.Parallel()
	for name, cutoff := range map[string]chain.Stamp{"with its text": stampOf(1<<20 + 2), "expired too": stampOf(3 << 20)} {
		t.Run(name, func(t *testing.T) {
			c := newOnlyCopy(t)
			c.post(1, "club")
			failed := changeSends(c.logged("club"), func(_ int, send *wire.Content) {
				send.Behind = &wire.Behind{Key: label("club", 1)[1:], Salt: bytes.Repeat([]byte{2}, chain.SaltBytes)}
			})
			ok(c.Write([]*replica.Write{{Entries: []*raftpb.Entry{failed}, Sync: true}}))
			c.setAside()
			ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) expiry.Cutoff { return expiry.Cutoff{All: cutoff} }))
			if c.force(); must(c.Head("club")).ID.Seq() != 1 {
				t.Error("a post that was out of order has been saved")
			}
		})
	}
}

func TestLostFirstMessagesDoNotPassForExpiredUnderRetention(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	c.commit(slowEntry(1, "other", slowStamp(0)))
	ok(c.store.db.Delete(c.keyOf("club", c.posts(2)[0]), nil))
	ok(c.store.db.Delete(c.channelKey("club"), nil))
	c.setAsideWithoutKinds("l")
	if c.force(); c.span(&wire.Query{Channel: "club"}).ExpiredThrough > 0 || !must(c.Page("club", 0, 1)).Record(1).Lost() {
		t.Error("a message from after the cutoff is said to have expired")
	}
}

func TestThePeriodsOfAChannelShowThatItsLostFirstMessagesHadNotExpired(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	for index := uint64(1); index <= 12; index++ {
		c.commit(slowEntry(index, "club", min(slowStamp(index-1), slowStamp(2))))
	}
	c.sweep()
	records := must(c.Page("club", 1, 12))
	// The cutoff lies within its period, so that shows nothing.
	surely := uint64(2)
	for periodOf(records.Record(surely).ID().Stamp()) == periodOf(slowStamp(2)) {
		surely++
	}
	for seq := uint64(2); seq < 12; seq++ {
		ok(c.store.db.Delete(c.keyOf("club", records.Record(seq).ID()), nil))
	}
	ok(c.store.db.Delete(c.channelKey("club"), nil))
	c.setAsideWithoutKinds("kl")
	c.force()
	if expired := c.span(&wire.Query{Channel: "club"}).ExpiredThrough; expired != surely-1 || !must(c.Page("club", surely-1, surely)).Record(surely).Lost() {
		t.Errorf("seqs through %d are said to have expired, and %d had surely not", expired, surely)
	}
}

func TestNothingPassesForExpiredInANetworkWithoutRetention(t *testing.T) {
	t.Parallel()
	c := newOnlyCopy(t)
	ok(c.store.db.Delete(c.keyOf("club", c.posts(2)[0]), nil))
	c.setAsideWithoutKinds("ciklp")
	if c.force(); c.span(&wire.Query{Channel: "club"}).ExpiredThrough > 0 || !must(c.Page("club", 0, 1)).Record(1).Lost() {
		t.Error("a message is said to have expired")
	}
}

func TestABackupFromBeforeTheUpgradeKeepsItsCountsOnANewHost(t *testing.T) {
	t.Parallel()
	upgraded := func(cutoffAtUpgrade chain.Stamp) *seat {
		s := open(t, vfs.NewMem(), "/data")
		s.commit(deletion(3, "ada", false, s.posts(2)[0]))
		s.commit(slowEntry(4, "other", cutoffAtUpgrade))
		s.forgetTallies()
		ok(s.countPosts())
		return s
	}
	live, restored, m, later := upgraded(slowStamp(4)), upgraded(0), forced(), slowEntry(5, "other", slowStamp(5))
	live.commit(later)
	m.Shards[live.number].Uncounted, restored.store.folder.Map = live.Uncounted(), func() *netmap.Map { return m }
	must(restored.Rebuild(&replica.Write{
		Hard: &savepb.Hard{Epoch: 1, BaseTerm: 1, BaseIndex: 6}, Rebuild: &replica.Rebuild{Found: true, Tail: []*raftpb.Entry{later}},
	}))
	if got, want := must(restored.Summary("club", false)).Posts, must(live.Summary("club", false)).Posts; got != want {
		t.Errorf("readers have seen %d posts, and the restore counts %d", want, got)
	}
}
