package group

import (
	"bytes"
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// fillable is a disk that, while it is full, takes no entries and has room for a purge.
type fillable struct {
	vfs.FS
	full atomic.Bool
}

func (f *fillable) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 100 << 20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30}, nil
}

// startHeldBack starts the bridges, of which the last cannot catch up until it is released.
func (c *cluster) startHeldBack(byFullDisk bool) (release func()) {
	behind, disk := c.nodes[2], &fillable{FS: vfs.Default}
	behind.fs = disk
	disk.full.Store(byFullDisk)
	c.start(behind)
	s := behind.host.Load().seat(0)
	release = func() { disk.full.Store(false) }
	if !byFullDisk {
		s.receiving.Lock()
		release = sync.OnceFunc(s.receiving.Unlock)
	}
	context.AfterFunc(s.ctx, release)
	c.start(c.nodes[:2]...)
	return release
}

func TestDeletedAndExpiredTextLeavesASeatThatCannotCatchUp(t *testing.T) {
	t.Parallel()
	const regretted, other = "a regretted post", "another post"
	for name, how := range map[string]struct{ full, expires bool }{
		"a deletion on a full disk": {full: true}, "a deletion in a refill": {}, "an expiry in a refill": {expires: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startOnDisk(t, 3)
			behind := c.nodes[2]
			ids := []chain.ID{c.save("club", "a", []byte(regretted)), c.save("club", "b", []byte(other))}
			c.wantHistory("club", ids, c.nodes...)
			c.stop(behind)
			if how.expires {
				ids = nil
				c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
			} else {
				ids = append(ids, c.delete(ids[0]))
			}
			// Their purge drops the log, so the third needs a refill.
			c.awaitGone(regretted, c.nodes[:2]...)
			c.stop(c.nodes[:2]...)
			release := c.startHeldBack(how.full)
			c.awaitGone(regretted, behind)
			if behind.rebuilt.Load() > 0 {
				t.Fatal("the seat has caught up")
			}
			release()
			c.awaitCleared(behind)
			if c.wantHistory("club", ids, behind); !how.expires && string(c.history(behind, "club")[1].Payload()) != other {
				t.Error("the other post has lost its text")
			}
			c.wantNothingSetAside(behind)
		})
	}
}

func TestASeatRefillsAfterItsDamagedSpareIsSetAside(t *testing.T) {
	t.Parallel()
	const regretted, kept = "a regretted post", "a post that stays"
	c := stalled{cluster: startOnDisk(t, 3)}
	ids := []chain.ID{c.save("club", "a", []byte(regretted)), c.save("club", "b", []byte(kept))}
	c.wantHistory("club", ids, c.nodes...)
	c.stop(c.nodes...)
	c.survivor = c.nodes[0]
	keeper := c.nodes[2]
	c.force(c.survivor, false)
	c.startUnfillable(keeper)
	c.start(c.nodes[:2]...)
	c.awaitDiscard(keeper)
	for _, path := range (&node{dir: keeper.dir + "/db/spare-0"}).filesWith(kept) {
		data := must(os.ReadFile(path))
		data[bytes.Index(data, []byte(kept))] ^= 1
		must(0, os.WriteFile(path, data, 0o600))
	}
	ids = append(ids, c.delete(ids[0]))
	c.awaitGone(regretted, keeper)
	if c.wantHistory("club", ids, keeper); keeper.hasSpare() {
		t.Error("the spare is still there")
	}
}
