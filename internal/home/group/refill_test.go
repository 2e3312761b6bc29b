package group

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
)

// slowLog makes a refill last, as gigabytes would.
type slowLog struct {
	vfs.FS
	slow *atomic.Bool
}

type slowSyncs struct {
	vfs.File
	slow *atomic.Bool
}

func (d slowLog) Unwrap() vfs.FS { return d.FS }

func (d slowLog) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return slowSyncs{file, d.slow}.ifLog(name), err
}

func (d slowLog) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.ReuseForWrite(from, to, category)
	return slowSyncs{file, d.slow}.ifLog(to), err
}

func (f slowSyncs) ifLog(name string) vfs.File {
	if strings.HasSuffix(name, ".log") {
		return f
	}
	return f.File
}

func (f slowSyncs) SyncData() error {
	if f.slow.Load() {
		time.Sleep(150 * time.Millisecond)
	}
	return f.File.SyncData()
}

// refillSlowly empties a node's disk and starts it again. The refill speeds up once slow is cleared.
func (c *cluster) refillSlowly(n *node) (slow *atomic.Bool) {
	c.stop(n)
	must(0, os.RemoveAll(n.dir))
	slow = new(atomic.Bool)
	slow.Store(true)
	n.fs = slowLog{vfs.Default, slow}
	c.start(n)
	return slow
}

// rot flips one bit of each table that holds some text, while the node is stopped.
func (c *cluster) rot(n *node, text []byte) {
	c.stop(n)
	c.start(n) // Opening turns the write-ahead log into tables.
	c.stop(n)
	flipped := false
	for _, name := range must(filepath.Glob(n.dir + "/db/*.sst")) {
		if data := must(os.ReadFile(name)); bytes.Contains(data, text) {
			data[bytes.Index(data, text)] ^= 1
			flipped = true
			must(0, os.WriteFile(name, data, 0o600))
		}
	}
	if !flipped {
		c.t.Fatalf("no table has %q", text)
	}
	c.start(n)
}

func (c *cluster) wantNothingSetAside(n *node) {
	if _, err := os.Stat(n.dir + "/damaged-1"); err == nil {
		c.t.Errorf("%s has set its whole database aside", n.name)
	}
}

// A refill is the first reader of a shard's old tables. Only in a record does the sender's key follow the ID.
func TestOneRottenBlockDoesNotStallARefill(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	var old [5][]chain.ID
	for i := range old {
		old[i] = c.fill(fmt.Sprint("old-", i))
	}
	rotten, lost := c.nodes[0], c.nodes[2]
	c.rot(rotten, append(old[1][50][:], make([]byte, 32)...))
	c.awaitCleared(c.nodes...)
	c.await("the first seat to lead", func() bool { return c.leader(0) == rotten })
	defer c.refillSlowly(lost).Store(false)
	var longest time.Duration
	for i := 0; !lost.host.Load().Status()[0].Cleared; i++ {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		for ack := c.trySave(ctx, 0, newSend("club", fmt.Sprint(i), nil)); ack != nil && ack.Problem != nil; {
			ack = c.trySave(ctx, 0, newSend("club", fmt.Sprint(i), nil))
		}
		cancel()
		longest = max(longest, time.Since(began))
		time.Sleep(50 * time.Millisecond)
	}
	if longest > 5*time.Second {
		t.Errorf("the shard saved nothing for %v", longest)
	}
	c.wantNothingSetAside(rotten)
	c.wantHistory("old-1", old[1], c.nodes...)
}

// The first seat is handed the lead back 5 s after it is fit, also in the middle of a refill.
func TestARefillKeepsItsProgressThroughAHandOver(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	var ids [4][]chain.ID
	for i := range ids {
		ids[i] = c.fill(fmt.Sprint("club-", i))
	}
	lost := c.nodes[2]
	slow := c.refillSlowly(lost)
	sent := func() (total float64) {
		for _, n := range c.nodes[:2] {
			total += counted(n.host.Load().metrics.snapshotBytes)
		}
		return total
	}
	const whole = len(ids) * 3 * replica.MostKeepBytes
	// The processors set the pace, so only a refill that stands still is given up on.
	for before := sent(); before <= float64(whole)*3/4; before = sent() {
		c.await("the refill to go on", func() bool { return sent() > before })
	}
	must(0, c.awaitLeader().host.Load().HandOver(t.Context()))
	slow.Store(false)
	c.awaitCleared(lost)
	if sent() > 1.25*float64(whole) {
		t.Errorf("a refill of %d MB sent %.0f MB", whole>>20, sent()/(1<<20))
	}
	for i := range ids {
		c.wantHistory(fmt.Sprint("club-", i), ids[i], lost)
	}
}

// A starved machine can make one mending outlast a read's wait for it. Only a slow product makes them all.
func TestAReadThatMeetsDamageIsAnswered(t *testing.T) {
	t.Parallel()
	for range 8 {
		if readsUntilMended(t) == 1 {
			return
		}
	}
	t.Error("no mending was quick enough for the read that had met the damage")
}

func readsUntilMended(t *testing.T) (reads int) {
	c := startOnDisk(t, 3)
	ids, rotten := []chain.ID{c.save("club", "a", []byte("hello")), c.save("club", "b", nil)}, c.nodes[1]
	c.wantHistory("club", ids, rotten)
	c.rot(rotten, ids[0][:])
	c.awaitCleared(rotten)
	c.await("a page", func() bool {
		reads++
		host, began, mendedInTime := rotten.host.Load(), time.Now(), make(chan bool, 1)
		look := time.AfterFunc(mendWait/2, func() {
			_, err := host.seat(0).disk.Page("club", 0, 2)
			mendedInTime <- err == nil && time.Since(began) < mendWait*2/3
		})
		run, problem := host.Page("club", 0, 0, 2)
		took, missed := time.Since(began), !look.Stop() && <-mendedInTime
		if problem != nil && (missed || took < mendWait || !strings.Contains(problem.Detail, store.ErrRotten.Error())) {
			t.Fatalf("after %v, with the table mended in time (%v): %v", took, missed, problem)
		}
		if problem == nil && (run.Len() != 2 || run.Record(1).ID() != ids[0] || run.Record(2).ID() != ids[1]) {
			t.Fatalf("the page has %d messages, or the wrong ones", run.Len())
		}
		return problem == nil
	})
	c.wantHistory("club", ids, rotten)
	c.wantNothingSetAside(rotten)
	return reads
}

// The ID lies in the record's table and in the send key's. Nothing reads the first, and a repeat reads both.
func TestDamageThatNobodyReadsIsFoundAndMended(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids := []chain.ID{c.save("club", "a", []byte("hello")), c.save("club", "b", nil)}
	rotten := c.nodes[1]
	c.wantHistory("club", ids, rotten)
	c.rot(rotten, ids[0][:])
	c.await("both tables to be mended", func() bool { return counted(rotten.host.Load().metrics.mended) == 2 })
	c.wantNothingSetAside(rotten)
	c.stop(c.nodes[0])
	must(0, c.nodes[2].host.Load().HandOver(t.Context()))
	if id := c.save("club", "a", []byte("hello")); id != ids[0] {
		t.Errorf("a repeat got %v", id)
	}
	c.wantHistory("club", ids, rotten)
}
