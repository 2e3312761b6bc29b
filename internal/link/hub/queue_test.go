package hub

import (
	"crypto/sha256"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

type idleDriver struct{ Driver }

func (idleDriver) Deadline() time.Duration { return wire.Never }

// BenchmarkTurnsOfACrowd times a turn at the lock while other work fills the processors. Run it with -cpu 3.
func BenchmarkTurnsOfACrowd(b *testing.B) {
	h := New(idleDriver{})
	var left atomic.Int64
	left.Store(int64(b.N))
	var all sync.WaitGroup
	for range 100 {
		all.Go(func() {
			for work := make([]byte, 128<<10); left.Load() > 0; time.Sleep(time.Millisecond) {
				sha256.Sum256(work)
			}
		})
	}
	for range 1000 {
		all.Go(func() {
			for work := make([]byte, 8<<10); left.Add(-1) >= 0; time.Sleep(time.Millisecond) {
				h.Do(Behind, func(time.Duration) { sha256.Sum256(work) })
			}
		})
	}
	all.Wait()
}

// countingDriver counts the turns, since each ends by asking for the deadline.
type countingDriver struct {
	Driver
	turns int
	// pause follows each turn of the jobs that wait, as a wait for a processor would.
	pause time.Duration
	// jobs have been done in all, inTurn of them in this turn, and at most mostInTurn in any.
	jobs, inTurn, mostInTurn int
}

func (d *countingDriver) Deadline() time.Duration {
	if d.inTurn > 0 {
		time.Sleep(d.pause)
	}
	d.turns, d.inTurn, d.mostInTurn = d.turns+1, 0, max(d.mostInTurn, d.inTurn)
	return wire.Never
}

// serveLine lines up jobs of one length, and returns how long they all take. It is for virtual time.
func (d *countingDriver) serveLine(jobs int, length time.Duration) time.Duration {
	h, release, began := New(d), make(chan struct{}), time.Now()
	var all sync.WaitGroup
	all.Go(func() { h.Do(Behind, func(time.Duration) { <-release }) })
	synctest.Wait()
	for range jobs {
		all.Go(func() {
			h.Do(Behind, func(time.Duration) {
				time.Sleep(length)
				d.jobs, d.inTurn = d.jobs+1, d.inTurn+1
			})
		})
	}
	synctest.Wait()
	close(release)
	all.Wait()
	return time.Since(began)
}

func TestJobsThatWaitShareTurnsOfABoundedLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs, perTurn = 1000, 250
		driver := new(countingDriver)
		if driver.serveLine(jobs, batchTime/perTurn); driver.jobs != jobs || driver.turns != 1+jobs/perTurn || driver.mostInTurn != perTurn {
			t.Errorf("%d jobs took %d turns of up to %d", driver.jobs, driver.turns, driver.mostInTurn)
		}
	})
}

// Each of 3,000 phones that fail over brings a Join and a Watch.
func TestAFailoversLineMovesThoughTurnsComeSeldom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobs, length = 6000, 50 * time.Microsecond
		driver := &countingDriver{pause: 50 * time.Millisecond}
		took := driver.serveLine(jobs, length)
		if longest := time.Duration(driver.mostInTurn) * length; driver.jobs != jobs || took > time.Second || longest > longestBatch {
			t.Errorf("%d jobs took %v, in turns of up to %v", driver.jobs, took, longest)
		}
	})
}

func TestNoJobWaitsForATurnsWrites(t *testing.T) {
	h := New(idleDriver{})
	h.crew, h.queue.behindServed = newCrew(1), true
	writing := &h.crew.workers[0].delivering
	writing.Lock()
	defer writing.Unlock()
	first, second := make(chan struct{}), make(chan struct{})
	h.queue.join(Behind, func(time.Duration) {
		for range fewFrames + 1 {
			h.Send(1, &wire.Beat{})
		}
		time.Sleep(longestBatch)
	}, first)
	h.queue.join(Behind, func(time.Duration) {}, second)
	go h.serveBehind()
	for turn, done := range []chan struct{}{first, second} {
		select {
		case <-done:
		case <-time.After(time.Minute):
			t.Fatalf("the job of turn %d waits for the writes", turn+1)
		}
	}
}

func TestTheDelayIsThatOfTheOldestJobInLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := New(idleDriver{})
		h.queue.behindServed = true
		for range 3 {
			h.Queue(Behind, func(time.Duration) {})
			time.Sleep(time.Second)
		}
		before := h.DelayBehind()
		if h.serveBehind(); before != 3*time.Second || h.DelayBehind() != 0 {
			t.Errorf("it is %v, and %v once the line has gone", before, h.DelayBehind())
		}
	})
}

// lineUp holds the lock as a crowd's job, while queue adds others. It returns their names in the order done, with "|" after each turn.
func lineUp(queue func(add func(rank Rank, name string, during func()))) string {
	h, release := New(idleDriver{}), make(chan struct{})
	var order string
	h.AfterEachTurn(func() { order = strings.TrimSuffix(order, "|") + "|" })
	// No goroutine waits for the lock itself, which would stop virtual time.
	h.queue.promptServed = true
	h.Queue(Behind, func(time.Duration) { <-release })
	synctest.Wait()
	add := func(rank Rank, name string, during func()) {
		h.Queue(rank, func(time.Duration) {
			order += name
			during()
		})
	}
	queue(add)
	close(release)
	time.Sleep(time.Second)
	h.Lock()
	defer h.Unlock()
	return order
}

func TestABanGoesAheadOfPagesAndOfMessages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := lineUp(func(add func(Rank, string, func())) {
			ban := func() { add(Trust, "B", func() {}) }
			add(Behind, "p", ban)
			add(Behind, "p", func() { time.Sleep(longestBatch) })
			add(Behind, "p", func() {})
			add(Intake, "s", func() {})
			add(Live, "m", ban)
			add(Live, "m", func() {})
			ban()
		})
		if want := "BpBp|mBms|p|"; order != want {
			t.Errorf("the order is %s, not %s", order, want)
		}
	})
}

func TestAFloodOfOneRankStarvesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		order := lineUp(func(add func(Rank, string, func())) {
			for range 3 {
				add(Behind, "p", func() { time.Sleep(longestBatch) })
			}
			for range 2 * intakePerTurn {
				add(Intake, "s", func() {})
			}
			var flood func()
			flood = func() { add(Live, "m", flood) }
			flood()
		})
		prompt := "m" + strings.Repeat("s", intakePerTurn) + "|"
		if want := "p|" + prompt + "p|" + prompt + "p|"; order != want {
			t.Errorf("the order is %s, not %s", order, want)
		}
	})
}

func TestLiveJobsThatWaitShareOneTurnInOrder(t *testing.T) {
	driver := new(countingDriver)
	h := New(driver)
	var order, turns []int
	h.Lock()
	for i := range 100 {
		h.Queue(Live, func(time.Duration) { order, turns = append(order, i), append(turns, driver.turns) })
	}
	h.Unlock()
	h.Do(Live, func(time.Duration) {})
	if turns = slices.Compact(turns); len(order) != 100 || !slices.IsSorted(order) || len(turns) != 1 {
		t.Errorf("%d turns did %v", len(turns), order)
	}
}

func TestEveryJobOfEveryRankIsDoneOnceAndInOrder(t *testing.T) {
	h := New(idleDriver{})
	var all sync.WaitGroup
	for caller := range 8 * ranks {
		all.Go(func() {
			rank, done := caller%ranks, 0
			for i := range 500 {
				h.Queue(rank, func(time.Duration) { done++ })
				if i%5 == 0 && Get(h, rank, func(time.Duration) int { return done }) != i+1 {
					t.Errorf("a job of rank %d has passed an earlier one", rank)
					return
				}
			}
		})
	}
	all.Wait()
}
