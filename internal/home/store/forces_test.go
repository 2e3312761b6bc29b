package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ramble applies some entries: posts, deletions of any that are left, and now and then a later cutoff.
func (s *seat) ramble(random *rand.Rand, entries int) {
	s.cutoff = 0
	for range entries {
		at := max(chain.Stamp(s.progress.Stamp), stampOf(0)) + chain.Stamp(1+random.Uint64N(uint64(period(1).start())/2))
		send := &wire.Content{Channel: fmt.Sprint("c", random.IntN(1+random.IntN(5))), User: "ada", Payload: fmt.Append(nil, random.Int())}
		if c := must(s.channel(s.store.db, send.Channel)); c.head != c.gone && random.IntN(5) == 0 {
			target := must(s.markAt(send.Channel, c.head.ID.Seq()-random.Uint64N(c.head.ID.Seq()-c.gone.ID.Seq())))
			send.Kind, send.Payload = wire.Kind_KIND_DELETION, target.ID[:]
		}
		if random.IntN(12) == 0 {
			s.cutoff = at - chain.Stamp(random.Uint64N(uint64(period(25).start())))
		}
		s.applySends(at, send)
	}
}

// tend does some of the background work, or none.
func (s *seat) tend(t *testing.T, random *rand.Rand) {
	switch random.IntN(7) {
	case 0:
		s.sweep()
	case 1:
		ok(s.Expire(t.Context()))
	case 2:
		ok(errors.Join(s.store.db.Flush(), s.store.MergeSmallTables(t.Context())))
	}
}

// enter keeps what it can for the survivor's epoch, as a seat does.
func (s *seat) enter(t *testing.T, survivor *seat) {
	shared := must(survivor.Digest(s.epoch, chain.Stamp(s.progress.Stamp)))
	if own := must(s.Digest(s.epoch, chain.Stamp(shared.Stamp))); !own.Keeps || own.Stamp == 0 || !bytes.Equal(own.Heads, shared.Heads) {
		shared = nil
	}
	must(s.WriteSpareBeyond(t.Context(), shared))
	must(s.Rebuild(&replica.Write{Hard: &savepb.Hard{Version: 2, Epoch: survivor.epoch}, Rebuild: &replica.Rebuild{}}))
}

// stagePart takes the start of a snapshot, from a leader that goes on meanwhile.
func (s *seat) stagePart(t *testing.T, leader *seat, random *rand.Rand) {
	mine, runs := must(s.View()), random.IntN(30)
	defer mine.Close()
	err := must(leader.Refill(must(mine.Marks()), func(channel string, run chain.Run) error {
		if runs--; runs < 0 {
			return errCut
		}
		return s.Stage(s.epoch, channel, run.Slice(run.After(), run.Through()-uint64(min(run.Len()-1, max(1-runs, 0)))))
	})).Approach()
	if !errors.Is(err, errCut) {
		ok(err)
	}
	leader.ramble(random, random.IntN(10))
	leader.tend(t, random)
}

// wantSound fails if an audit finds a broken chain, a send key missing or a deleted text.
func (s *seat) wantSound(t *testing.T, when string) {
	t.Helper()
	before := s.pairs(kindName, kindRecord)
	if err := s.Audit(t.Context(), true); err != nil || !maps.Equal(before, s.pairs(kindName, kindRecord)) {
		t.Fatalf("%s, an audit had something to mend: %v", when, err)
	}
}

// Two seats drift apart, and either becomes the survivor. The other may get only part of a snapshot, and then be the survivor itself.
func TestForcesRefillsAndRetentionInAnyOrder(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			survivor, other := open(t, vfs.NewMem(), "/data"), open(t, vfs.NewMem(), "/data")
			survivor.ramble(random, 60)
			other.refillAtOnce(survivor)
			for range 6 {
				for _, s := range []*seat{survivor, other} {
					if s.tend(t, random); random.IntN(2) == 0 {
						survivor, other = other, survivor
					}
				}
				ahead := []*seat{survivor, other}[random.IntN(2)]
				ahead.ramble(random, random.IntN(25))
				ahead.tend(t, random)
				heads := other.pairs(kindChannel)
				survivor.found(survivor.epoch + 1)
				survivor.ramble(random, 1+random.IntN(5))
				other.enter(t, survivor)
				for range random.IntN(3) {
					other.stagePart(t, survivor, random)
				}
				if random.IntN(3) == 0 {
					must(other.store.SettleSpare(7, survivor.epoch+1))
					if other.Shard, _, _ = other.store.Load(7); !maps.Equal(heads, other.pairs(kindChannel)) {
						t.Fatal("the spare has other heads")
					}
					// The refill may have brought records that this copy had swept.
					ok(other.Expire(t.Context()))
					other.wantSound(t, "once the spare was back")
					other.found(survivor.epoch + 1)
					other.ramble(random, 1)
					survivor, other = other, survivor
					other.enter(t, survivor)
				}
				other.refillAtOnce(survivor)
				ok(other.DropSpare())
				other.wantSound(t, "after the refill")
			}
			survivor.sweep()
			other.sweep()
			other.wantSame(t, survivor, kindChannel, kindRecord)
		})
	}
}
