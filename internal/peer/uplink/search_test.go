package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// afterAKill closes a settled peer's standby, and returns how long it takes to dial again. Its primary then
// sends these beats, each so long after the last.
func afterAKill(gap time.Duration, beats ...*wire.Beat) (dialledAfter time.Duration, tally Tally) {
	u, p := attached()
	u.Receive(p.now, 1, wire.Wrap(&wire.Beat{}))
	u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Echo: 1}))
	killed := p.now
	for u.LinkDown(p.now, 2); p.last == 2; u.Tick(p.now) {
		if p.now += step; (p.now-killed)%gap == 0 && len(beats) > 0 {
			u.Receive(p.now, 1, wire.Wrap(beats[0]))
			u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Echo: 1}))
			beats = beats[1:]
		}
	}
	return p.now - killed, u.Tally
}

func TestALostStandbyIsDialledAgainOnlyWhenABeatAllowsIt(t *testing.T) {
	hold, slow := &wire.Beat{Hold: true}, &wire.Beat{Hold: true, SlackMs: 1200}
	for name, c := range map[string]struct {
		gap, want time.Duration
		beats     []*wire.Beat
		urgent    uint64
	}{
		"the fourth allows it":       {wire.BeatEvery, 4 * wire.BeatEvery, []*wire.Beat{hold, hold, hold, {}}, 0},
		"they queue, and say so":     {3 * time.Second, 9 * time.Second, []*wire.Beat{slow, slow, {}}, 0},
		"the primary falls silent":   {wire.BeatEvery, 2*wire.BeatEvery + beatSlack, []*wire.Beat{hold}, 1},
		"it was silent from the end": {wire.BeatEvery, timing.Silence, nil, 1},
	} {
		if after, tally := afterAKill(c.gap, c.beats...); after != c.want || tally.DialsUrgent != c.urgent {
			t.Errorf("%s: it dialled after %v, want %v: %+v", name, after, c.want, tally)
		}
	}
}

func TestAPeerWhoseBridgesAllRefuseDialsWithinItsBudget(t *testing.T) {
	p := &follower{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	u.Tick(0)
	u.Receive(0, 1, wire.Wrap(&wire.Welcome{}))
	for p.now = step; p.now < time.Minute; p.now += step {
		if p.now%time.Second == step {
			u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Hold: true, Stale: []uint32{0}, DueMs: uint32(p.now.Milliseconds())}))
			u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Echo: 1, Stale: []uint32{0}}))
		}
		if u.Tick(p.now); u.standby.link != 0 {
			u.Receive(p.now, u.standby.link, wire.Wrap(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "no quorum")))
		}
	}
	if dials := u.Tally.DialsUrgent; dials < 1+searchBurst || dials > 1+searchBurst+uint64(time.Minute/searchEvery) {
		t.Errorf("in a minute: %+v", u.Tally)
	}
}

func TestOnlyAShortAbsencePassesTheCrowd(t *testing.T) {
	for away, urgent := range map[time.Duration]bool{0: false, 2 * time.Second: true, 20 * time.Second: false, -time.Second: false} {
		s := &sender{}
		config := onThreeBridges(s).Config
		config.Away, config.Membership.Pass = away, &wire.Ticket{}
		u := New(config)
		u.SetMap(0, onThreeBridges(s).netmap)
		u.SetGrants([]string{"grant"})
		if u.Tick(step); s.urgent != urgent {
			t.Errorf("after %v away, urgent is %v", away, s.urgent)
		}
	}
}

func TestAMemberJoinsTheOtherLinesInTurnWithoutPassingThoseInThem(t *testing.T) {
	s := &sender{}
	u := onThreeBridges(s)
	u.Membership.Pass = &wire.Ticket{}
	u.SetGrants([]string{"grant"})
	for now := step; now < 14*time.Second; now += step {
		if u.Tick(now); now%(400*time.Millisecond) == 0 {
			u.Receive(now, 1, wire.Arriving())
			u.Receive(now, 2, wire.Arriving())
			u.Receive(now, 3, wire.Arriving())
		}
		if dials := time.Duration(s.last); s.urgent || dials > 1+now/membersLine || dials < min(1+now/(membersLine+hedgeTime), 3) {
			t.Fatalf("by %v it made %d dials, the last urgent: %v", now, s.last, s.urgent)
		}
	}
	if s.last != 3 {
		t.Errorf("it made %d dials", s.last)
	}
}

func TestAPeerWhosePrimaryIsSilentDoesNotWaitLongAtOneDoor(t *testing.T) {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	u.Tick(0)
	u.Receive(step, 1, wire.Wrap(&wire.Welcome{Pass: &wire.Ticket{}}))
	u.Receive(step, 1, wire.Wrap(&wire.Beat{Hold: true}))
	for p.now = step; p.last < 2; p.now += step {
		u.Tick(p.now)
	}
	for end := p.now + 2*hedgeTime; p.now < end; p.now += step {
		u.Receive(p.now, 2, wire.Arriving())
		u.Tick(p.now)
	}
	if u.standby.link != 2 || u.third.link != 3 {
		t.Errorf("it waits on links %d and %d", u.standby.link, u.third.link)
	}
}

func TestTheLaterABridgeTheFewerPingsSuspicionCauses(t *testing.T) {
	for slackMs, want := range map[uint32][2]int{0: {600, 600}, 300: {30, 65}, 1200: {6, 15}} {
		u, p := attached()
		pings := 0
		for end := p.now + time.Minute; p.now < end; p.now += 10 * step {
			u.Receive(p.now, 1, wire.Wrap(&wire.Beat{SlackMs: slackMs}))
			u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Echo: 1}))
			p.waiting = nil
			u.Suspect(p.now)
			pings += len(p.waiting)
		}
		if u.doubting = true; pings < want[0] || pings > want[1] || u.searchAt() > p.now {
			t.Errorf("with a slack of %d ms: %d pings, and a silence could be looked into at %v", slackMs, pings, u.searchAt())
		}
	}
}

func TestAPeerThatSpentItsDialsInACutHasOneLeftIfItsNextBridgeFailsToo(t *testing.T) {
	u, p := attached()
	u.Receive(p.now, 1, wire.Wrap(&wire.Beat{Hold: true}))
	for healed := p.now + 6*time.Second; p.now < healed; u.Tick(p.now) {
		p.now += step
	}
	for range 1 + searchBurst {
		u.payForDial(p.now)
	}
	u.drop(p.now, &u.primary, 0)
	dials, moved := p.last, p.now
	for ; p.last == dials; u.Tick(p.now) {
		p.now += step
	}
	if waited := p.now - moved; waited > 4*time.Second {
		t.Errorf("it stayed with the silent bridge for %v", waited)
	}
}

func TestAfterAShortAbsenceOnlyAPostTakesTheSendersLane(t *testing.T) {
	s := &sender{}
	config := onThreeBridges(s).Config
	config.Away, config.Membership.Pass = time.Second, &wire.Ticket{}
	u := New(config)
	u.SetMap(0, onThreeBridges(s).netmap)
	u.SetGrants([]string{"grant"})
	if u.Tick(step); !u.primary.idle {
		t.Fatal("with nothing to send it took the senders' lane")
	}
	u.Receive(step, u.primary.link, wire.Arriving())
	s.sending = true
	u.Tick(2 * step)
	if u.Tick(3 * step); !u.primary.urgent || u.primary.idle {
		t.Error("its post waits behind the crowd")
	}
}

func TestAPeerWhoseMoveIsRefusedGoesBackOnlyToABridgeThatStillSpoke(t *testing.T) {
	for end, goesBack := range map[ending]bool{givenUp: true, closed: false} {
		s := newStage(1)
		u := s.uplink
		u.SetMap(0, s.netmap)
		s.wait(6 * time.Second)
		left := u.primary.bridge.Name
		u.primary.end = end
		u.drop(s.now, &u.primary, 0)
		u.Receive(s.now+stageRTT, u.primary.link, wire.Wrap(wire.Problemf(wire.Code_CODE_OVERLOADED, "no room")))
		if u.Tick(s.now + stageRTT); u.primary.link == 0 || u.primary.bridge.Name == left != goesBack {
			t.Errorf("having left %s, it dials %q", left, u.primary.bridge.Name)
		}
	}
}
