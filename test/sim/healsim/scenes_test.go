package healsim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

var (
	seeds = flag.Uint64("seeds", 6, "how many seeds the random faults run")
	large = flag.Int("bridges", 48, "the size of the large fleet, a multiple of 48")
)

func (w *world) wantNote(b *bridge, words string) {
	w.t.Helper()
	if notes := strings.Join(b.healer.Status().Notes, "\n"); !strings.Contains(notes, words) {
		w.t.Fatalf("%s does not say %q, but:\n%s", b.Name, words, notes)
	}
}

func twelve(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 1, 12, 12, 8)
	w.settle()
	w.wantMoves(0)
	return w
}

func TestADeadBridgesSeatsMoveOnlyAfterTheWait(t *testing.T) {
	w := twelve(t)
	w.kill(w.bridges[0])
	w.run(healAfter - time.Second)
	if w.wantNote(w.bridges[1], "the seat of a0 is vacant, and another bridge gets it in"); w.begun > 0 {
		t.Fatal("a seat moved early")
	}
	w.settle()
	w.checkWhole()
	w.checkEven()
	w.wantMoves(2)
}

func TestNoSeatGoesToABridgeThatKeepsAnOldCopyOfTheShard(t *testing.T) {
	w := twelve(t)
	for _, s := range w.shards {
		for _, b := range w.bridges {
			if !s.record.Names(b.Key) {
				b.kept = append(b.kept, s.number)
			}
		}
	}
	w.kill(w.bridges[0])
	w.run(2 * healAfter)
	w.wantNote(w.bridges[1], "keeps an old copy of the shard")
	w.wantMoves(0)
}

func TestNothingMovesWhileHealingIsOff(t *testing.T) {
	slow.Test(t)
	w := twelve(t)
	w.publish(func(m *netmap.Map) { m.Limits.HealAfterSeconds = -1 })
	w.kill(w.bridges[0])
	w.run(30 * time.Minute)
	w.wantNote(w.bridges[1], "healing is off")
	w.wantMoves(0)
}

func TestALostZoneMovesNothingEvenIfItReturnsBridgeByBridge(t *testing.T) {
	w := twelve(t)
	w.kill(w.zone("b")...)
	w.run(10 * healAfter)
	w.wantNote(w.bridges[0], "paused, since over a quarter of the bridges are down (b0, b1, b2, b3)")
	for _, b := range w.zone("b") {
		w.start(b)
		w.run(healAfter / 6)
	}
	w.settle()
	w.checkWhole()
	w.wantMoves(0)
}

func TestBridgesThatDiedOneByOneDoNotPauseHealing(t *testing.T) {
	slow.Test(t)
	w := twelve(t)
	w.publish(func(m *netmap.Map) { m.Limits.ShardPeers = 1000 })
	for _, b := range w.bridges[:6] {
		w.kill(b)
		w.settle()
		w.checkWhole()
	}
}

func TestAStalledShardIsLeftAlone(t *testing.T) {
	w := twelve(t)
	holders := w.shards[0].record.Holders
	w.kill(w.withKey(holders[0]))
	w.run(10 * time.Second)
	w.kill(w.withKey(holders[1]))
	before := w.shards[0].record
	w.settle()
	if w.wantNote(w.withKey(holders[2]), "never forces"); w.shards[0].record != before {
		t.Fatal("its seats have changed")
	}
}

func TestTwoSeatsInOneZoneAreALastResortAndArePartedLater(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 5, 5, 2)
	w.kill(w.zone("c")...)
	w.settle()
	w.wantMoves(2)
	w.start(w.zone("c")...)
	w.run(4 * healAfter)
	w.settle()
	w.checkWhole()
}

func TestAFullDiskGivesUpOnlyWhatItMustAndGetsNothingBack(t *testing.T) {
	slow.Test(t)
	w := twelve(t)
	full := w.bridges[0]
	full.diskBytes = 0
	for _, s := range w.shards {
		if s.record.Names(full.Key) {
			full.diskBytes += s.bytes - 1
		}
	}
	w.run(2 * time.Hour)
	w.checkWhole()
	if w.wantMoves(1); w.seatsOf(full) != 1 {
		t.Fatalf("it has %d seats", w.seatsOf(full))
	}
}

func TestASeatGoesOnlyWhereThereIsRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 3, 1)
	w.bridges[3].diskBytes = w.shards[0].bytes
	w.run(time.Minute)
	w.kill(w.bridges[0])
	w.settle()
	w.wantNote(w.bridges[1], "no other bridge can take a seat")
	w.bridges[3].diskBytes *= 2
	w.publish(func(m *netmap.Map) { m.Limits.BridgeLinks = m.Limits.ShardPeers / 3 })
	w.settle()
	w.wantMoves(0)
	w.publish(func(m *netmap.Map) { m.Limits.BridgeLinks = m.Limits.ShardPeers })
	w.settle()
	w.checkWhole()
}

func TestANewcomerThatCannotCopyIsPassedOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7, 3, 1)
	var first *bridge
	w.apart = func(_, to *bridge) bool {
		first = cmp.Or(first, to)
		return to == first
	}
	w.run(time.Minute)
	w.kill(w.bridges[0])
	w.settle()
	if w.checkWhole(); w.begun != 2 {
		t.Fatalf("%d moves were begun", w.begun)
	}
}

func TestAFlappingBridgeSoonMovesNoMoreData(t *testing.T) {
	slow.Test(t)
	for _, cycle := range [][2]time.Duration{{5 * time.Second, 20 * time.Second}, {40 * time.Second, 10 * time.Second}, {3 * healAfter, 3 * healAfter}, {10 * healAfter, 3 * healAfter}} {
		t.Run(fmt.Sprint("up and down for ", cycle), func(t *testing.T) {
			w := twelve(t)
			flap := func(lasts time.Duration) {
				for end := w.now + lasts; w.now < end; {
					w.kill(w.bridges[0])
					w.run(cycle[1])
					w.start(w.bridges[0])
					w.run(cycle[0])
				}
			}
			flap(30 * healAfter)
			early := w.begun
			// These forget what it has done.
			w.kill(w.bridges[1:7]...)
			w.start(w.bridges[1:7]...)
			flap(60 * healAfter)
			// At worst its two seats leave, come back once, and leave again.
			if t.Logf("%d moves of %d begun", w.done, w.begun); w.begun > early || w.done > 6 {
				t.Fatalf("%d moves were begun at first, and %d later", early, w.begun-early)
			}
		})
	}
}

func TestGrowingFromThreeToTwelveEvensOutSeatsAndLeaders(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w := newWorld(t, 1, 12, 3, 24)
	w.publish(func(m *netmap.Map) { m.Limits.ShardPeers = 1000 })
	took := w.settle()
	t.Logf("%d moves of %d begun, in %v", w.done, w.begun, took)
	w.checkWhole()
	w.checkEven()
	w.wantMoves(54)
	for _, b := range w.bridges {
		if led := slices.DeleteFunc(slices.Clone(w.shards), func(s *shard) bool { return s.leader != b }); len(led) != 2 {
			t.Errorf("%s leads %d shards", b.Name, len(led))
		}
	}
}

func TestALargeFleetSettles(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	w := newWorld(t, 1, *large, *large/2, *large*2/3)
	expect := func(what string, fewest int) {
		t.Helper()
		w.begun, w.done = 0, 0
		took := w.settle()
		t.Logf("%s: %d moves of %d begun, in %v, where %d were needed", what, w.done, w.begun, took, fewest)
		w.checkWhole()
		w.checkEven()
		if w.done > fewest*5/4 {
			t.Error("that is too many")
		}
	}
	expect("doubling", *large)
	w.kill(w.zone("a")[:*large/8]...)
	expect("an eighth dead at once", *large/4)
}

func TestAfterRandomFaultsEveryShardEndsInThreeZones(t *testing.T) {
	slow.Test(t)
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 9+int(seed%7), 3+int(seed%6), 4+int(seed%13))
			w.publish(func(m *netmap.Map) { m.Limits.ShardPeers = 1000 })
			for range 40 {
				b := w.bridges[w.rand.IntN(len(w.bridges))]
				if w.kill(b); w.rand.IntN(4) > 0 {
					w.start(b)
				}
				w.run(time.Duration(w.rand.Int64N(int64(healAfter))))
			}
			w.start(slices.DeleteFunc(slices.Clone(w.bridges), (*bridge).up)...)
			// That outlasts the probation after two lapses.
			w.run(16 * healAfter)
			w.settle()
			w.checkWhole()
			w.checkEven()
		})
	}
}

// moveByHand is `network move`, once the shard has carried it out.
func (w *world) moveByHand(s *shard, from, to *bridge) {
	seat := s.record.SeatOf(from.Key)
	s.change(seat, to.Key, identity.Key{})
	w.publish(func(m *netmap.Map) {
		shard := &m.Shards[s.number]
		shard.Seats[seat], shard.Left[seat], shard.Since[seat] = to.Name, from.Name, uint64(w.now)
	})
}

func TestWhatAnOperatorHasMovedStaysMoved(t *testing.T) {
	w := twelve(t)
	emptied := w.bridges[0]
	own := slices.DeleteFunc(slices.Clone(w.shards), func(s *shard) bool { return !s.record.Names(emptied.Key) })
	crowded := slices.DeleteFunc(w.zone("b"), func(b *bridge) bool { return own[0].record.Names(b.Key) || own[1].record.Names(b.Key) })[0]
	for _, s := range own {
		w.moveByHand(s, emptied, crowded)
	}
	chosen := [...]replica.Record{own[0].record, own[1].record}
	w.settle()
	if w.seatsOf(emptied) > 0 || chosen != [...]replica.Record{own[0].record, own[1].record} {
		t.Fatal("healing has undone it")
	}
	w.kill(crowded)
	w.settle()
	w.checkWhole()
}

func TestOutsidersWordsMoveNoShard(t *testing.T) {
	w := twelve(t)
	outsiders := slices.DeleteFunc(slices.Clone(w.bridges), func(b *bridge) bool { return w.shards[0].record.Names(b.Key) })
	claim := w.shards[0].record
	claim.Holders[0], claim.Entry.Index, claim.HeedsFrom = outsiders[1].Key, 100, 1
	word, listener := &wire.Vitals{Healed: []*wire.SeatVitals{{Record: savepb.Encode(claim.Encode())}, {Shard: 99}, {Record: []byte("garbled")}}}, outsiders[0].healer
	for i, from := range []*bridge{outsiders[1], outsiders[1], outsiders[2], outsiders[3], w.withKey(claim.Holders[1])} {
		listener.Hear(&from.Bridge, word)
		if believed := listener.Map().HasSeat(outsiders[1].Name, 0); believed != (i == 4) {
			t.Fatalf("after word %d, it is believed: %t", i, believed)
		}
	}
}

func TestAnEmptyBridgeGetsNoSeatsWhileACommandsCopyRuns(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7, 6, 8)
	w.publish(func(m *netmap.Map) { m.Shards[0].Since[0] = 1 })
	w.bridges[0].refilling = true
	w.run(10 * healAfter)
	w.wantMoves(0)
	w.bridges[0].refilling = false
	w.settle()
	w.checkEven()
}

func TestABridgeThatDiesInEveryRefillLosesItsSeats(t *testing.T) {
	slow.Test(t)
	w := twelve(t)
	crashing := w.bridges[0]
	crashing.refilling = true
	for range 20 {
		w.kill(crashing)
		w.run(healAfter * 2 / 3)
		w.start(crashing)
		w.run(healAfter / 6)
	}
	w.checkWhole()
}

func TestABridgeThatRefillsForLongKeepsItsSeats(t *testing.T) {
	slow.Test(t)
	w := twelve(t)
	w.bridges[0].refilling = true
	w.kill(w.bridges[0])
	w.run(healAfter * 2 / 3)
	w.start(w.bridges[0])
	w.run(10 * healAfter)
	w.bridges[0].refilling = false
	w.settle()
	w.checkWhole()
	w.wantMoves(0)
}

func TestHealingGoesOnWhenItsNewcomerIsRetired(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3, 1)
	w.kill(w.bridges[0])
	for w.begun == 0 {
		w.run(time.Second)
	}
	// By then every bridge has heard of the move.
	w.run(3 * time.Second)
	newcomer := w.withKey(w.shards[0].move.To)
	w.kill(newcomer)
	w.publish(func(m *netmap.Map) {
		m.Bridges = slices.DeleteFunc(slices.Clone(m.Bridges), func(b netmap.Bridge) bool { return b.Key == newcomer.Key })
	})
	w.settle()
	if holders := w.shards[0].record.Holders; slices.ContainsFunc(holders[:], func(key identity.Key) bool { return !w.withKey(key).up() }) {
		t.Errorf("the shard still lacks a holder: %v", holders)
	}
}
