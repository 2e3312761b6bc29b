package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHintIsPassedToTheNeighboursOnce(t *testing.T) {
	u, p := attached()
	u.primary.bridge.Key = identity.Key{1}
	signer := u.primary.bridge.Key.Signer()
	u.Receive(p.now+step, 2, wire.Wrap(&wire.Beat{TimeMs: u.NetworkMs(p.now), Silent: signer}))
	if first, second := u.TakeWarning(), u.TakeWarning(); first.GetSilent() != signer || second != nil {
		t.Errorf("it warns of %v, and then of %v", first, second)
	}
}

func TestAWarningHasAPeerWithNoStandbyDialOnlyIfItsPrimaryIsSilent(t *testing.T) {
	own, other := identity.Key{1}, identity.Key{2}
	for name, c := range map[string]struct {
		about          identity.Key
		answers, dials bool
		pings          int
	}{
		"the primary is silent":         {own, false, true, 1},
		"the neighbour lies":            {own, true, false, 1},
		"the warning is of another one": {other, false, false, 0},
	} {
		p, pings := &pinger{}, 0
		u := onThreeBridges(p)
		u.SetGrants([]string{"grant"})
		u.Tick(0)
		p.now = step
		u.Receive(p.now, 1, wire.Wrap(&wire.Welcome{}))
		u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Hold: true, SlackMs: 1200}))
		u.primary.bridge.Key, p.waiting = own, nil
		for p.now < time.Second {
			p.now += step
			for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
				if pings++; c.answers {
					u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Echo: 1}))
				}
			}
			u.Warn(p.now, c.about.Signer())
			u.Tick(p.now)
		}
		if dialled, warned := p.last > 1, u.TakeWarning() != nil; dialled != c.dials || warned != c.dials || pings != c.pings {
			t.Errorf("%s: after %d pings, whether it dialled is %v, and whether it warned others %v", name, pings, dialled, warned)
		}
	}
}

func TestAPeerKeepsItsSilentStandbyIfANeighbourIsInDoubtToo(t *testing.T) {
	for _, company := range []bool{false, true} {
		u, p := cutOff(&wire.Beat{}, cutAt+3*time.Second)
		word := u.TakeWarning()
		if word == nil || word.Silent != 0 {
			t.Fatalf("it tells its neighbours %v", word)
		}
		if company {
			u.Warn(p.now, word.Silent)
		}
		for ; p.now < cutAt+8*time.Second; p.now += step {
			u.Tick(p.now)
		}
		if _, standby := u.Links(); (standby != 0) != company || u.Tally.DialsThirdSeat == 0 {
			t.Errorf("with company %v its standby is link %d: %+v", company, standby, u.Tally)
		}
	}
}
