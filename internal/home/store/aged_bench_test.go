package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

var (
	agedPosts = flag.Int("aged-posts", 100, "posts in each period of BenchmarkAged's stores")
	agedBytes = flag.Int("aged-bytes", 400, "size of each of those posts")
)

const (
	periodsInTwoDays = 41
	periodsInAMonth  = 618
	periodsInAYear   = 7519
)

// applySends applies one entry, and has the log begin after it.
func (s *seat) applySends(at chain.Stamp, sends ...*wire.Content) {
	batch := &savepb.Batch{Stamp: uint64(at), Cutoff: uint64(s.cutoff), KeysUnused: true}
	for i, send := range sends {
		send.Key, send.ExpiresMs = fmt.Sprint(s.progress.Index, "-", i), at.UnixMilli()+1000
		send.Sender, send.Salt = make([]byte, 32), make([]byte, chain.SaltBytes)
		batch.Sends = append(batch.Sends, savepb.Encode(send))
	}
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(s.progress.Index + 1), Data: savepb.Encode(batch)}
	must(s.Apply(replica.Apply{Epoch: s.epoch, Entries: []*raftpb.Entry{entry}}))
	s.last = s.progress.Index
	ok(s.Write([]*replica.Write{{Hard: &savepb.Hard{Version: 1, ClearedAt: 1, Epoch: s.epoch, BaseTerm: 1, BaseIndex: s.last}}}))
}

// writePast fills a folder with some periods of talk in 312 channels, a quarter of it in the first. The user "rare" has
// 300 posts at any age. A bridge with other shards flushes often, and so does this.
func writePast(dir string, periods int) {
	folder := must(Lock(vfs.Default, dir))
	opened := must(folder.Open(network, quiet))
	shard, _, err := opened.Load(7)
	ok(err)
	s, random, payload := &seat{Shard: shard}, rand.New(rand.NewPCG(1, 2)), make([]byte, *agedBytes)
	for p := range periods {
		sends := make([]*wire.Content, *agedPosts)
		for i := range sends {
			channel := min(i%4, 1) * random.IntN(312)
			sends[i] = &wire.Content{Channel: fmt.Sprint("c", channel), User: fmt.Sprint("u", random.IntN(3000)), Payload: payload}
		}
		if p*300/periods < (p+1)*300/periods {
			sends[1].User = "rare"
		}
		if s.applySends((periodOf(stampOf(0)) + period(p)).start(), sends...); p%16 == 15 {
			ok(opened.db.Flush())
		}
	}
	s.settle()
	ok(opened.MergeSmallTables(context.Background()))
	ok(errors.Join(opened.Close(), folder.Close()))
}

// settle waits until no compaction is left to do.
func (s *seat) settle() {
	ok(s.store.db.Flush())
	for idle := 0; idle < 3; idle++ {
		if time.Sleep(20 * time.Millisecond); s.store.db.Metrics().Compact.NumInProgress > 0 {
			idle = 0
		}
	}
}

func copyFolder(b *testing.B, from string) string {
	to := b.TempDir()
	ok(os.CopyFS(to, os.DirFS(from)))
	for _, name := range must(filepath.Glob(to + "/db/*")) {
		file := must(os.Open(name))
		ok(errors.Join(file.Sync(), file.Close()))
	}
	return to
}

// BenchmarkAged times each operation on a month's store and on a year's. Run with -benchtime 1x.
func BenchmarkAged(b *testing.B) {
	for _, age := range []struct {
		name    string
		periods int
	}{{"month", periodsInAMonth}, {"year", periodsInAYear}} {
		b.Run(age.name, func(b *testing.B) {
			past := b.TempDir()
			writePast(past, age.periods)
			b.Run("start", func(b *testing.B) { benchStart(b, past) })
			b.Run("catch-up", func(b *testing.B) { benchCatchUp(b, open(b, vfs.Default, past)) })
			b.Run("oldest-page", func(b *testing.B) { benchOldestPage(b, open(b, vfs.Default, past)) })
			b.Run("audit", func(b *testing.B) { benchAudit(b, open(b, vfs.Default, past)) })
			b.Run("refill", func(b *testing.B) { benchRefill(b, open(b, vfs.Default, past)) })
			b.Run("erase", func(b *testing.B) { benchErase(b, open(b, vfs.Default, copyFolder(b, past))) })
			b.Run("expire", func(b *testing.B) { benchExpire(b, open(b, vfs.Default, past)) })
		})
	}
}

func benchStart(b *testing.B, dir string) {
	for b.Loop() {
		folder := must(Lock(vfs.Default, dir))
		ok(errors.Join(must(folder.Open(network, quiet)).Close(), folder.Close()))
	}
	b.ReportMetric(float64(len(must(filepath.Glob(dir+"/db/*.sst")))), "files")
}

// benchCatchUp finds the last two days of every channel by their time.
func benchCatchUp(b *testing.B, s *seat) {
	since := chain.NewID((periodOf(chain.Stamp(s.progress.Stamp)) - periodsInTwoDays).start(), 0, 0, 0)
	view := must(s.View())
	defer view.Close()
	for b.Loop() {
		for channel := range 312 {
			must(view.Spans([]*wire.Query{{Channel: fmt.Sprint("c", channel), AfterId: since[:]}}))
		}
	}
}

func benchOldestPage(b *testing.B, s *seat) {
	for b.Loop() {
		for channel := range 312 {
			must(s.Page(fmt.Sprint("c", channel), 0, 10))
		}
	}
}

func (s *seat) reportRate(b *testing.B) {
	bytes := must(s.store.db.EstimateDiskUsage(s.bounds(kindRecord)))
	b.ReportMetric(float64(bytes)*float64(b.N)/1e6/b.Elapsed().Seconds(), "MB/s")
}

func benchAudit(b *testing.B, s *seat) {
	for b.Loop() {
		ok(s.Prove(b.Context()))
	}
	s.reportRate(b)
}

// benchRefill has no link between the two stores.
func benchRefill(b *testing.B, s *seat) {
	for b.Loop() {
		empty := open(b, vfs.Default, b.TempDir())
		var packet []apply.ChannelRun
		size := 0
		ok(must(s.Refill(nil, func(channel string, run chain.Run) (err error) {
			packet = append(packet, apply.ChannelRun{Channel: channel, Run: run})
			if size += run.Bytes(); size >= chain.RunBytes {
				err, packet, size = empty.StageRuns(0, packet), nil, 0
			}
			return err
		})).Approach())
		ok(empty.StageRuns(0, packet))
	}
	s.reportRate(b)
}

func (s *seat) reportWritten(b *testing.B) {
	b.ReportMetric(float64(s.store.db.Metrics().Total().TableBytesCompacted)/1e6, "MB-written")
}

func benchErase(b *testing.B, s *seat) {
	b.ResetTimer()
	for from := []byte{}; from != nil; {
		posts, next, err := s.PostsBy("rare", from)
		ok(err)
		var deletions []*wire.Content
		for _, post := range posts {
			deletions = append(deletions, &wire.Content{Kind: wire.Kind_KIND_DELETION, Channel: post.Channel, User: "rare", Payload: post.ID[:]})
		}
		s.applySends(chain.Stamp(s.progress.Stamp), deletions...)
		from = next
	}
	b.ReportMetric(b.Elapsed().Seconds(), "search-s")
	s.purge()
	s.reportWritten(b)
}

// benchExpire turns on a retention of two days.
func benchExpire(b *testing.B, s *seat) {
	b.ResetTimer()
	s.retain(periodsInTwoDays)
	s.sweep()
	s.purge()
	s.reportWritten(b)
}
