package hub

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Rounds go through the workers, and single frames past them if they can.
// In real time, slow readers could miss the second for which a link outlasts its goodbye.
func TestFramesKeepTheOrderOfTheirTurnsAndComeAheadOfTheGoodbye(t *testing.T) {
	synctest.Test(t, sendInManyTurnsAndClose)
}

func sendInManyTurnsAndClose(t *testing.T) {
	const links = 3 * fewFrames
	h := New(idle{})
	h.crew = newCrew(4)
	defer h.Shutdown()
	var readers, senders sync.WaitGroup
	sent, got, turn := make([]int, links+1), make([]int, links+1), uint64(0)
	h.Lock()
	for range links {
		near, far := link.Pipe(identity.Key{})
		id := h.Add(near)
		h.ServeInBackground(id, near, func(wire.LinkID, *wire.Frame) error { return nil }, func() {})
		readers.Go(func() { got[id] = readInOrder(t, far) })
	}
	h.Unlock()
	for sender := range uint64(4) {
		senders.Go(func() {
			random := rand.New(rand.NewPCG(sender, 0))
			for range 200 {
				h.Lock()
				turn++
				run, count := &wire.Run{After: turn}, 1
				if random.IntN(10) == 0 {
					count = links
				}
				if random.IntN(10) == 0 {
					h.Split(func(worker int) {
						for id := worker + h.Workers(); id <= links; id += h.Workers() {
							h.Send(wire.LinkID(id), run)
							sent[id]++
						}
					})
					turn++
					run = &wire.Run{After: turn}
				}
				for _, i := range random.Perm(links)[:count] {
					h.Send(wire.LinkID(i+1), run)
					sent[i+1]++
				}
				h.Unlock()
			}
		})
	}
	senders.Wait()
	h.Lock()
	for id := wire.LinkID(1); id <= links; id++ {
		h.Send(id, &wire.Run{After: turn + 1})
		h.Close(id, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "goodbye"))
	}
	left := h.Len()
	h.Unlock()
	readers.Wait()
	for id := 1; id <= links; id++ {
		if got[id] != sent[id]+1 || left > 0 {
			t.Fatalf("link %d got %d of %d frames, and %d links are left", id, got[id], sent[id]+1, left)
		}
	}
}

func TestAnAnswerFromOutsideTheLockFollowsWhatAWorkerHasYetToQueue(t *testing.T) {
	h := New(idle{})
	defer h.Shutdown()
	near, far := link.Pipe(identity.Key{})
	h.Lock()
	id := h.Add(near)
	h.ServeInBackground(id, near, func(wire.LinkID, *wire.Frame) error { return nil }, func() {})
	for turn := range uint64(fewFrames + 1) {
		h.Send(id, &wire.Run{After: turn + 1})
	}
	// The worker never gets a processor.
	h.crew.endTurn()
	go func() {
		h.Unlock()
		h.QueueEarlier(id)
		near.Send(&wire.Run{After: fewFrames + 2})
		h.Lock()
		defer h.Unlock()
		h.Close(id, wire.Problemf(wire.Code_CODE_UNAVAILABLE, "goodbye"))
	}()
	if got := readInOrder(t, far); got != fewFrames+2 {
		t.Errorf("%d frames came in order", got)
	}
}

func readInOrder(t *testing.T, l *link.Link) (count int) {
	defer l.Close()
	for last := uint64(0); ; count++ {
		frame, err := l.Read()
		if frame.GetGoodbye() != nil {
			return count
		}
		if frame.GetRun().GetAfter() <= last {
			t.Errorf("after turn %d came %v: %v", last, frame, err)
			return count
		}
		last = frame.GetRun().After
	}
}

func TestALargeRunForOneLinkIsNotKeptPastItsTurn(t *testing.T) {
	h := New(idle{})
	defer h.Shutdown()
	near, _ := link.Pipe(identity.Key{})
	h.Lock()
	id := h.Add(near)
	h.ServeInBackground(id, near, func(wire.LinkID, *wire.Frame) error { return nil }, func() {})
	h.Send(id, &wire.Run{Records: make([]byte, 100_000)})
	h.Unlock()
	h.Lock()
	defer h.Unlock()
	if kept := len(h.crew.runs) + len(h.crew.of(id).runs); kept > 0 {
		t.Errorf("%d encodings are kept", kept)
	}
}
