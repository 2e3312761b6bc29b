package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestASilentPrimaryIsKeptWhileTheStandbyVouchesForIt(t *testing.T) {
	const lastBeat, silent = 3 * time.Second, wire.BeatEvery + suddenQueue
	for name, c := range map[string]struct{ vouchesFor, want time.Duration }{
		"it does not":         {0, silent},
		"it does for a while": {3 * time.Second, silent + time.Second},
		"it always does":      {time.Minute, silent + deadTime},
	} {
		p := &pinger{}
		u := onThreeBridges(p)
		u.SetGrants([]string{"grant"})
		for primary := wire.LinkID(1); primary == 1; primary, _ = u.Links() {
			p.now += step
			dialled := p.last
			if u.Tick(p.now); p.last > dialled {
				u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
			}
			if p.now <= lastBeat {
				u.Receive(p.now, 1, wire.Wrap(&wire.Beat{}))
			}
			for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
				answer := &wire.Beat{Echo: 1}
				if p.now < lastBeat+c.vouchesFor {
					answer.StayMs = 1000
				}
				u.Receive(p.now, p.waiting[0].link, wire.Wrap(answer))
			}
		}
		if moved := p.now - lastBeat; moved != c.want {
			t.Errorf("%s: the peer moved after %v, want %v", name, moved, c.want)
		}
	}
}

// The standby of a busy sender acknowledges so often that it is never silent.
func TestABusySenderLeavesADeafBridgeInTime(t *testing.T) {
	p := &follower{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	const deafAt = 3 * wire.BeatEvery
	for primary := wire.LinkID(1); primary == 1 && p.now < time.Minute; primary, _ = u.Links() {
		p.now += step
		dialled := p.last
		if u.Tick(p.now); p.last > dialled {
			u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
		}
		deaf, beat := p.now >= deafAt, &wire.Beat{TimeMs: p.now.Milliseconds(), DueMs: uint32(p.now.Milliseconds())}
		if deaf {
			beat.Stale = []uint32{0}
		}
		if p.now%wire.BeatEvery == 0 {
			u.Receive(p.now, 1, wire.Wrap(beat))
		}
		for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
			// The home's leader is the deaf bridge, so the standby lacks it too.
			if link := p.waiting[0].link; link != 1 || !deaf {
				u.Receive(p.now, link, wire.Wrap(&wire.Beat{Echo: 1, Stale: beat.Stale}))
			}
		}
		if _, standby := u.Links(); standby != 0 {
			u.Receive(p.now, standby, wire.Wrap(&wire.Ack{}))
		}
	}
	if moved := p.now - deafAt; moved < 0 || moved > graceTime+2*step {
		t.Errorf("the peer moved %v after its bridge said that it was stale", moved)
	}
}
