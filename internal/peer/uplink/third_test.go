package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAPeerThatIsKeptInLineDialsNoOtherBridge(t *testing.T) {
	for name, c := range map[string]struct {
		noticesUntil time.Duration
		dials        wire.LinkID
	}{"a frozen bridge": {0, 2}, "a crowded one": {time.Minute, 1}, "one that freezes meanwhile": {time.Second, 2}} {
		d := &dialler{}
		u := onThreeBridges(d)
		u.SetGrants([]string{"grant"})
		for now := step; now < 14*time.Second; now += step {
			if u.Tick(now); now%wire.NoticeEvery == 400*time.Millisecond && now < c.noticesUntil {
				u.Receive(now, 1, wire.Arriving())
			}
			// The second bridge is crowded.
			u.Receive(now, 2, wire.Arriving())
		}
		if d.last != c.dials {
			t.Errorf("%s: %d dials", name, d.last)
		}
	}
}

func TestAMemberThatIsLetInLeavesItsSecondLine(t *testing.T) {
	d := &dialler{}
	u := onThreeBridges(d)
	u.Membership.Pass = &wire.Ticket{}
	u.SetGrants([]string{"grant"})
	now := step
	for ; now < membersLine+2*hedgeTime; now += step {
		u.Tick(now)
		u.Receive(now, 1, wire.Arriving())
		u.Receive(now, 2, wire.Arriving())
	}
	if u.primary.link != 1 || u.standby.link != 2 {
		t.Fatalf("it stands in line with links %d and %d", u.primary.link, u.standby.link)
	}
	if u.Receive(now, 1, wire.Wrap(&wire.Welcome{Pass: &wire.Ticket{}})); u.standby.link != 0 {
		t.Fatal("it keeps a place ahead of peers that have no bridge")
	}
	u.Receive(now, 1, wire.Wrap(&wire.Beat{Echo: 1}))
	for end := now + backlogTime + 2*standbySpread; now < end; now += step {
		u.Receive(now, 1, wire.Wrap(&wire.Beat{DueMs: uint32(now.Milliseconds())}))
		u.Tick(now)
	}
	if u.Tally.DialsStandby != 1 {
		t.Errorf("it has not dialled a standby since: %+v", u.Tally)
	}
}

// amongSlowBridges runs a peer for a minute. Its primary beats and answers that late, and the others a little sooner.
func amongSlowBridges(primaryLate, othersLate time.Duration) Tally {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	dialledAt := map[wire.LinkID]time.Duration{}
	for p.now = step; p.now < time.Minute; p.now += step {
		late := func(link wire.LinkID) time.Duration {
			if p.now < 5*time.Second {
				return 0
			} else if link == 1 {
				return primaryLate
			}
			return othersLate
		}
		dialled := p.last
		if u.Tick(p.now); p.last > dialled {
			dialledAt[p.last] = p.now
		}
		if at, waits := dialledAt[p.last]; waits && p.now >= at+2*late(p.last) {
			delete(dialledAt, p.last)
			u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
		}
		if primary, _ := u.Links(); u.primary.welcomed && p.now-u.primary.heard >= wire.BeatEvery+late(primary) {
			u.Receive(p.now, primary, wire.Wrap(&wire.Beat{DueMs: uint32((p.now - late(primary)).Milliseconds())}))
		}
		waiting := p.waiting
		p.waiting = nil
		for _, sent := range waiting {
			if p.now < sent.at+late(sent.link) {
				p.waiting = append(p.waiting, sent)
			} else {
				u.Receive(p.now, sent.link, wire.Wrap(&wire.Beat{Echo: 1}))
			}
		}
	}
	return u.Tally
}

func TestAmongBridgesThatAreAllSlowAPeerStays(t *testing.T) {
	if tally := amongSlowBridges(2*time.Second, 1500*time.Millisecond); tally.MovesSilent+tally.MovesStale+tally.TimeoutsPrimary+tally.TimeoutsStandby > 0 {
		t.Errorf("with all slow: %+v", tally)
	}
	if tally := amongSlowBridges(2*time.Second, 0); tally.MovesSilent != 1 {
		t.Errorf("with only the primary slow: %+v", tally)
	}
	if tally := amongSlowBridges(time.Hour, 1200*time.Millisecond); tally.MovesSilent == 0 {
		t.Errorf("with the primary frozen: %+v", tally)
	}
}

// follower has joined a channel, and answers a dial at once.
type follower struct{ pinger }

func (*follower) Follows(uint32) bool { return true }

// play welcomes every dial, and has beat speak for the primary each second and answer each ping.
func (p *follower) play(u *Uplink, until time.Duration, beat func(link wire.LinkID, echo uint64)) {
	for p.now = step; p.now < until; p.now += step {
		dialled := p.last
		if u.Tick(p.now); p.last > dialled {
			u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
		}
		if primary, _ := u.Links(); p.now%time.Second == step {
			beat(primary, 0)
		}
		for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
			beat(p.waiting[0].link, 1)
		}
	}
}

// sender has something to send from some time on, and notes whether its last Hello was urgent.
type sender struct {
	dialler
	sending, urgent bool
}

func (s *sender) Sending() bool { return s.sending }

func (s *sender) Send(_ wire.LinkID, message wire.Message) {
	if hello, ok := message.(*wire.Hello); ok {
		s.urgent = hello.Urgent
	}
}

func TestAReturningMemberThatBeginsToSendTakesTheQuickerLine(t *testing.T) {
	s := &sender{}
	u := onThreeBridges(s)
	u.Membership.Pass = &wire.Ticket{}
	u.SetGrants([]string{"grant"})
	for now := step; now < 3*time.Second; now += step {
		if u.Tick(now); now%(400*time.Millisecond) == 0 {
			u.Receive(now, s.last, wire.Arriving())
		}
		if s.sending = now >= time.Second; !s.sending && (s.urgent || s.last != 1) {
			t.Fatalf("with nothing to send it made %d dials, urgent: %v", s.last, s.urgent)
		}
	}
	if !s.urgent || s.last != 2 {
		t.Errorf("it made %d dials, the last urgent: %v", s.last, s.urgent)
	}
}

func TestAHomeThatIsStaleOnEverySeatIsShownAndMovesNobody(t *testing.T) {
	for everywhere, dials := range map[bool]wire.LinkID{true: 2, false: 3} {
		p := &follower{}
		u := onThreeBridges(p)
		u.SetGrants([]string{"grant"})
		beat := func(link wire.LinkID, echo uint64) {
			frame := &wire.Beat{Echo: echo, DueMs: uint32(p.now.Milliseconds())}
			if primary, _ := u.Links(); p.now > 3*time.Second {
				if frame.Stale = []uint32{0}; everywhere && link == primary {
					frame.Everywhere = frame.Stale
				}
			}
			u.Receive(p.now, link, wire.Wrap(frame))
		}
		p.play(u, 10*time.Second, beat)
		if p.last != dials || u.State(p.now) != Stale {
			t.Errorf("everywhere %v: %d dials, and the state is %s", everywhere, p.last, u.State(p.now))
		}
	}
}

// A peer leaves two frozen bridges for the third seat. They wake, and then its new two freeze.
func TestAThirdSeatThatHasJustHelpedCanBeTriedOnceMore(t *testing.T) {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	var frozen []string
	var swappedAt time.Duration
	runs := func(link wire.LinkID) bool {
		c := u.find(link)
		return c != nil && !slices.Contains(frozen, c.bridge.Name)
	}
	for p.now = step; swappedAt == 0 || p.now < swappedAt+4*time.Second; p.now += step {
		settled := u.standby.welcomed && u.primary.welcomed && !slices.Contains(frozen, u.primary.bridge.Name)
		switch {
		case p.now > time.Minute:
			t.Fatal("it never left its frozen bridges")
		case settled && frozen == nil:
			frozen = []string{u.primary.bridge.Name, u.standby.bridge.Name}
		case swappedAt == 0 && u.Tally.DialsThirdSeat > 0 && runs(u.primary.link):
			// One of the two wakes, and becomes the standby.
			frozen = slices.DeleteFunc(frozen, func(name string) bool { return name == u.standby.bridge.Name })
			if settled {
				frozen, swappedAt = []string{u.primary.bridge.Name, u.standby.bridge.Name}, p.now
			}
		}
		u.Tick(p.now)
		for _, c := range []*conn{&u.primary, &u.standby, &u.third} {
			if c.link != 0 && !c.welcomed && runs(c.link) {
				u.Receive(p.now, c.link, wire.Wrap(&wire.Welcome{}))
			}
		}
		if runs(u.primary.link) && p.now-u.primary.heard >= time.Second {
			u.Receive(p.now, u.primary.link, wire.Wrap(&wire.Beat{DueMs: uint32(p.now.Milliseconds())}))
		}
		for ; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
			if runs(p.waiting[0].link) {
				u.Receive(p.now, p.waiting[0].link, wire.Wrap(&wire.Beat{Echo: 1}))
			}
		}
	}
	if !runs(u.primary.link) {
		t.Errorf("4 s after the second freeze it is still on %s: %+v", u.primary.bridge.Name, u.Tally)
	}
}
