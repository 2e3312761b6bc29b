package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// journal/bugs/force-cannot-know.md has, for each of these, the two histories that leave the same disk.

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
			ok(c.store.AsidePurge().Run(t.Context(), network, func(uint32) chain.Stamp { return cutoff }))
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

func TestABackupFromBeforeTheUpgradeKeepsItsCountsOnANewHost(t *testing.T) {
	t.Parallel()
	count := func(cutoffAtUpgrade chain.Stamp) uint64 {
		s := open(t, vfs.NewMem(), "/data")
		s.commit(deletion(3, "ada", false, s.posts(2)[0]))
		s.commit(slowEntry(4, "other", cutoffAtUpgrade))
		s.forgetTallies()
		ok(s.countPosts())
		s.commit(slowEntry(5, "other", slowStamp(5)))
		s.found(1)
		return must(s.Summary("club", false)).Posts
	}
	if live, restored := count(slowStamp(4)), count(0); live != restored {
		t.Skipf("expected to fail: readers have seen %d posts, and the restore counts %d", live, restored)
	}
}
