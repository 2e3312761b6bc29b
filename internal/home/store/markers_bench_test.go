package store

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A shard of the million has about so many users, each with markers for a few channels.
const markerUsers, markersEach = 8000, 8

type markerSeat struct {
	*stateSeat
	*mathrand.Rand
}

func markerChannel(user int) string { return fmt.Sprint("markers/", user) }

// mark applies one entry with a marker of each user.
func (s markerSeat) mark(users []int, name func() int) {
	batch := &savepb.Batch{Stamp: uint64(s.now()), Level: 2}
	for _, user := range users {
		send := keyed.Write{Name: fmt.Sprint("club-", name()), Value: fmt.Append(nil, s.last)}.Content(wire.StateLog(markerChannel(user)), rand.Text())
		send.User, send.Sender, send.Salt = fmt.Sprint("user-", user), fmt.Appendf(nil, "%32d", user), []byte(rand.Text()[:16])
		send.ExpiresMs = s.now().UnixMilli() + 1000
		batch.Sends = append(batch.Sends, savepb.Encode(send))
	}
	s.last++
	must(s.Apply(replica.Apply{Entries: []*raftpb.Entry{{Term: new(uint64(1)), Index: new(s.last), Data: savepb.Encode(batch)}}}))
}

func (s markerSeat) overwrite(count int) {
	users := make([]int, count)
	for i := range users {
		users[i] = s.IntN(markerUsers)
	}
	s.mark(users, func() int { return s.IntN(markersEach) })
}

func (s markerSeat) bytesOnDisk(b *testing.B) float64 {
	ok(s.TendIndex(b.Context()))
	ok(s.store.db.Compact(b.Context(), []byte{0}, []byte{0xff}, false))
	return float64(s.store.db.Metrics().Total().TablesSize)
}

func BenchmarkMarkers(b *testing.B) {
	s := markerSeat{&stateSeat{seat: open(b, vfs.Default, b.TempDir())}, mathrand.New(mathrand.NewPCG(1, 2))}
	for name := range markersEach {
		s.mark(s.Perm(markerUsers), func() int { return name })
	}
	before, overwrites := s.bytesOnDisk(b), 0
	b.Run("overwrite", func(b *testing.B) {
		for ; b.Loop(); overwrites++ {
			if overwrites%16 == 0 {
				s.overwrite(16)
			}
			if overwrites%1024 == 0 {
				ok(s.TendIndex(b.Context()))
			}
			if overwrites%30_000 == 29_999 {
				ok(s.store.db.Flush())
			}
		}
		b.ReportMetric((s.bytesOnDisk(b)-before)/float64(overwrites), "kept-B/op")
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			query := &wire.StateQuery{Channel: markerChannel(s.IntN(markerUsers))}
			if page := must(s.State(b.Context(), query)); len(page.Entries) != markersEach {
				b.Fatalf("%s has %d markers", query.Channel, len(page.Entries))
			}
		}
	})
}

// BenchmarkPurgeOfOldMarkers replaces a few markers from each of some hours, and deletes a post. It reports what their
// purge rewrites, and what its shortest turn does, which is all that the post and the next deletion wait for.
func BenchmarkPurgeOfOldMarkers(b *testing.B) {
	for _, hours := range []int{8, 64} {
		b.Run(fmt.Sprint(hours), func(b *testing.B) { purgeOldMarkers(b, hours) })
	}
}

func purgeOldMarkers(b *testing.B, hours int) {
	const each = 10
	s := markerSeat{&stateSeat{seat: open(b, vfs.Default, b.TempDir())}, mathrand.New(mathrand.NewPCG(1, 2))}
	purge := func(turn time.Duration) (rewrittenMB float64) {
		ok(s.TendIndex(b.Context()))
		before, residue := s.store.RewrittenBytes(), must(s.store.Residue())
		residue.Turn = turn
		ok(s.store.Purge(b.Context(), residue))
		return float64(s.store.RewrittenBytes()-before) / 1e6
	}
	for hour := range hours {
		for range 4 {
			s.mark(s.Perm(markerUsers), func() int { return hour })
		}
		s.passed += 70 * time.Minute
	}
	stored, first, later := s.bytesOnDisk(b), 0.0, 0.0
	purge(0)
	for b.Loop() {
		for hour := range hours {
			s.mark(s.Perm(markerUsers)[:each], func() int { return hour })
		}
		s.deleteIn("club", s.send("ada", &wire.Content{Channel: "club", Key: rand.Text(), Payload: []byte("text")}).ID)
		first += purge(time.Nanosecond)
		later += purge(0)
	}
	b.ReportMetric(first/float64(b.N), "turn-MB/op")
	b.ReportMetric((first+later)/float64(b.N), "rewritten-MB/op")
	b.ReportMetric(stored/1e6, "stored-MB")
}
