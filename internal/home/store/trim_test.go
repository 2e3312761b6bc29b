package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

const oneDay = 24 * time.Hour

func worldWithoutRetention(t *testing.T, seed uint64) *stateWorld {
	return &stateWorld{
		Rand: rand.New(rand.NewPCG(seed, 0)), model: picture{}, followed: picture{}, keepsAll: true,
		leader:   &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: feature.State},
		refilled: &stateSeat{seat: open(t, vfs.NewMem(), "/data")},
	}
}

func (w *stateWorld) passDay(t *testing.T) {
	w.leader.passed += oneDay
	w.leader.send("author", &wire.Content{Channel: "other", Key: "always the same"})
	for _, s := range []*stateSeat{w.leader, w.refilled} {
		w.refilled.catchUpWith(w.leader)
		ok(s.TendIndex(t.Context()))
		w.trim(s)
	}
}

// storedBytes leaves out the notes that a purge removes.
func (s *stateSeat) storedBytes() (bytes int) {
	for key, value := range s.content() {
		if key[0] != kindResidue && key[0] != kindLog {
			bytes += len(key) + len(value)
		}
	}
	return bytes
}

func TestTheRoomOfOverwrittenStateLevelsOffWithoutRetention(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w := worldWithoutRetention(t, 0)
	w.leader.write("ada", keyed.Write{Name: "topic", Shared: true, Value: []byte("chess")})
	var sizes []int
	for day := range 200 {
		for range 10 {
			w.leader.write("ada", keyed.Write{Name: "read", Value: fmt.Append(nil, day)})
		}
		if w.passDay(t); day%50 == 49 {
			sizes = append(sizes, w.leader.storedBytes()+w.refilled.storedBytes())
		}
	}
	if t.Log(sizes); sizes[3] > sizes[0]*101/100 {
		t.Errorf("after each 50 days, two seats had %v bytes", sizes)
	}
	if read, _, _ := w.refilled.readAll(&wire.StateQuery{}); !maps.Equal(read, picture{{name: "topic"}: "chess", {name: "read", owner: "ada"}: "199"}) {
		t.Errorf("the state is %v", read)
	}
}

func TestValuesThatAreSeldomReplacedAreNotCopiedEachMonth(t *testing.T) {
	t.Parallel()
	w := worldWithoutRetention(t, 0)
	for i := range 30 {
		w.leader.write(fmt.Sprint("user", i%20), keyed.Write{Name: "like"})
	}
	for range 120 {
		w.passDay(t)
	}
	if _, records := w.leader.storedValues(); records != 20 || must(w.leader.Head(clubLog)).ID.Seq() != 30 {
		t.Errorf("30 writes to 20 entries have left %d records, and the head %v", records, must(w.leader.Head(clubLog)).ID.Seq())
	}
}

func TestAWritesKeyLastsItsTimeThoughTheClocksLeap(t *testing.T) {
	t.Parallel()
	for daysBefore := 40; daysBefore < 46; daysBefore++ {
		w := worldWithoutRetention(t, 0)
		for range daysBefore {
			w.passDay(t)
		}
		write := keyed.Write{Name: "read"}.Content(clubLog, "key")
		first := w.leader.send("ada", write).ID
		w.leader.write("ada", keyed.Write{Name: "read", Value: []byte("newer")})
		w.leader.passed += 1000 * oneDay
		for day := range keyed.KeyLife/oneDay + 1 {
			if repeat := w.leader.send("ada", write); repeat.ID != first {
				t.Fatalf("on day %d a repeat got %v", day, repeat)
			}
			w.passDay(t)
		}
	}
}

func TestTrimmingWithoutRetentionChangesNoAnswer(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := worldWithoutRetention(t, seed)
			for range 1000 {
				w.step(t)
			}
			for range 45 {
				w.passDay(t)
			}
			for _, s := range []*stateSeat{w.leader, w.refilled} {
				w.check(t, s)
				ok(s.Audit(t.Context(), true))
				if values, records := s.storedValues(); values != len(w.model) || records > 2*values {
					t.Errorf("%d entries take %d records, with %d values", len(w.model), records, values)
				}
			}
		})
	}
}
