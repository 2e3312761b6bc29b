package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

var roundTrips = []time.Duration{2 * ms, 70 * ms, 300 * ms}

func TestWithRoomToSpareNothingWaits(t *testing.T) {
	for name, change := range map[string]func(h *host, index int, p *peer){
		"calm":                      func(*host, int, *peer) {},
		"one packet in ten is lost": func(h *host, _ int, _ *peer) { h.loss = 0.1 },
		"four in five are dead":     func(_ *host, i int, p *peer) { p.dead = i%5 != 0 },
		"each round's end is dead":  func(_ *host, i int, p *peer) { p.dead = i >= 500 },
		"all delay their ACKs":      func(_ *host, _ int, p *peer) { p.trip.Mean += 180 * ms },
		"half have a queue of 2 s":  func(_ *host, i int, p *peer) { p.trip.Mean += time.Duration(i%2) * 2 * time.Second },
		"only the distant are alive": func(_ *host, i int, p *peer) {
			if p.dead = i%2 == 0; !p.dead {
				p.trip = RoundTrip{400 * ms, 400 * ms}
			}
		},
	} {
		for _, roundTrip := range roundTrips {
			h := newHost(1000, roundTrip)
			for i, p := range h.peers {
				change(h, i, p)
				p.dead = false
			}
			h.run(2 * time.Second)
			for i, p := range h.peers {
				p.trip = RoundTrip{roundTrip, roundTrip}
				change(h, i, p)
			}
			if got := h.run(30 * time.Second); got.longestWait > 0 || !h.Spare() {
				t.Errorf("%s, %v away: a write waited %v, and spare is %v", name, roundTrip, got.longestWait, h.Spare())
			}
		}
	}
}

func TestAFullLinkStaysBusyAndItsQueueShort(t *testing.T) {
	const perSecond = 3000
	for _, roundTrip := range roundTrips {
		h := newHost(2500, roundTrip)
		h.packetTime = time.Second / perSecond
		h.run(5 * time.Second)
		got := h.run(20 * time.Second)
		t.Logf("%+v", got)
		if got.writes < 20*perSecond*8/10 || got.linkQueue > 200*ms+roundTrip || got.longestWait > 2*time.Second || h.Spare() {
			t.Errorf("%v away: %+v, and spare is %v", roundTrip, got, h.Spare())
		}
	}
}

func TestAChokeIsSoonForgotten(t *testing.T) {
	for _, roundTrip := range roundTrips {
		h := newHost(1000, roundTrip)
		h.packetTime = 3 * ms
		h.run(4 * time.Second)
		h.packetTime, h.linkFreeAt = 0, 0
		h.run(8 * time.Second)
		if got := h.run(time.Second); got.longestWait > 0 || !h.Spare() {
			t.Errorf("%v away: a write still waited %v, and spare is %v", roundTrip, got.longestWait, h.Spare())
		}
		h.peers = nil
		if h.run(3 * time.Second); h.Deadline() != wire.Never {
			t.Errorf("%v away: an idle scheduler has a deadline", roundTrip)
		}
	}
}

func TestALateDriverStillFillsTheLink(t *testing.T) {
	h := newHost(2500, 70*ms)
	h.packetTime, h.lap = time.Second/3000, 150*ms
	h.run(5 * time.Second)
	if got := h.run(20 * time.Second); got.longestWait > wire.BeatEvery {
		t.Errorf("a write waited %v", got.longestWait)
	}
}

func TestClassesShareAFullLinkInOrderAndNoneStarves(t *testing.T) {
	h := newHost(2000, 2*ms)
	h.packetTime = time.Second / 3000
	h.run(5 * time.Second)
	order := []Class{Upkeep, Returning, Newcomer, History, Failover}
	for _, class := range order {
		h.call(class, 10_000)
	}
	got := h.run(20 * time.Second)
	t.Logf("%+v", got)
	inOrder := slices.IsSortedFunc(order, func(a, b Class) int { return got.served[a] - got.served[b] })
	if !inOrder || got.served[Upkeep] < 20 || got.longestWait > 2*time.Second {
		t.Errorf("%+v", got)
	}
}

func TestHandshakesTakeThePaceThatTheProcessorHas(t *testing.T) {
	for _, perSecond := range []int{100, 1400, 5000} {
		h := newHost(0, 0)
		h.handshakeTime = time.Second / time.Duration(perSecond)
		h.call(Newcomer, 20*perSecond)
		h.run(3 * time.Second)
		got := h.run(10 * time.Second)
		if got.served[Newcomer] < 9*perSecond || got.processorQueue > 150*ms || h.Spare() {
			t.Errorf("with room for %d a second: %+v, and spare is %v", perSecond, got, h.Spare())
		}
	}
}

func TestAWriteIsAsPressingAsItsMostPressingFrame(t *testing.T) {
	const now = time.Minute
	ack, refusal := wire.Wrap(&wire.Ack{}), wire.Wrap(&wire.Ack{Problem: &wire.Problem{}})
	for name, c := range map[string]struct {
		heard         wire.Message
		queued        []*wire.Frame
		silence, trip time.Duration
		want          Class
	}{
		"a push with a beat":        {queued: []*wire.Frame{pushFrame, beatFrame}, want: Push},
		"a push and an ack":         {queued: []*wire.Frame{pushFrame, ack, pushFrame}, want: Immediate},
		"a refusal":                 {queued: []*wire.Frame{refusal}, want: Answer},
		"many pushes":               {queued: slices.Repeat([]*wire.Frame{pushFrame}, 33), want: Immediate},
		"a beat after a silence":    {queued: []*wire.Frame{beatFrame}, silence: wire.BeatEvery, want: Due},
		"a repair":                  {heard: &wire.Pull{}, queued: []*wire.Frame{pushFrame}, want: Answer},
		"a push to a relay":         {heard: &wire.Standing{Eager: true, Room: 1}, queued: []*wire.Frame{pushFrame}, want: Due},
		"a push over a slow link":   {queued: []*wire.Frame{pushFrame}, trip: 400 * ms, want: Deferred},
		"a beat over a slow link":   {queued: []*wire.Frame{pushFrame, beatFrame}, trip: 400 * ms, want: Push},
		"a push over an uneven one": {queued: []*wire.Frame{pushFrame}, trip: 140 * ms, want: Push},
	} {
		var flow Flow
		flow.Wrote(now - c.silence)
		if flow.SetRoundTrip(now, RoundTrip{ms, c.trip}); c.heard != nil {
			flow.Heard(wire.Wrap(c.heard))
		}
		for _, frame := range c.queued {
			flow.Queued(frame, 1000)
		}
		if got := flow.Class(now, true); got != c.want {
			t.Errorf("%s has class %d, not %d", name, got, c.want)
		}
	}
}
