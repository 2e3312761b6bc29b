package group

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func (n *node) copyOfShard() (epoch uint32, held bool) {
	own := must(n.host.Load().store.Copy(0))
	return own.Epoch, own.Index > 0
}

// wantLeftoverToStay lets the shard be whole and served, which is all that a copy's deletion needs besides the holders' word.
func (c *cluster) wantLeftoverToStay(n *node) {
	c.t.Helper()
	c.publish(func(m *netmap.Map) { m.Shards[0].Seen = m.Version })
	c.served.Store(true)
	time.Sleep(8 * spaceInterval)
	if _, held := n.copyOfShard(); !held {
		c.t.Fatal("the copy has been deleted")
	}
}

func TestACopyWithAMessageThatARollbackLostIsNotDeleted(t *testing.T) {
	for name, since := range map[string][]string{"fewer": nil, "as many": {"c"}, "more": {"c", "d"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 4)
			seats, former := c.nodes[:3], c.nodes[3]
			c.save("club", "a", nil)
			c.stop(seats...)
			for _, n := range seats {
				must(0, os.CopyFS(n.dir+".snapshot", os.DirFS(n.dir)))
			}
			c.start(seats...)
			c.save("club", "lost", nil)
			c.history(seats[2], "club")
			c.stop(c.nodes...)
			former.dir = seats[2].dir
			for _, n := range seats {
				n.dir += ".snapshot"
			}
			c.start(c.nodes...)
			c.awaitCleared(seats...)
			for _, key := range since {
				c.save("club", key, nil)
			}
			c.wantLeftoverToStay(former)

			c.await("the database's note", func() bool {
				note, _ := os.ReadFile(former.dir + "/db/epochs.1")
				return strings.Contains(string(note), "unique")
			})
			c.stop(former)
			former.wreck()
			c.start(former)
			c.wantAsideToStay(former, "a rollback has lost some of it")
		})
	}
}

func TestARestoredBackupWithoutASeatIsNotDeleted(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	seatless, backup := c.nodes[3], t.TempDir()+"/backup"
	c.save("club", "a", nil)
	c.history(c.nodes[2], "club")
	must(0, c.nodes[2].host.Load().Backup(t.Context(), backup))
	c.stop(seatless)
	seatless.dir = backup
	c.start(seatless)
	c.wantLeftoverToStay(seatless)
}

func TestHealingOverwritesACopyFromBeforeAForceOnlyIfTheForceLostNothingOfIt(t *testing.T) {
	for name, lossy := range map[string]bool{"lossy": true, "lossless": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 5)
			former, survivor := c.nodes[0], c.nodes[2]
			c.save("club", "a", nil)
			c.history(survivor, "club")
			if c.stop(survivor); lossy {
				c.save("club", "lost", nil)
			}
			c.history(former, "club")
			c.stop(c.nodes...)
			c.forceOnto(c.nodes[2:]...)
			c.served.Store(true)
			c.start(former)
			heals := func() bool {
				c.awaitLeader().host.Load().Obey(healer.Order{From: identity.Of(c.nodes[4].key), To: identity.Of(former.key), Asked: c.netmap.Shards[0].Asked()})
				epoch, _ := former.copyOfShard()
				return epoch > 0
			}
			if !lossy {
				c.await("healing to take the bridge", heals)
			}
			for until := time.Now().Add(3 * time.Second); lossy && time.Now().Before(until); time.Sleep(comparePoll) {
				if heals() {
					t.Fatal("healing has overwritten the only copy of a message")
				}
			}
		})
	}
}
