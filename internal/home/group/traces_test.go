package group

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARestoreThatUndoesARetentionUndoesNoDeletion(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"at the force": false, "after the force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4, 1)
			c.beginAndStopSpares()
			survivor, keeper := c.nodes[0], c.nodes[2]
			ids := []chain.ID{c.save("club", "erased", []byte("1")), c.save("club", "deleted", []byte("2")), c.save("club", "kept", []byte("3"))}
			c.wantHistory("club", ids, c.nodes[:3]...)
			must(0, survivor.host.Load().Backup(t.Context(), "/backup"))
			c.wantHistory("club", append(ids, c.delete(ids[1])), keeper)
			// As from an operator's folder, with no tombstone of the post.
			must(0, keeper.host.Load().store.Deletions(0).Add(apply.NewErasure("ada", ids[0])))
			c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
			c.await("the tombstone to expire", func() bool {
				return !slices.ContainsFunc(keeper.tombstones(), func(t apply.Tombstone) bool { return t.Channel == "club" })
			})
			c.stop(c.nodes...)
			c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 0 })
			survivor.dir, c.nodes[1].dir = "/backup", "/new"
			if late {
				c.forceOnto(survivor, c.nodes[1], c.nodes[3])
				c.start(keeper)
				c.await("the deletions", func() bool { return len(c.history(survivor, "club")) == 5 })
			} else {
				c.forceOnto(survivor, c.nodes[1], keeper)
			}
			got := c.history(survivor, "club")
			if len(got) != 5 || !got[0].Erased() || !got[1].Erased() || got[2].Erased() || got[4].Kind() != wire.Kind_KIND_DELETION {
				t.Errorf("the channel has %q", got)
			}
		})
	}
}

func TestALiveBridgeKeepsTheDeletionsInPlaceOfADeadKeeper(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, 1)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes[:3]...)
	dead := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == keepersOf(c.netmap, 0)[netmap.Seats].Name })
	c.stop(c.nodes[dead])
	c.delete(c.save("club", "secret", nil))
	c.awaitTombstones(1, slices.Delete(slices.Clone(c.nodes), dead, dead+1)...)
	c.start(c.nodes[dead])
	c.awaitTombstones(1, c.nodes[dead])
	c.await("the stand-in to let go", func() bool {
		return slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.tombstones()) == 0 })
	})
}

func TestALeaderDeletesTheFirstCopyOfARetryThatLeftAnOldTrace(t *testing.T) {
	t.Parallel()
	for name, late := range map[string]bool{"at the force": false, "after the force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			survivor := c.nodes[0]
			c.wantHistory("club", []chain.ID{c.save("club", "deleted", []byte("1")), c.save("club", "kept", []byte("2"))}, survivor)
			first := c.history(survivor, "club")[0]
			tell := func() { must(0, survivor.host.Load().store.Deletions(0).Add(oldTraceOfRetry(first, time.Minute))) }
			if !late {
				tell()
			}
			c.stop(c.nodes...)
			c.publish(func(m *netmap.Map) { m.Shards[0].Epoch = 1 })
			if c.forceOnto(c.nodes...); late {
				tell()
				// Another seat can find the post before this one has tried the next.
				c.await("the deletion", func() bool {
					host := survivor.host.Load()
					if run, problem := host.Page("club", host.seat(0).status().Epoch, 0, 1); problem == nil && !run.Record(1).Erased() {
						t.Fatalf("it serves %q", run.Record(1).Payload())
					}
					_, problem := host.Page("club", host.seat(0).status().Epoch, 0, 2)
					return problem == nil
				})
			}
			if got := c.history(survivor, "club"); len(got) != 3 || !got[0].Erased() || got[1].Erased() {
				t.Errorf("the channel has %q", got)
			}
		})
	}
}

// oldTraceOfRetry is what 0.8.3 kept if another history had lost a post, saved its retry with a fresh salt in epoch 1, and deleted that.
func oldTraceOfRetry(first chain.Record, later time.Duration) apply.Tombstone {
	retry := chain.Fields{
		ID: chain.NewID(chain.StampAt(first.ID().Time().Add(later)), 0, 1, 1), User: "ada", Key: string(first.Key()), Payload: first.Payload(), Salt: first.Salt(),
	}
	for salt := range chain.Redated(first.Salt(), retry.ID.Stamp()) {
		retry.Salt = salt
	}
	trace := apply.NewTombstone("club", chain.AppendRecord(nil, retry), nil).Under(retry.ID.Stamp() + 1).Message
	return apply.NewTombstone("", chain.AppendRecord(nil, chain.Fields{ID: trace.ID(), User: string(trace.User()), Key: string(trace.Key())}), nil)
}

// forceBeforeASearch forces a shard whose oldest post has old traces. The search hashes 400 MB for each later post, and tries those first.
func forceBeforeASearch(t *testing.T, laterPosts int) *cluster {
	c := startCluster(t, 1)
	survivor, ids := c.nodes[0], []chain.ID{c.save("club", "deleted", []byte("1"))}
	for i := range laterPosts {
		ids = append(ids, c.save("club", fmt.Sprint(i), make([]byte, 15_000)))
	}
	c.wantHistory("club", ids, survivor)
	first := c.history(survivor, "club")[0]
	for i := range time.Duration(20) {
		must(0, survivor.host.Load().store.Deletions(0).Add(oldTraceOfRetry(first, time.Minute+i*time.Hour)))
	}
	c.stop(c.nodes...)
	c.publish(func(m *netmap.Map) {
		m.Shards[0].Epoch, m.Shards[0].Survivor, m.Shards[0].Empty = 2, survivor.name, true
	})
	c.start(c.nodes...)
	return c
}

func TestAForceWaitsForTheSearchByOldTracesUnlessItsOrderSkipsThat(t *testing.T) {
	t.Parallel()
	c := forceBeforeASearch(t, 300)
	status := func() Status { return c.nodes[0].host.Load().seat(0).status() }
	c.await("the survivor to wait or begin", func() bool { return status().Cleared || status().Waiting == replica.WaitingForTraceSearch })
	if status().Cleared {
		t.Fatalf("the epoch has begun, and serves %q", c.history(c.nodes[0], "club")[0].Payload())
	}
	c.skipsSearch.Store(true)
	c.awaitCleared(c.nodes...)
	c.save("other", "new", []byte("new"))
	for _, n := range c.nodes {
		if got := c.history(n, "other"); len(got) != 1 {
			t.Errorf("%s has %d posts of the new epoch", n.name, len(got))
		}
	}
	if run, problem := c.nodes[0].host.Load().Page("club", 2, 0, 1); problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("the history that is still to be searched gives %d posts and %v", run.Len(), problem)
	}
}

// It runs alone, since it waits for 2.4 GB to be hashed.
func TestAnEpochBeginsWithoutTheTextThatASearchOfSeveralTurnsHasFound(t *testing.T) {
	c := forceBeforeASearch(t, 6)
	c.awaitCleared(c.nodes...)
	if got := c.history(c.nodes[0], "club"); !got[0].Erased() || got[1].Erased() {
		t.Errorf("the first post is erased: %v, and the second: %v", got[0].Erased(), got[1].Erased())
	}
}
