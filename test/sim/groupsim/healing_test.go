package groupsim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/slow"
)

// beginMove gives the leader a healer's order.
func (w *world) beginMove(from identity.Key, to *bridge) {
	leader := w.leader()
	w.healing = true
	w.tell("%v begins a move to %v", leader, to)
	leader.do(leader.process, func() { leader.process.Core.BeginMove(from, to.key) })
}

// hear gives a bridge the newest record, as its healer would.
func (b *bridge) hear() {
	if b.down || b.record.HeedsFrom == 0 || b.record.Epoch != b.layout.Epoch {
		return
	}
	b.layout.Heard = b.record
	if p := b.process; p != nil {
		b.do(p, func() { p.Core.SetLayout(b.layout) })
	} else {
		b.start()
	}
}

func (w *world) moving() bool {
	return slices.ContainsFunc(w.bridges[:], func(b *bridge) bool { return b.process != nil && b.process.Core.Seating().Move.UnderWay() })
}

// finishMoves needs it to be calm.
func (w *world) finishMoves() {
	if !w.healing {
		return
	}
	for quiet, began := 0, w.now; quiet < 5; quiet++ {
		for _, b := range w.bridges {
			b.hear()
		}
		if w.run(time.Second); w.moving() || w.leader() == nil || w.record.Vacancy() != replica.Nobody {
			quiet = 0
		}
		w.must(0, "the seats to come to rest", func() bool { return w.now-began < 2*time.Minute })
	}
}

// request asks for a move as a command does, which reads the real holders first.
func (w *world) request(seat int, to *bridge) {
	w.layout.Version++
	w.layout.Keys = w.record.Members()
	w.layout.Keys[seat], w.layout.Since[seat] = to.key, w.layout.Version
	to.suspect, to.suspectSince = true, w.layout.Version
	w.tell("map %d asks for %v", w.layout.Version, w.seated())
}

func (w *world) awaitSeat(b *bridge) {
	w.must(30*time.Second, b.String()+" to be cleared", func() bool { return w.holds(b) && b.status().Cleared })
}

func TestAShardReplacesAllThreeHoldersByItselfAndKeepsThem(t *testing.T) {
	slow.Test(t)
	script(t, fair, func(w *world, a, b, c *bridge) {
		defer w.keepPosting()()
		for i, dead := range []*bridge{a, b, c} {
			dead.kill()
			w.must(5*time.Second, "the Vacate", func() bool { return !w.holds(dead) && w.leader() != nil })
			w.bridges[3+i].hear()
			w.beginMove(dead.key, w.bridges[3+i])
			w.awaitSeat(w.bridges[3+i])
		}
		healed := w.record
		w.calm()
		w.never(40*time.Second, "a seat went back to a bridge of the map", func() bool { return w.record != healed })
	})
}

func TestTheNextLeaderCarriesAMoveOn(t *testing.T) {
	slow.Test(t)
	script(t, fair, func(w *world, a, _, _ *bridge) {
		w.transferTime = 15 * time.Second
		defer w.keepPosting()()
		w.beginMove(a.key, w.bridges[3])
		w.never(w.transferTime, "the seat was vacated before the copy was made", func() bool { return !w.holds(a) })
		if w.awaitSeat(w.bridges[3]); w.holds(a) || w.snapshots != 1 {
			broken("the move took %d snapshots, and left %v", w.snapshots, w.seated())
		}
	})
}

func TestAMovesNewcomerDoesNotTakeAnotherVacantSeat(t *testing.T) {
	script(t, fair, func(w *world, _, b, c *bridge) {
		w.transferTime = 2 * time.Second
		w.beginMove(b.key, w.bridges[3])
		w.run(time.Second)
		c.kill()
		w.never(20*time.Second, "it was seated, perhaps in the wrong zone", func() bool { return w.holds(w.bridges[3]) })
		c.start()
		w.awaitSeat(w.bridges[3])
		w.awaitSeat(c)
	})
}

func TestTheOldHolderReturnsIfTheNewcomerDiesAtTheLastMoment(t *testing.T) {
	script(t, fair, func(w *world, _, b, _ *bridge) {
		w.beginMove(b.key, w.bridges[3])
		w.must(5*time.Second, "the Vacate", func() bool { return !w.holds(b) })
		w.bridges[3].kill()
		w.awaitSeat(b)
	})
}

func TestAnOperatorsRequestEndsAMoveAndIsHeededAfterHealing(t *testing.T) {
	script(t, fair, func(w *world, a, b, c *bridge) {
		d, e, f := w.bridges[3], w.bridges[4], w.bridges[5]
		w.beginMove(b.key, d)
		w.awaitSeat(d)
		w.transferTime = 5 * time.Second
		w.beginMove(c.key, e)
		w.run(time.Second)
		w.request(2, f)
		w.spreadMap()
		if w.awaitSeat(f); !slices.Equal(w.seated(), []*bridge{a, d, f}) || w.holds(e) {
			broken("the holders are %v", w.seated())
		}
	})
}

// newcomer returns a bridge that may be asked to take a seat, or nil. It may have an old disk.
func (s *storm) newcomer() *bridge {
	to := pick(s.world, s.bridges[:]...)
	if s.leader() == nil || s.record.Names(to.key) || to.damaged && !s.mayDamage(to) {
		return nil
	}
	s.invited = append(s.invited, to)
	return to
}

func (s *storm) healSeat() {
	if to := s.newcomer(); to != nil {
		s.beginMove(s.record.Holders[s.rand.IntN(3)], to)
	}
}

func (s *storm) giveMoveUp() {
	if leader := s.leader(); leader != nil {
		leader.do(leader.process, leader.process.Core.EndMove)
	}
}

// requestMove keeps to the command's terms, as replace does.
func (s *storm) requestMove() {
	members := s.record.Members()
	if to := s.newcomer(); to != nil && s.sound() && !slices.Contains(members[:], identity.Key{}) {
		s.healing = true
		s.request(s.rand.IntN(3), to)
		s.spread()
	}
}

func TestRandomFaultsWhileLeadersMoveSeats(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	first, last, healed := uint64(1), *runs/3, uint64(0)
	if *oneSeed != 0 {
		first, last = *oneSeed, *oneSeed
	}
	for seed := first; seed <= last; seed++ {
		w, failure := runWith(seed, func(s *storm) []func() { return []func(){s.giveMoveUp, s.requestMove, s.force} }, func(s *storm) {
			s.every(time.Second, s.healSeat)
			s.every(200*ms, func() { pick(s.world, s.bridges[:]...).hear() })
		})
		if failure != "" {
			t.Errorf("-seed %d: %s", seed, failure)
		}
		if *oneSeed != 0 {
			t.Log("\n" + strings.Join(w.story, "\n"))
		}
		healed += min(w.record.HeedsFrom, 1)
	}
	if t.Logf("a shard healed itself in %d runs", healed); healed < (last-first)/3 {
		t.Error("that is too few")
	}
}
