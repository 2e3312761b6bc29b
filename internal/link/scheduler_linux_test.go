package link

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestFramesThatWaitForRoomLeaveInOrderAndTogether(t *testing.T) {
	const frames = 500
	peer, bridge, err := pair(t, nil)
	if err != nil {
		t.Fatal(err)
	}
	var writes Writes
	var cleared atomic.Bool
	s := NewScheduler(schedule.ForThreads(1), func() {})
	bridge.Schedule(s)
	bridge.CountWrites(&writes)
	// Each frame finds the window full, even if a scout has just emptied it.
	for seq := range uint64(frames) {
		s.watch(func() (bool, schedule.Path) { return cleared.Load(), schedule.Path{Least: time.Millisecond} }, 1<<20)
		bridge.Send(&wire.Run{After: seq})
	}
	cleared.Store(true)
	for seq := range uint64(frames) {
		if frame, err := peer.ReadWithin(time.Minute); err != nil || frame.GetRun().GetAfter() != seq {
			t.Fatalf("frame %d was %v, with %v", seq, frame, err)
		}
	}
	if got := writes.ByKind()["run"]; got > frames/2 {
		t.Errorf("%d frames took %d writes", frames, got)
	}
}

func TestTheKernelsAcknowledgmentOpensTheWindow(t *testing.T) {
	_, bridge, err := pair(t, nil)
	if err != nil {
		t.Fatal(err)
	}
	s := NewScheduler(schedule.ForThreads(1), func() {})
	bridge.Schedule(s)
	s.watch(func() (bool, schedule.Path) { return false, schedule.Path{Least: time.Millisecond} }, 1<<20)
	bridge.Send(&wire.Ack{})
	for inKernel(bridge.socket) > 0 {
		time.Sleep(time.Millisecond)
	}
	now := s.lock()
	defer s.unlock()
	if s.core.Review(now, 0); s.core.Holding() && s.core.Spare() {
		t.Error("a dead peer's write still holds the window")
	}
}
