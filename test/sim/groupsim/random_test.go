package groupsim

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/test/rig/slow"
	"github.com/shardline/shardline/test/sim/seat"
)

var (
	runs    = flag.Uint64("runs", 300, "how many seeds to run")
	oneSeed = flag.Uint64("seed", 0, "replay this seed alone")
)

// play runs a script, and returns what it broke, if anything.
func (w *world) play(script func()) (failure string) {
	defer func() {
		if reason := recover(); reason != nil {
			failure = fmt.Sprint(reason)
		}
	}()
	script()
	return ""
}

func TestRandomFaults(t *testing.T) {
	slow.Test(t)
	if *oneSeed != 0 {
		w, failure := randomRun(*oneSeed)
		if t.Log("\n" + strings.Join(w.story, "\n")); failure != "" {
			t.Fatal(failure)
		}
		return
	}
	var next, failures, entries, snapshots atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1); seed <= *runs; seed = next.Add(1) {
				w, failure := randomRun(seed)
				if failure != "" && failures.Add(1) <= 10 {
					t.Errorf("-seed %d: %s", seed, failure)
				}
				entries.Add(uint64(len(w.terms)))
				snapshots.Add(uint64(w.snapshots))
			}
		})
	}
	workers.Wait()
	t.Logf("%d of %d runs failed; %d entries committed, %d snapshots", failures.Load(), *runs, entries.Load(), snapshots.Load())
}

// A seed's story changes with the code. TestASeatGivenBackAndThenALostDiskNeedNoOperator keeps the one that stalled.
func TestTheSeedThatOnceStalledNeedsNoOperator(t *testing.T) {
	if w, failure := randomRun(4835); failure != "" {
		t.Errorf("%s\n%s", failure, strings.Join(w.story, "\n"))
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	first, _ := randomRun(7)
	second, _ := randomRun(7)
	if first.agenda.Added() != second.agenda.Added() || !slices.Equal(first.story, second.story) {
		t.Errorf("two runs of one seed had %d and %d events", first.agenda.Added(), second.agenda.Added())
	}
}

func pick[T any](w *world, options ...T) T { return options[w.rand.IntN(len(options))] }

// storm is a run's faults. Each run draws its own weather and mix, since a rare fault gets its
// chance only when the common ones are absent.
type storm struct {
	*world
	over bool
	// hasty is set while two seats may be moving at once.
	hasty bool
	// invited are the bridges that a leader may yet seat.
	invited []*bridge
}

// randomRun plays a seed. Each of extras adds to its storm.
func randomRun(seed uint64, extras ...func(*storm)) (*world, string) {
	return runWith(seed, func(s *storm) []func() { return []func(){s.replace, s.replaceTooEarly, s.force} }, extras...)
}

// runWith also takes the ways in which seats change hands.
func runWith(seed uint64, changes func(*storm) []func(), extras ...func(*storm)) (*world, string) {
	w := newWorld(seed, fair)
	w.weather = weather{
		delay: pick(w, ms, ms, 20*ms, 150*ms), jitter: pick(w, ms, 10*ms, 100*ms), sync: pick(w, ms, 20*ms, 200*ms),
		loss: pick(w, 0, 0.02, 0.2), echo: pick(w, 0, 0.05), straggle: pick(w, 0, 0.01, 0.1),
		keepBytes: pick(w, 300, 3000, 1<<20), transferTime: pick(w, 0, 0, time.Second), rejecting: w.chance(0.5),
	}
	w.tell("%+v", w.weather)
	s := &storm{world: w}
	return w, w.play(func() {
		faults := slices.DeleteFunc(append([]func(){
			s.partition, s.partition, s.cutLeader, s.restart, s.die, s.die, s.powerLoss, s.freeze, s.drain, s.skewClock,
			s.rollBack, s.rollBack,
		}, changes(s)...), func(func()) bool { return w.chance(0.4) })
		faults = append(faults, s.reconnect)
		if w.chance(0.5) {
			w.afterWrite = s.forgetWrite
		}
		s.every(pick(w, 30*ms, 300*ms), s.post)
		s.every(400*ms, s.spreadMarks)
		s.every(100*ms, func() { pick(w, w.bridges[:]...).read(func() {}); pick(w, w.seated()...).read(func() {}) })
		s.every(pick(w, 500*ms, 2*time.Second), func() { pick(w, faults...)() })
		if seed%2 == 0 {
			deleting(s)
		}
		for _, extra := range extras {
			extra(s)
		}
		w.run(40 * time.Second)
		s.over = true
		w.run(5 * time.Second)
		w.heal()
	})
}

func (s *storm) every(mean time.Duration, run func()) {
	s.after(s.upTo(2*mean), func() {
		if !s.over {
			run()
			s.every(mean, run)
		}
	})
}

// post offers a new send or a repeat to every bridge that thinks it leads, retired ones too.
func (s *storm) post() {
	var next *send
	recent := s.sends[max(len(s.sends)-8, 0):]
	switch {
	case len(recent) > 0 && s.chance(0.3):
		next = pick(s.world, recent...)
	case len(recent) > 0 && s.chance(0.3):
		behind := pick(s.world, recent...)
		next = s.newSend(behind.channel, behind)
	default:
		next = s.newSend(s.rand.IntN(len(channels)), nil)
		next.resalted = len(s.sends)%4 == 0
	}
	for _, b := range s.bridges {
		if b.process != nil && b.process.Core.Leads() || s.chance(0.05) {
			s.attempt(b, next)
		}
	}
}

// involved returns the bridges that hold a seat or are to get one.
func (s *storm) involved() []*bridge {
	return slices.DeleteFunc(slices.Clone(s.bridges[:]), func(b *bridge) bool { return !s.holds(b) && !slices.Contains(s.seated(), b) })
}

func (s *storm) victim() *bridge { return pick(s.world, s.involved()...) }

func (s *storm) outage() time.Duration { return s.upTo(pick(s.world, 10*ms, 500*ms, 4*time.Second)) }

func (s *storm) partition() {
	from, to := s.victim(), s.victim()
	s.tell("%v cannot reach %v", from, to)
	s.block(from, to, true)
	s.block(to, from, s.chance(0.7))
	s.after(3*s.outage(), s.reconnect)
}

func (s *storm) cutLeader() {
	if leader := s.leader(); leader != nil {
		s.tell("%v is cut off", leader)
		s.isolate(leader)
		s.after(time.Second+s.outage(), s.reconnect)
	}
}

func (s *storm) restart() {
	b := s.victim()
	s.tell("%v crashes", b)
	pick(s.world, b.crash, b.kill)()
	s.after(s.outage(), b.start)
}

// die lasts about as long as a leader takes to vacate the seat, or longer.
func (s *storm) die() {
	b := s.victim()
	s.tell("%v dies", b)
	b.kill()
	s.after(time.Second+2*s.outage(), b.start)
}

func (s *storm) powerLoss() {
	s.tell("all lose power")
	for _, b := range s.bridges {
		b.crash()
		s.after(s.outage(), b.start)
	}
}

func (s *storm) freeze() {
	if b := s.victim(); b.process != nil {
		s.tell("%v freezes", b)
		b.process.frozen = true
		s.after(s.outage(), b.thaw)
	}
}

func (s *storm) drain() {
	if b := s.victim(); b.process != nil {
		s.tell("%v drains", b)
		b.do(b.process, b.process.Core.Drain)
	}
}

func (s *storm) skewClock() {
	s.bridges[0].skew = pick(s.world, 0, 30*time.Second, -30*time.Second, 24*time.Hour, -24*time.Hour)
	s.tell("b0's clock is off by %v", s.bridges[0].skew)
}

// mayDamage keeps to the promise's terms: one disk at a time, whatever seats are vacant or moving.
func (s *storm) mayDamage(b *bridge) bool {
	return !s.over && !slices.ContainsFunc(append(s.involved(), s.invited...), func(other *bridge) bool { return other != b && other.damaged })
}

func (s *storm) rollBack() {
	if b := s.victim(); s.mayDamage(b) {
		last := len(b.disk.Images) - 1
		b.mark = pick(s.world, b.mark, marks.Mark{})
		b.rollBack(pick(s.world, 0, s.rand.IntN(last+1), max(last-s.rand.IntN(8), 0)))
		s.after(s.outage(), b.start)
	}
}

// forgetWrite strikes at the worst moment: a bridge loses the vote, record or entry that it has just promised.
func (s *storm) forgetWrite(b *bridge, before, after seat.Image) {
	voted := before.Hard.Term != after.Hard.Term || before.Hard.Vote != after.Hard.Vote
	reseated := before.Hard.SeatRecord.GetIndex() != after.Hard.SeatRecord.GetIndex()
	if !b.damaged && s.mayDamage(b) && ((voted || reseated) && s.chance(0.3) || s.chance(0.01)) {
		b.rollBack(max(len(b.disk.Images)-2-s.rand.IntN(4), 0))
		s.after(s.upTo(20*ms), b.start)
	}
}

// spread lets each bridge learn the map in its own time. One that is down may skip versions.
func (s *storm) spread() {
	for _, b := range s.bridges {
		layout := s.layout
		s.after(s.outage(), func() {
			if b.process != nil && s.chance(0.1) {
				s.after(5*time.Second, func() { b.learn(s.layout) })
			} else {
				b.learn(layout)
			}
		})
	}
}

// spare returns an unseated bridge, which may have an old disk, or still run under an old map.
func (s *storm) spare(layout *replica.Layout) *bridge {
	for {
		if b := pick(s.world, s.bridges[:]...); !slices.Contains(layout.Keys[:], b.key) {
			return b
		}
	}
}

// replace keeps to the command's terms: the two seats that stay are sound.
func (s *storm) replace() {
	seat := s.rand.IntN(3)
	if !s.hasty && !s.seated()[(seat+1)%3].suspect && !s.seated()[(seat+2)%3].suspect {
		s.moveSeat(seat)
	}
}

func (s *storm) moveSeat(seat int) {
	if spare := s.spare(&s.layout); !spare.damaged || s.mayDamage(spare) {
		s.publish(func(l *replica.Layout) { l.Keys[seat] = spare.key })
		s.spread()
	}
}

// replaceTooEarly replaces a second seat while the first newcomer may still be empty.
func (s *storm) replaceTooEarly() {
	if !s.sound() || s.hasty {
		return
	}
	first := s.rand.IntN(3)
	s.hasty = true
	s.moveSeat(first)
	s.after(s.outage(), func() {
		s.hasty = false
		s.moveSeat((first + 1) % 3)
	})
}

// force begins a new epoch from one seat, perhaps with new bridges in the other two.
func (s *storm) force() { s.forceFrom(func() int { return s.rand.IntN(3) }) }

func (s *storm) forceFrom(choose func() (seat int)) {
	if !s.sound() || s.hasty {
		return
	}
	for seat, b := range s.seated() {
		// The command reads the real holders first.
		s.layout.Keys[seat] = b.key
	}
	survivor := choose()
	s.carryOver(s.seated()[survivor])
	s.publish(func(l *replica.Layout) {
		l.Epoch, l.Survivor, l.Empty = l.Epoch+1, survivor, true
		for seat := range l.Keys {
			if seat != survivor && s.chance(0.5) {
				l.Keys[seat] = s.spare(l).key
			}
		}
	})
	s.spread()
}
