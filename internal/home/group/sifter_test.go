package group

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// strandedTexts returns the payloads of a node's stranded posts, with a question mark after each doubtful one.
func (n *node) strandedTexts() (texts []string) {
	for _, post := range must(n.host.Load().sifter.Files(0).Page(stranded.Place{}, 1<<30)) {
		texts = append(texts, string(post.Record.Payload())+map[bool]string{false: "?"}[post.Due()])
	}
	return texts
}

// wantSifted waits until a node says that it has sifted everything, and then looks only once.
func (c *cluster) wantSifted(n *node, want ...string) {
	c.t.Helper()
	var state stranded.State
	c.await(n.name+" to have sifted", func() bool {
		state = n.host.Load().sifter.State(0)
		return !state.Unsifted && state.Epoch == c.netmap.Shards[0].Epoch
	})
	if got := n.strandedTexts(); !slices.Equal(got, want) || state.Due+state.Doubtful != len(want) {
		c.t.Errorf("%s keeps %q and counts %+v, want %q", n.name, got, state, want)
	}
}

// leaveBehind forces a shard from a seat that has only the post "shared". It returns the two stopped holders that have some more.
func leaveBehind(t *testing.T, texts ...string) (c *cluster, away []*node, ids []chain.ID) {
	c = startOnDisk(t, 5)
	c.wantHistory("club", []chain.ID{c.save("club", "shared", []byte("shared"))}, c.nodes[:3]...)
	c.stop(c.nodes[0])
	for _, text := range texts {
		ids = append(ids, c.save("club", text, []byte(text)))
	}
	for _, n := range c.nodes[1:3] {
		c.history(n, "club")
	}
	c.stop(c.nodes...)
	c.forceOnto(c.nodes[0], c.nodes[3], c.nodes[4])
	return c, c.nodes[1:3], ids
}

// reseat forces the shard again, with a stopped node in its third seat.
func (c *cluster) reseat(n *node) {
	c.publish(func(m *netmap.Map) {
		shard := &m.Shards[0]
		shard.Seats[2], shard.Since[2] = n.name, m.Version
		shard.Epoch++
	})
}

func TestAReturningHolderKeepsWhatTheShardLacksUntilItIsSettled(t *testing.T) {
	t.Parallel()
	c, away, ids := leaveBehind(t, "first-text", "second-text", "third-text")
	n := away[0]
	c.logPost(n, "logged-text")
	c.start(n)
	c.wantSifted(n, "first-text", "second-text", "third-text", "logged-text")

	retry := newSend("club", "first-text", []byte("first-text"))
	retry.Epoch = 1
	now := chain.IDFromBytes(c.send(retry).Id)
	other := newSend("club", "second-text", []byte("another payload"))
	other.Epoch = 1
	c.send(other)
	c.await("the holders to answer", func() bool { return n.host.Load().sifter.AskAgain(t.Context(), 0) == nil })
	c.wantSifted(n, "second-text", "third-text", "logged-text")

	must(n.host.Load().sifter.Files(0).GiveUp(1, func(post stranded.Post) bool { return post.Record.ID() == ids[2] }))
	c.stop(n)
	c.start(n)
	c.wantSifted(n, "second-text", "logged-text")

	c.await("the first ID to delete the retry", func() bool { return c.tryDeleting(ids[0], "moderator").Problem == nil })
	if kept := c.history(c.nodes[3], "club")[now.Seq()-1]; !kept.Erased() {
		t.Error("the deletion has missed the retry")
	}
}

func TestAnErasureTakesTheTextOutOfStrandedPosts(t *testing.T) {
	t.Parallel()
	c, away, _ := leaveBehind(t, "a stranded secret")
	n := away[0]
	c.start(n)
	c.wantSifted(n, "a stranded secret")
	c.served.Store(true)
	c.erase(newSend("club", "", nil).Content.User)
	c.await("the post to go", func() bool { return len(must(filepath.Glob(n.dir+"/stranded/0/*"))) == 0 })
	c.stop(n)
	c.start(n)
	c.wantSifted(n)
}

func TestACopyCountsAsUnsiftedWhileFewerThanTwoHoldersAnswer(t *testing.T) {
	t.Parallel()
	c, away, _ := leaveBehind(t, "later")
	c.stop(c.nodes[3], c.nodes[4])
	n := away[0]
	c.start(n)
	h := n.host.Load()
	if err := h.sifter.siftLeftovers(t.Context(), h.store); err == nil {
		t.Error("one holder's word was enough")
	}
	if state := h.sifter.State(0); !state.Unsifted || !state.UnsiftedEnded {
		t.Errorf("its state is %+v", state)
	}
	c.start(c.nodes[3], c.nodes[4])
	c.wantSifted(n, "later")
}

// Or else `network remove` would retire a bridge that has not looked.
func TestAClosedStoreCountsAsUnsifted(t *testing.T) {
	t.Parallel()
	c, away, _ := leaveBehind(t)
	n := away[0]
	c.start(n)
	c.wantSifted(n)
	sifter := n.host.Load().sifter
	if c.stop(n); !sifter.State(0).UnsiftedEnded {
		t.Errorf("its state is %+v", sifter.State(0))
	}
}

// The disks are as after a rollback to just before the post. See journal/bugs/former-seats-log-deleted-uncompared.md.
func TestAPostInAFormerFollowersLogOutlastsItsData(t *testing.T) {
	t.Parallel()
	c, former := returnUnseated(t, 2)
	c.await("the copy to go", func() bool { _, held := former.copyOfShard(); return !held })
	if c.wantSifted(former, "last?"); former.host.Load().Emptied() {
		t.Error("the bridge says that its folder has no message")
	}
}

// See journal/bugs/quick-force-discards-second-history.md, seats-force-discards-refill-after-shedding.md and kept-refill-blocks-refill.md.
func TestASeatKeepsOfTheCopyThatAForceReplacesWhatTheSurvivorLacksAndNoMore(t *testing.T) {
	t.Parallel()
	for _, staged := range []bool{false, true} {
		for _, texts := range [][]string{nil, {"one", "two"}} {
			t.Run(fmt.Sprint("staged: ", staged, texts), func(t *testing.T) {
				t.Parallel()
				c, away, _ := leaveBehind(t, texts...)
				n := away[0]
				if staged {
					c.unfinishRefill(n)
				}
				c.reseat(n)
				c.start(n)
				c.awaitCleared(n)
				c.wantSifted(n, texts...)
				if n.hasSetAside() {
					t.Error("the old copy takes room beside the new one")
				}
			})
		}
	}
}

func TestACopyThatCannotBeSiftedBeforeItsRefillIsKeptUntilItHasBeen(t *testing.T) {
	t.Parallel()
	c, away, _ := leaveBehind(t, "one", "two")
	n := away[0]
	obstacle := filepath.Join(n.dir, stranded.FolderName)
	must(0, os.WriteFile(obstacle, nil, 0o600))
	c.reseat(n)
	c.served.Store(true)
	c.start(n)
	c.awaitCleared(n)
	if c.wantAsideToStay(n, "its posts are nowhere else"); !n.host.Load().sifter.State(0).UnsiftedEnded {
		t.Error("the bridge says that it has sifted everything")
	}
	must(0, os.Remove(obstacle))
	c.await("the folder to go", func() bool { return !n.hasSetAside() })
	c.wantSifted(n, "one", "two")
}

func TestDamagedDataIsSiftedWithItsLog(t *testing.T) {
	t.Parallel()
	c, away, _ := leaveBehind(t, "one", "two")
	n := away[0]
	c.logPost(n, "logged")
	n.wreck()
	c.start(n)
	c.wantSifted(n, "one", "two", "logged")
}

// See journal/bugs/kept-refill-blocks-refill.md.
func TestAShortDiskShedsSiftedTablesOfAnEndedEpoch(t *testing.T) {
	t.Parallel()
	c, away, _ := leaveBehind(t, "one", "two")
	n := away[0]
	c.stop(c.nodes...)
	c.crowd(n)
	c.start(c.nodes[0], c.nodes[3], c.nodes[4], n)
	c.await("the room to be freed", func() bool { return !n.host.Load().DiskLow() })
	c.wantSifted(n, "one", "two")
}

// See journal/bugs/shedding-deletes-last-sound-copy.md.
func TestAShortDiskKeepsARecordThatHasRottedAtBothOtherHolders(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	var ids []chain.ID
	for i := range 4 {
		ids = append(ids, c.save("club", fmt.Sprint(i), make([]byte, 64<<10)))
	}
	c.wantHistory("club", ids, c.nodes...)
	c.stop(c.nodes...)
	// Only in a record does the sender's key follow the ID.
	victim, record := c.nodes[2], append(ids[1][:], make([]byte, 32)...)
	for _, n := range c.nodes[:2] {
		c.rot(n, record)
		c.stop(n)
	}
	c.crowd(victim)
	victim.fs = &crowdedDisk{FS: vfs.Default}
	c.start(c.nodes...)
	hasRecord := func(table string) bool {
		data, _ := os.ReadFile(table)
		return bytes.Contains(data, record)
	}
	for end := time.Now().Add(10 * asideInterval); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if !slices.ContainsFunc(must(filepath.Glob(victim.dir+"/damaged-1/*.sst")), hasRecord) {
			t.Fatal("the record's last sound copy has been deleted")
		}
	}
}

// The disks are as after a rollback of the two others to just before the post. See journal/bugs/raft-overwrites-logged-post.md.
func TestALoggedPostOutlastsTheHistoryThatReplacesItsEntry(t *testing.T) {
	t.Parallel()
	for _, bySnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("by a snapshot: ", bySnapshot), func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			ids := []chain.ID{c.save("club", "shared", nil)}
			c.wantHistory("club", ids, c.nodes...)
			n := c.awaitLeader()
			c.stop(n)
			c.logPost(n, "overwritten")
			c.logPost(n, "retried")
			ids = append(ids, c.save("club", "other", nil), c.save("club", "retried", []byte("retried")))
			for _, other := range c.followers(n) {
				c.wantHistory("club", ids, other)
				if s := other.host.Load().seat(0); bySnapshot {
					applied := s.status().Applied
					c.await("the log to be dropped", func() bool { return s.forgetLog(applied) })
				}
			}
			c.start(n)
			c.awaitCleared(n)
			c.wantHistory("club", ids, n)
			if kept := n.strandedTexts(); !slices.Contains(kept, "overwritten?") {
				t.Fatalf("it keeps %q", kept)
			}
			c.await("the retried post to be settled", func() bool { return slices.Equal(n.strandedTexts(), []string{"overwritten?"}) })
		})
	}
}
