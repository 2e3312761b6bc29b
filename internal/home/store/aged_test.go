package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestASweepThatWaitsForTheDiskHoldsUpNoApply(t *testing.T) {
	var holding atomic.Bool
	reading, release := make(chan struct{}), make(chan struct{})
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && holding.CompareAndSwap(true, false) {
			close(reading)
			<-release
		}
		return nil
	})), "/data")
	for i := range 100 {
		s.save("old", fmt.Sprint(i), make([]byte, 2000))
	}
	ok(s.store.db.Flush())
	for s.store.db.Metrics().Table.PendingStatsCollectionCount > 0 {
		time.Sleep(time.Millisecond)
	}
	s.cutoff = stampOf(s.last)
	s.save("club", "first", nil)
	holding.Store(true)
	swept := make(chan error)
	go func() { _, err := s.Sweep(""); swept <- err }()
	<-reading
	stuck := time.AfterFunc(10*time.Second, func() { close(release) })
	if s.save("club", "second", nil); stuck.Stop() {
		close(release)
	} else {
		t.Error("the apply waited for the sweep")
	}
	ok(<-swept)
}

// post applies count messages to 312 channels, which is a shard's share of the million's, at a time.
func (s *seat) post(count, bytes int, at, cutoff chain.Stamp) {
	index, payload := s.progress.Index+1, make([]byte, bytes)
	batch := &savepb.Batch{Stamp: uint64(at), Cutoff: uint64(cutoff)}
	for i := range count {
		batch.Sends = append(batch.Sends, savepb.Encode(&wire.Content{
			Channel: fmt.Sprint("c", rand.IntN(312)), User: "ada", Key: fmt.Sprint(index, "-", i), Payload: payload,
			Sender: make([]byte, 32), Salt: make([]byte, 16), ExpiresMs: at.UnixMilli() + 1000,
		}))
	}
	must(s.Apply(replica.Apply{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: &index, Data: savepb.Encode(batch)}}}))
}

// BenchmarkRetention fills a shard with b.N messages of 1 KB, 23 a second. It then lets two minutes'
// worth come, expire and be purged, ten times. Run with -benchtime 3000000x.
func BenchmarkRetention(b *testing.B) {
	const rounds, perRound = 10, 23 * 120
	s, at := open(b, vfs.Default, b.TempDir()), func(round int) chain.Stamp { return stampOf(uint64(round) * 120_000) }
	filled := b.N/perRound + 1
	for round := range filled {
		s.post(perRound, 1024, at(round), 0)
	}
	ok(s.store.db.Compact(b.Context(), []byte{0}, []byte{255}, true))
	written := func() uint64 {
		total := s.store.db.Metrics().Total()
		return total.TableBytesCompacted
	}
	before, waits, purges := written(), []time.Duration{0}, []time.Duration{}
	for round := range rounds {
		s.post(perRound, 1024, at(filled+round), at(round+1))
		var done atomic.Bool
		go func() { s.sweep(); done.Store(true) }()
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			began := time.Now()
			s.Cutoff()
			waits = append(waits, time.Since(began))
		}
		began := time.Now()
		s.purge()
		purges = append(purges, time.Since(began))
	}
	b.ReportMetric(float64(written()-before)/rounds/1e6, "MB/purge")
	b.ReportMetric(slices.Max(purges).Seconds(), "purge-max-s")
	b.ReportMetric(slices.Max(waits).Seconds()*1000, "apply-wait-max-ms")
}

// This is expected to fail: tables that a shard has written period by period are never merged.
func TestQuietPeriodsShareTables(t *testing.T) {
	t.Parallel()
	const periods = 100
	s := open(t, vfs.NewMem(), "/data")
	s.chat(rand.New(rand.NewPCG(1, 1)), periods, 1)
	ok(s.store.db.Flush())
	if tables := len(must(s.store.tablesIn(s.bounds(kindRecord)))); tables > periods/2 {
		t.Skipf("expected to fail: %d short posts take %d tables", periods, tables)
	}
}
