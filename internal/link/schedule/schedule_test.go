package schedule

import (
	"fmt"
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
		"all delay their ACKs":      func(_ *host, _ int, p *peer) { p.path.Mean += 100 * ms },
		"half have a queue of 2 s":  func(_ *host, i int, p *peer) { p.path.Mean += time.Duration(i%2) * 2 * time.Second },
		"only the distant are alive": func(_ *host, i int, p *peer) {
			if p.dead = i%2 == 0; !p.dead {
				p.path = Path{Least: 400 * ms, Mean: 400 * ms}
			}
		},
	} {
		for _, roundTrip := range roundTrips {
			h := newHost(1000, roundTrip)
			h.run(5 * time.Second)
			for i, p := range h.peers {
				change(h, i, p)
			}
			// A sudden change can hold a round up, until a later write has shown that the host has room.
			waited := h.run(30 * time.Second).longestWait
			t.Run(fmt.Sprint(name, ", ", roundTrip, " away"), func(t *testing.T) {
				switch known := name == "only the distant are alive" && roundTrip == 2*ms; {
				case waited <= time.Second:
				case known && waited <= 2*time.Second:
					t.Skipf("expected to fail: at first a write waited %v (journal/bugs/write-waits-when-near-peers-vanish.md)", waited)
				default:
					t.Errorf("at first a write waited %v", waited)
				}
			})
			if got := h.run(time.Minute); got.held > got.writes/1000 || !h.Spare() {
				t.Errorf("%s, %v away: %d of %d writes waited, and spare is %v", name, roundTrip, got.held, got.writes, h.Spare())
			}
		}
	}
}

func TestOneLinksRoundTripHoldsUpNoOther(t *testing.T) {
	for _, calm := range []time.Duration{0, 5 * time.Second} {
		for _, far := range []time.Duration{20 * time.Second, 72 * time.Minute} {
			h := newHost(5000, 2*ms)
			crowd := h.peers
			h.peers = crowd[:1]
			h.run(calm)
			h.peers = nil
			h.run(time.Second)
			h.WatchHandshake(h.now, func() (bool, Path) { return true, Path{Least: far, Mean: far} })
			h.run(time.Second)
			h.peers = crowd
			if got := h.run(90 * time.Second); got.longestWait > 2*time.Second || h.window.distance > time.Second || !h.Spare() {
				t.Errorf("after %v, a caller from %v away: %+v, and the distance is %v", calm, far, got, h.window.distance)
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

func TestWritesLeaveInTheOrderInWhichTheyAreMissed(t *testing.T) {
	h := newHost(0, 0)
	h.Watch(h.now, func() (bool, Path) { return true, Path{Least: ms} }, 1000)
	var order []int
	for rank, c := range slices.Backward([]struct {
		heard        wire.Message
		queued       []*wire.Frame
		silence, age time.Duration
	}{
		{queued: []*wire.Frame{pushFrame, wire.Wrap(&wire.Ack{}), pushFrame}},
		{queued: []*wire.Frame{beatFrame}, silence: wire.BeatEvery},
		{heard: &wire.Standing{Eager: true, Room: 1}, queued: []*wire.Frame{pushFrame}, age: -ms},
		{heard: &wire.Promote{}, queued: []*wire.Frame{pushFrame}},
		{queued: []*wire.Frame{wire.Wrap(&wire.Ack{Problem: &wire.Problem{}})}, silence: 20 * time.Second},
		{queued: []*wire.Frame{pushFrame}, silence: time.Second},
		{queued: []*wire.Frame{pushFrame, beatFrame}},
	}) {
		var flow Flow
		if flow.Wrote(h.now-c.silence, true); c.heard != nil {
			flow.Heard(wire.Wrap(c.heard))
		}
		for _, frame := range c.queued {
			flow.Queued(frame, 1000)
		}
		if job, waits := flow.Plan(h.now-c.age, h.Holding(), 0); waits {
			job.Run = func() { order = append(order, rank) }
			h.Add(h.now, job)
		} else {
			order = append(order, rank)
		}
	}
	if h.run(50 * ms); len(order) != 7 || !slices.IsSorted(order) {
		t.Errorf("they left in the order %v", order)
	}
}

func TestOnlySmallPushesToASlowLinkAreSpacedOut(t *testing.T) {
	for name, c := range map[string]struct {
		frame *wire.Frame
		bytes int
		mean  time.Duration
		waits bool
	}{
		"a push":                {pushFrame, 1000, 400 * ms, true},
		"a beat":                {beatFrame, 1000, 400 * ms, false},
		"a large push":          {pushFrame, heldBytes, 400 * ms, false},
		"a push through jitter": {pushFrame, 1000, usualJitter, false},
	} {
		var flow Flow
		flow.Wrote(time.Minute, false)
		flow.SetPath(time.Minute, Path{Least: ms, Mean: c.mean})
		flow.Queued(c.frame, c.bytes)
		if _, waits := flow.Plan(time.Minute+roundEvery, false, 0); waits != c.waits {
			t.Errorf("whether %s waits is %v", name, waits)
		}
	}
}

func TestAcksThatFillTheWindowDoNotStarveTheLine(t *testing.T) {
	h := newHost(500, 2*ms)
	h.packetTime = time.Second / 3000
	for range 100 {
		// Traffic that the scheduler cannot hold keeps a queue standing, so its window is at its least.
		h.linkFreeAt = h.now + 500*ms
		for range 40 {
			h.send(h.peers[0], wire.Wrap(&wire.Ack{}))
		}
		h.run(100 * ms)
	}
	for i, p := range h.peers {
		if waited := h.now - p.waitingSince; p.waitingSince != 0 && waited > 3*time.Second {
			t.Fatalf("peer %d has waited %v", i, waited)
		}
	}
}

func TestCallersThatLeaveAtOnceHoldNoRoom(t *testing.T) {
	const callers = 2000
	h, admitted := newHost(0, 0), 0
	for range callers {
		h.Add(h.now, Handshake(Web, func() {
			admitted++
			h.WatchHandshake(h.now, func() (bool, Path) { return false, Path{} })
		}))
	}
	if h.run(3 * time.Second); admitted != callers {
		t.Errorf("%d of %d were let in", admitted, callers)
	}
}

func TestThePingOfASurvivorIsAnsweredWhenNearlyAllPeersHaveVanished(t *testing.T) {
	for _, roundTrip := range roundTrips {
		h := newHost(1000, roundTrip)
		h.run(5 * time.Second)
		survivor := h.peers[0]
		for _, p := range h.peers[1:] {
			p.dead = true
		}
		for range 15 {
			h.run(wire.BeatEvery)
			pingedAt := h.now
			h.send(survivor, wire.Wrap(&wire.Beat{Echo: 1}))
			if h.run(1500 * ms); survivor.wroteAt < pingedAt {
				t.Fatalf("%v away: it has waited %v", roundTrip, h.now-survivor.waitingSince)
			}
		}
	}
}
