package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const cutAt, connectTime = 10 * time.Second, 2 * time.Second

// cutOff runs a peer whose bridges fall silent at cutAt, and whose dials then time out.
func cutOff(last *wire.Beat, until time.Duration) (*Uplink, *pinger) {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	for p.now = step; p.now < cutAt; p.now += step {
		dialled := p.last
		if u.Tick(p.now); p.last > dialled {
			u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
		}
		for u.Receive(p.now, 1, wire.Wrap(&wire.Beat{})); len(p.waiting) > 0; p.waiting = p.waiting[1:] {
			u.Receive(p.now, p.waiting[0].link, wire.Wrap(&wire.Beat{Echo: 1}))
		}
	}
	for u.Receive(p.now, 1, wire.Wrap(last)); p.now < until; p.now += step {
		if u.Tick(p.now); u.third.link != 0 && p.now >= u.third.opened+connectTime {
			u.LinkDown(p.now, u.third.link)
		}
	}
	return u, p
}

func TestAPeerThatIsCutOffKeepsDiallingUnlessItsBridgeWasStrained(t *testing.T) {
	for hold, want := range map[bool]uint64{false: 5, true: searchBurst + 1} {
		if u, _ := cutOff(&wire.Beat{Hold: hold}, cutAt+wire.BeatEvery+deadTime); u.Tally.DialsThirdSeat != want {
			t.Errorf("hold %v: %d dials, want %d", hold, u.Tally.DialsThirdSeat, want)
		}
	}
}

func TestALinkThatResumesOneWayDoesNotEndTheSearch(t *testing.T) {
	u, p := cutOff(&wire.Beat{}, cutAt+6*time.Second)
	dial := u.third.link
	u.Receive(p.now, 1, wire.Wrap(&wire.Beat{}))
	u.Tick(p.now)
	u.Receive(p.now, dial, wire.Wrap(&wire.Welcome{}))
	if primary, _ := u.Links(); dial == 0 || primary != dial {
		t.Errorf("it dialled link %d, and its primary is %d", dial, primary)
	}
}

func TestAStalledSendHurriesTheStandby(t *testing.T) {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	u.Tick(step)
	u.Receive(step, 1, wire.Wrap(&wire.Welcome{}))
	u.Receive(step, 1, wire.Wrap(&wire.Beat{}))
	u.standby.dialAt = backlogTime
	u.Stalled(step)
	if u.Tick(step); u.Tally.DialsStandby != 1 {
		t.Errorf("%+v", u.Tally)
	}
}

func TestADeadPrimaryDoesNotTakeADialUnderWayWithIt(t *testing.T) {
	deadAt := cutAt + wire.BeatEvery + beatSlack + deadTime
	if u, _ := cutOff(&wire.Beat{}, deadAt+2*step); u.third.link == 0 || u.third.opened >= deadAt || u.Tally.TimeoutsPrimary > 0 {
		t.Errorf("link %d was dialled at %v: %+v", u.third.link, u.third.opened, u.Tally)
	}
	if u, _ := cutOff(&wire.Beat{}, deadAt+connectedTime); u.Tally.TimeoutsPrimary != 1 {
		t.Errorf("it has not given up its primary: %+v", u.Tally)
	}
}

func TestWhatWasHeldUpInACutDoesNotPassForNews(t *testing.T) {
	due := func(at time.Duration) *wire.Frame { return wire.Wrap(&wire.Beat{DueMs: uint32(at.Milliseconds())}) }
	u := onThreeBridges(&pinger{})
	u.SetGrants([]string{"grant"})
	u.Tick(step)
	u.Receive(step, 1, wire.Wrap(&wire.Welcome{}))
	u.Receive(time.Second, 1, due(time.Second))
	const healed = 11 * time.Second
	for _, held := range []*wire.Frame{wire.Wrap(&wire.Run{}), due(3 * time.Second), due(5 * time.Second)} {
		if u.Receive(healed, 1, held); u.State(healed) == Connected {
			t.Errorf("it is connected by %v", held)
		}
	}
	if u.Receive(healed, 1, due(healed-wire.BeatEvery)); u.State(healed) != Connected {
		t.Errorf("with the bridge's latest beat it is %s", u.State(healed))
	}
}
