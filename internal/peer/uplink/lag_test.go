package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/peer/transit"
	"github.com/shardline/shardline/internal/proto/wire"
)

// attached is a peer with its primary on link 1 and its standby on link 2, whose pings nobody answers.
func attached() (*Uplink, *pinger) {
	p := &pinger{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	for p.last < 2 {
		p.now += step
		dialled := p.last
		if u.Tick(p.now); p.last > dialled {
			u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
		}
		u.primary.heard = p.now
	}
	return u, p
}

// beatLate gives the primary's next beats, each as late as told, and returns the lag after each.
func beatLate(u *Uplink, p *pinger, lateMs ...time.Duration) (lags []time.Duration) {
	for _, late := range lateMs {
		p.now += wire.BeatEvery
		u.Receive(p.now+late*time.Millisecond, 1, wire.Wrap(&wire.Beat{DueMs: uint32(p.now.Milliseconds())}))
		lags = append(lags, u.Lag())
	}
	return lags
}

func TestLagFollowsAQueueAndNotJitter(t *testing.T) {
	u, p := attached()
	for i, lag := range beatLate(u, p, 10, 0, 25, 5, 20) {
		if lag != 0 {
			t.Errorf("beat %d, with only jitter, gave a lag of %v", i, lag)
		}
	}
	if lag := beatLate(u, p, 0, 400)[1]; lag != 400*time.Millisecond {
		t.Errorf("a beat that waited 400 ms gave a lag of %v", lag)
	}
	if lags := beatLate(u, p, make([]time.Duration, 10)...); lags[3] == 0 || lags[9] != 0 {
		t.Errorf("after the queue had gone, the lags were %v", lags)
	}
}

func TestALongerWayForGoodIsNoLastingLag(t *testing.T) {
	u, p := attached()
	beatLate(u, p, 0, 0)
	if lags := beatLate(u, p, slices.Repeat([]time.Duration{20_500}, 30)...); lags[0] != transit.Longest || lags[29] != 0 {
		t.Errorf("in the new rhythm the lags were %v", lags)
	}
}

func TestAPingMayWaitInTheQueueThatBeatsDo(t *testing.T) {
	for late, want := range map[time.Duration]time.Duration{0: pingTime, 400: pingTime + 800*time.Millisecond, 900: pingTime + 2*maxRTT} {
		u, p := attached()
		beatLate(u, p, 0, late)
		u.Suspect(p.now + wire.BeatEvery)
		if limit := u.overdueAt(&u.primary) - u.primary.pinged; limit != want {
			t.Errorf("with beats %d ms late, a ping is overdue after %v, want %v", late, limit, want)
		}
	}
}

func TestAPrimaryThatIsFurtherThanTheStandbyIsNoQueue(t *testing.T) {
	roundTrips := map[wire.LinkID]time.Duration{1: 300 * time.Millisecond, 2: step}
	p, welcomeAt := &pinger{}, map[wire.LinkID]time.Duration{}
	u := onThreeBridges(p)
	u.SetGrants([]string{"grant"})
	congestedFor := func(lasting time.Duration) (congested time.Duration) {
		for end := p.now + lasting; p.now < end; p.now += step {
			dialled := p.last
			if u.Tick(p.now); p.last > dialled {
				welcomeAt[p.last] = p.now + 3*roundTrips[p.last]
			}
			if welcomeAt[p.last] == p.now {
				u.Receive(p.now, p.last, wire.Wrap(&wire.Welcome{}))
			}
			if p.now%wire.BeatEvery == 0 && u.primary.welcomed {
				u.Receive(p.now, 1, wire.Wrap(&wire.Beat{DueMs: uint32(p.now.Milliseconds())}))
			}
			if i := slices.IndexFunc(p.waiting, func(sent ping) bool { return p.now >= sent.at+roundTrips[sent.link] }); i >= 0 {
				u.Receive(p.now, p.waiting[i].link, wire.Wrap(&wire.Beat{Echo: 1}))
				p.waiting = slices.Delete(p.waiting, i, i+1)
			}
			if u.Lag() > 0 {
				congested += step
			}
		}
		return congested
	}
	if congested := congestedFor(time.Minute); congested > 0 || p.last != 2 {
		t.Errorf("with steady links, %d of them, it was congested for %v of a minute", p.last, congested)
	}
	roundTrips[1] *= 2
	if congestedFor(timedPingEvery+wire.BeatEvery) == 0 {
		t.Error("a ping that took twice as long was no sign of a queue")
	}
}
