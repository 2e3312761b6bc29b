package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Package groupsim tests three Replicas together.

func TestGroupTimeSlowsWhenEveryClockStepsBack(t *testing.T) {
	noon := time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)
	var c clock
	for _, step := range []struct{ elapsed, off, want time.Duration }{
		{0, 0, 0},
		{10 * time.Second, 0, 10 * time.Second},
		{20 * time.Second, -15 * time.Second, 15 * time.Second},
		{30 * time.Second, -15 * time.Second, 20 * time.Second},
		{50 * time.Second, -15 * time.Second, 35 * time.Second},
	} {
		wall := chain.StampAt(noon.Add(step.elapsed + step.off))
		c.samples[1] = sample{wall: wall, at: step.elapsed}
		c.advance(step.elapsed, wall, true)
		if got := c.now.Time().Sub(noon); got != step.want {
			t.Errorf("after %v, group time is %v past noon, not %v", step.elapsed, got, step.want)
		}
	}
}

// No envelope can make a Replica panic, or clear it unless its sender is the only other holder.
func FuzzReceive(f *testing.F) {
	f.Add(savepb.Encode(&savepb.Envelope{Boot: 1, Kind: &savepb.Envelope_Call{Call: &savepb.Call{}}}))
	f.Add(savepb.Encode(&savepb.Envelope{Boot: 1, Kind: &savepb.Envelope_Answer{Answer: &savepb.Answer{Invited: [][]byte{{4}}}}}))
	for _, holders := range [][3]identity.Key{{{1}, {2}, {}}, {{1}, {}, {3}}, {{}, {2}, {3}}} {
		pair := Record{Entry: Position{Term: 1, Index: 1}, Holders: holders}
		f.Add(savepb.Encode(&savepb.Envelope{Boot: 1, SeatRecord: pair.Encode(), Kind: &savepb.Envelope_Answer{Answer: &savepb.Answer{}}}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var e savepb.Envelope
		if e.UnmarshalVTUnsafe(data) != nil {
			return
		}
		layout := Layout{Version: 1, Keys: [3]identity.Key{{1}, {2}, {3}}, Survivor: Nobody}
		r := New(Config{Self: layout.Keys[0], Mark: func() marks.Mark { return marks.Mark{} }, Rand: rand.New(rand.NewPCG(1, 2))}, layout, Saved{Hard: new(savepb.Hard), Progress: new(savepb.Progress)})
		e.Assignment, e.ToBoot = r.members.assignment, r.roll.boot
		for range 3 {
			for range r.Take().Writes {
				r.Written(nil)
			}
			if call := e.GetCall(); call != nil {
				call.Echo = r.peers.of[1].nonce
			}
			r.Receive(layout.Keys[1], &e)
			r.Tick()
		}
		seating := r.Seating()
		paired := seating.Vacancy() != Nobody && seating.SeatOf(layout.Keys[0]) != Nobody && seating.SeatOf(layout.Keys[1]) != Nobody
		if r.Status().Cleared && !paired {
			t.Error("one seat's word cleared it")
		}
	})
}
