package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	step = 10 * time.Millisecond
	// noticed is when a bridge that is cut off calls a home stale.
	noticed = 900 * time.Millisecond
)

// bridgeState says how the bridge on a link behaves, at a time since the read began.
type bridgeState func(link wire.LinkID, at time.Duration) (deaf, stale bool)

// pinger holds the pings that are on their way.
type pinger struct {
	dialler
	now     time.Duration
	waiting []ping
}

type ping struct {
	link wire.LinkID
	at   time.Duration
}

func (p *pinger) Follows(uint32) bool { return false }

func (p *pinger) Send(link wire.LinkID, message wire.Message) {
	if wire.Wrap(message).GetPing().GetStamp() != 0 {
		p.waiting = append(p.waiting, ping{link, p.now})
	}
}

// waitOut has a peer on link 1, with its standby on link 2, wait 5 s for reads that begin 130 ms apart.
func waitOut(t *testing.T, reads int, rtt time.Duration, state bridgeState) (movedAt time.Duration, pings int) {
	const began = 3 * time.Second
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	beat := func(now time.Duration, link wire.LinkID, echo uint64) {
		frame := &wire.Beat{Echo: echo, DueMs: uint32(now.Milliseconds())}
		deaf, stale := state(link, now-began)
		if stale {
			frame.Stale = []uint32{0}
		}
		if _, atThird := state(3, now-began); atThird && link == 1 {
			frame.Everywhere = frame.Stale
		}
		if echo == 0 || !deaf {
			u.Receive(now, link, wire.Wrap(frame))
		}
	}
	waits := make([]ReadWait, reads)
	for now := step; now < began+5*time.Second; now += step {
		p.now = now
		dialled := p.last
		if u.Tick(now); p.last > dialled {
			u.Receive(now, p.last, wire.Wrap(&wire.Welcome{}))
			u.rtt = rtt
		}
		if primary, _ := u.Links(); primary != 1 {
			return now - began, pings
		}
		if now%wire.BeatEvery == 0 {
			beat(now, 1, 0)
		}
		for i := range waits {
			if now >= began+time.Duration(i)*130*time.Millisecond {
				u.Await(now, &waits[i], []*wire.Query{{Channel: "club"}})
			}
		}
		for ; len(p.waiting) > 0 && now >= p.waiting[0].at+rtt; p.waiting = p.waiting[1:] {
			pings++
			beat(now, p.waiting[0].link, 1)
		}
		if u.State(now) == Stale {
			t.Fatal("a read made the peer stale, though it has joined nothing")
		}
	}
	return wire.Never, pings
}

func TestAWaitingReadMovesThePeerOnlyToABetterBridge(t *testing.T) {
	for name, c := range map[string]struct {
		state    bridgeState
		moves    bool
		maxPings int
	}{
		"busy":    {func(wire.LinkID, time.Duration) (bool, bool) { return false, false }, false, 2},
		"deaf":    {func(link wire.LinkID, _ time.Duration) (bool, bool) { return link == 1, false }, true, 2},
		"cut off": {func(link wire.LinkID, at time.Duration) (bool, bool) { return false, link == 1 && at > noticed }, true, 3},
		"an election that the primary feels for longer": {
			func(link wire.LinkID, at time.Duration) (bool, bool) {
				return false, link == 1 && at > noticed && at < 1400*time.Millisecond
			}, false, 2,
		},
		"a stalled home": {func(_ wire.LinkID, at time.Duration) (bool, bool) { return false, at > noticed }, false, 2},
		"a home that only the third seat has": {
			func(link wire.LinkID, at time.Duration) (bool, bool) { return false, link <= 2 && at > noticed }, true, 11,
		},
	} {
		movedAt, pings := waitOut(t, 1, 0, c.state)
		if c.moves && movedAt > 1600*time.Millisecond || !c.moves && movedAt != wire.Never || pings > c.maxPings {
			t.Errorf("%s: moved after %v, with %d pings", name, movedAt, pings)
		}
	}
}

func TestManyReadsDoNotPutOffTheMoveOverALongRoundTrip(t *testing.T) {
	cutOff := func(link wire.LinkID, at time.Duration) (bool, bool) { return false, link == 1 && at > noticed }
	for _, reads := range []int{1, 2, 20} {
		if movedAt, _ := waitOut(t, reads, 300*time.Millisecond, cutOff); movedAt > 2800*time.Millisecond {
			t.Errorf("with %d reads, the peer moved after %v", reads, movedAt)
		}
	}
}

func TestAWaitOnABusyBridgeCostsTwoPingsOverALongRoundTripToo(t *testing.T) {
	busy := func(wire.LinkID, time.Duration) (bool, bool) { return false, false }
	if movedAt, pings := waitOut(t, 1, 300*time.Millisecond, busy); movedAt != wire.Never || pings > 2 {
		t.Errorf("moved after %v, with %d pings", movedAt, pings)
	}
}

// The watch on a doubted primary would ask it only probeEvery after its Welcome.
func TestALateReadAsksAStandbyThatHasJustCome(t *testing.T) {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	u.Tick(0)
	u.Receive(0, 1, wire.Wrap(&wire.Welcome{}))
	u.Receive(0, 1, wire.Wrap(&wire.Beat{}))
	const comes = lateRead - 200*time.Millisecond
	u.standby.dialAt = comes
	var wait ReadWait
	for now := step; now <= step+lateRead; now += step {
		if u.Tick(now); now == comes {
			u.Receive(now, 2, wire.Wrap(&wire.Welcome{}))
		}
		u.Await(now, &wait, []*wire.Query{{Channel: "club"}})
	}
	if len(p.waiting) != 2 || p.waiting[1].link != 2 {
		t.Errorf("the pings were %v", p.waiting)
	}
}

// A bridge that is cut off takes its fellows for failed, and so puts off new standbys although no crowd comes.
func TestAReadLeavesACutOffBridgeThatHasPutOffItsStandby(t *testing.T) {
	for name, c := range map[string]struct {
		deaf    bool
		slackMs uint32
	}{"cut off": {}, "deaf": {deaf: true}, "in a real crowd": {slackMs: 400}} {
		p := &pinger{}
		u := onThreeBridges(p)
		u.SetGrants([]string{"grant"})
		u.Tick(0)
		u.Receive(0, 1, wire.Wrap(&wire.Welcome{}))
		u.Receive(0, 1, wire.Wrap(&wire.Beat{Hold: true, SlackMs: c.slackMs}))
		var wait ReadWait
		pings := 0
		for now := step; now <= lateRead+100*time.Millisecond; now += step {
			u.Tick(now)
			u.Await(now, &wait, []*wire.Query{{Channel: "club"}})
			for ; pings < len(p.waiting) && !c.deaf; pings++ {
				u.Receive(now, 1, wire.Wrap(&wire.Beat{Echo: 1, Stale: []uint32{0}}))
			}
		}
		if dialled, spared := p.last > 1, c.slackMs > 0; dialled == spared || spared && pings > 0 {
			t.Errorf("%s: after %d pings, whether it has dialled a standby is %v", name, len(p.waiting), dialled)
		}
	}
}

func TestALateRequestTriesTheThirdSeatOnlyIfThatMayHelp(t *testing.T) {
	for name, c := range map[string]struct {
		beat  *wire.Beat
		dials wire.LinkID
	}{
		"it may have the home":     {&wire.Beat{Stale: []uint32{0}}, 3},
		"it lacks the home too":    {&wire.Beat{Stale: []uint32{0}, Everywhere: []uint32{0}}, 2},
		"the bridges have a queue": {&wire.Beat{Stale: []uint32{0}, SlackMs: 300}, 2},
		"another home is stale":    {&wire.Beat{Stale: []uint32{1}}, 2},
	} {
		p := &follower{}
		u := onThreeBridges(&p.pinger)
		u.SetGrants([]string{"grant"})
		p.play(u, 11*time.Second, func(link wire.LinkID, echo uint64) {
			beat := &wire.Beat{Echo: echo, DueMs: uint32(p.now.Milliseconds())}
			if p.now > 3*time.Second {
				u.AwaitHome(p.now, 0, 3*time.Second)
				beat.Stale, beat.Everywhere, beat.SlackMs = c.beat.Stale, c.beat.Everywhere, c.beat.SlackMs
			}
			u.Receive(p.now, link, wire.Wrap(beat))
		})
		if p.last != c.dials {
			t.Errorf("%s: %d dials", name, p.last)
		}
	}
}
