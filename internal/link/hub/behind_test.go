package hub

import (
	"crypto/sha256"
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
				h.DoBehind(func(time.Duration) { sha256.Sum256(work) })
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
	all.Go(func() { h.DoBehind(func(time.Duration) { <-release }) })
	synctest.Wait()
	for range jobs {
		all.Go(func() {
			h.DoBehind(func(time.Duration) {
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
	h.crew, h.batches.served = newCrew(1), true
	writing := &h.crew.workers[0].delivering
	writing.Lock()
	defer writing.Unlock()
	first := h.batches.join(func(time.Duration) {
		for range fewFrames + 1 {
			h.Send(1, &wire.Beat{})
		}
		time.Sleep(longestBatch)
	})
	second := h.batches.join(func(time.Duration) {})
	go h.serveBatches()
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
		h.batches.served = true
		for range 3 {
			h.batches.join(func(time.Duration) {})
			time.Sleep(time.Second)
		}
		before := h.DelayBehind()
		if h.serveBatches(); before != 3*time.Second || h.DelayBehind() != 0 {
			t.Errorf("it is %v, and %v once the line has gone", before, h.DelayBehind())
		}
	})
}
