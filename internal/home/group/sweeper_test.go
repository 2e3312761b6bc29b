package group

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// coldDisk reads no large payload while it is held.
type coldDisk struct {
	vfs.FS
	held *sync.RWMutex
}

type coldFile struct {
	vfs.File
	held *sync.RWMutex
}

func (d coldDisk) Unwrap() vfs.FS { return d.FS }

func (d coldDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return coldFile{file, d.held}, nil
}

func (f coldFile) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) >= chain.MaxPayloadBytes {
		f.held.RLock()
		defer f.held.RUnlock()
	}
	return f.File.ReadAt(p, offset)
}

func TestSendsAreSavedWhileASweepWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	c, held := startOnDisk(t, 3), new(sync.RWMutex)
	var old []chain.ID
	for i := range 8 {
		old = append(old, c.save("old", fmt.Sprint(i), make([]byte, chain.MaxPayloadBytes)))
	}
	c.wantHistory("old", old, c.nodes...)
	c.stop(c.nodes...)
	for _, n := range c.nodes {
		n.fs = coldDisk{n.fs, held}
	}
	c.start(c.nodes...) // Opening turns the write-ahead log into tables.
	c.awaitCleared(c.nodes...)
	held.Lock()
	release := sync.OnceFunc(held.Unlock)
	defer time.AfterFunc(patience/2, release).Stop()
	defer release()
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	for i := range 40 {
		c.save("club", fmt.Sprint(i), nil)
		time.Sleep(100 * time.Millisecond)
	}
	swept := func() bool {
		view := must(c.nodes[0].host.Load().seat(0).disk.View())
		defer view.Close()
		return slices.ContainsFunc(must(view.MarksAfter("")), func(m *savepb.Mark) bool { return m.Channel == "old" && chain.ID(m.Gone).Seq() == 8 })
	}
	if swept() {
		t.Fatal("the sends waited until the disk had let the sweep through")
	}
	release()
	c.await("the sweep to end", swept)
	if span := c.locate(c.nodes[0], &wire.Query{Channel: "old"}); span.ExpiredThrough != 8 {
		t.Errorf("the channel has %v", span)
	}
}
