package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// beatFor gives the node the same beat at the usual pace, and returns the time after the last.
func (r *rig) beatFor(from, length time.Duration, beat *wire.Beat) time.Duration {
	for now := from; now < from+length; now += wire.BeatEvery {
		r.FromBridge(now, wire.Wrap(beat))
	}
	return from + length
}

// promptAnswer stands for the bridge, as the sender of the answer to a sounding.
const promptAnswer wire.LinkID = 0

// arrival is a frame, when it came and how long it had waited.
type arrival struct {
	sender         wire.LinkID
	atMs, waitedMs uint32
}

func (r *rig) arrive(a arrival, slackMs uint32) {
	now := time.Minute + time.Duration(a.atMs)*time.Millisecond
	if a.sender == promptAnswer {
		r.FromBridge(now, wire.Wrap(&wire.Beat{Echo: wire.SoundingStamp}))
		return
	}
	if a.sender == firstBridge {
		r.lag = time.Duration(a.waitedMs) * time.Millisecond
		r.FromBridge(now, wire.Wrap(&wire.Beat{SlackMs: slackMs}))
		return
	}
	push := chain.At(0, chain.Hash{}).Frame("club", nil)
	push.SentMs = a.atMs - a.waitedMs - 7777
	r.FromNeighbour(now, a.sender, wire.Wrap(push))
}

func TestOnlyAQueueOfItsOwnThatStandsMakesAPeerRest(t *testing.T) {
	for name, c := range map[string]struct {
		arrivals []arrival
		slackMs  uint32
		rests    bool
	}{
		"two senders are late":     {[]arrival{{parent, 2000, 300}, {firstBridge, 2200, 400}, {parent, 2400, 500}}, 0, true},
		"a parent beside one beat": {[]arrival{{parent, 2000, 300}, {promptAnswer, 2100, 0}, {firstBridge, 2200, 400}}, 0, false},
		"two beats are late":       {[]arrival{{firstBridge, 2000, 300}, {firstBridge, 3600, 300}}, 0, true},
		"the backlog of a pause":   {[]arrival{{parent, 2000, 900}, {firstBridge, 2010, 600}, {parent, 2200, 0}}, 0, false},
		"two packets were lost":    {[]arrival{{firstBridge, 2000, 300}, {parent, 2400, 0}, {firstBridge, 3600, 300}}, 0, false},
		"the queue is a bridge's":  {[]arrival{{firstBridge, 2000, 300}, {firstBridge, 3600, 300}}, 300, false},
	} {
		r := newRelay()
		r.adopts(firstChild, "club")
		for _, a := range append([]arrival{{parent, 1000, 0}}, c.arrivals...) {
			r.arrive(a, c.slackMs)
		}
		ch := r.channels.Get("club")
		if ch.fed() != c.rests || ch.reported.resting != c.rests || slices.Equal(r.closed, []wire.LinkID{firstChild, parent}) != c.rests {
			t.Errorf("%s: it closed %v, and told its bridge %+v", name, r.closed, ch.reported)
		}
	}
}

func TestLateParentsMakeAPeerRestOnlyIfItsBridgeIsLateToo(t *testing.T) {
	const secondParent wire.LinkID = 77
	for name, c := range map[string]struct {
		echoAtMs uint32
		rests    bool
	}{"a prompt answer": {2150, false}, "a late answer": {2350, true}, "no answer": {0, true}} {
		r := newRelay()
		r.neighbours.Put(secondParent, &neighbour{link: secondParent})
		r.arrive(arrival{parent, 1000, 0}, 0)
		r.arrive(arrival{secondParent, 1000, 0}, 0)
		for atMs := uint32(2000); atMs < 3000; atMs += 50 {
			switch {
			case atMs == c.echoAtMs:
				r.FromBridge(time.Minute+time.Duration(atMs)*time.Millisecond, wire.Wrap(&wire.Beat{Echo: wire.SoundingStamp}))
			case atMs%400 == 0:
				r.arrive(arrival{parent, atMs, 900}, 0)
			case atMs%400 == 100:
				r.arrive(arrival{secondParent, atMs, 900}, 0)
			}
		}
		if r.Lagging() != c.rests || r.rest.resting != c.rests || r.pings != 1 {
			t.Errorf("with %s resting is %v, after %d pings", name, r.Lagging(), r.pings)
		}
	}
}

func TestParentsThatStayLateHaveTheBridgeAskedEverLessOften(t *testing.T) {
	r, liars := newRelay(), []wire.LinkID{parent, 77}
	r.neighbours.Put(liars[1], &neighbour{link: liars[1]})
	for atMs := uint32(0); atMs < 60_000; atMs += 100 {
		asked := r.pings
		for _, liar := range liars {
			r.noteWait(time.Minute+time.Duration(atMs)*time.Millisecond, liar, time.Second)
		}
		if r.pings > asked {
			r.hearSounding(time.Minute + time.Duration(atMs+50)*time.Millisecond)
		}
	}
	if r.Lagging() || r.pings != 6 {
		t.Errorf("after a minute resting is %v, and there were %d pings", r.Lagging(), r.pings)
	}
}

func TestTheBacklogOfAFaultElsewhereBeginsNoRest(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"a failover":   func(r *rig) { r.SetBridge(time.Minute, firstBridge, 0) },
		"a crowd":      func(r *rig) { r.FromBridge(time.Minute, wire.Wrap(&wire.Beat{Hold: true})) },
		"a stale home": func(r *rig) { r.FromBridge(time.Minute, wire.Wrap(&wire.Beat{Stale: []uint32{0}})) },
	} {
		r := newRig()
		fault(r)
		r.lag = time.Second
		now := r.beatFor(time.Minute, backlogTime, &wire.Beat{})
		early := r.rest.resting
		if r.beatFor(now, time.Second, &wire.Beat{}); early || !r.rest.resting {
			t.Errorf("after %s it rested: %v at first, and %v when the queue stayed", name, early, r.rest.resting)
		}
	}
}

func TestARestEndsWithItsTimeOrWithTheBridgesEase(t *testing.T) {
	for name, c := range map[string]struct {
		length, lag time.Duration
		beat        *wire.Beat
		rests       bool
	}{
		"soon after":             {shortestRest / 2, 0, &wire.Beat{}, true},
		"much later":             {longestRest, 0, &wire.Beat{}, false},
		"later, and still slow":  {3 * longestRest, time.Second, &wire.Beat{}, true},
		"the bridge is strained": {time.Second, time.Second, &wire.Beat{SlackMs: 1000}, false},
	} {
		r := newRig()
		r.lag = time.Second
		now := r.beatFor(time.Minute, 4*time.Second, &wire.Beat{})
		r.lag = c.lag
		if r.beatFor(now, c.length, c.beat); r.channels.Get("club").reported.resting != c.rests || r.Lagging() != (c.rests || c.lag > 0) {
			t.Errorf("%s: it told its bridge %+v", name, r.channels.Get("club").reported)
		}
	}
}

func TestARestCountsFromTheEndOfItsQueue(t *testing.T) {
	r := newRig()
	r.lag = time.Second
	now := r.beatFor(time.Minute, 3*longestRest, &wire.Beat{})
	r.lag = 0
	now = r.beatFor(now, shortestRest/2, &wire.Beat{})
	soonAfter := r.rest.resting
	if r.beatFor(now, longestRest, &wire.Beat{}); !soonAfter || r.rest.resting {
		t.Errorf("it rested: %v soon after the queue, and %v much later", soonAfter, r.rest.resting)
	}
}

func TestALatePeerDialsAContactOnlyOnceItsQueueHasGone(t *testing.T) {
	d := newDialler()
	d.lag = time.Second
	d.now = d.beatFor(0, 2*wire.BeatEvery, &wire.Beat{SlackMs: 1000})
	d.LinkDown(d.now, parent)
	if d.introduce(identity.Key{2}); d.last != parent {
		t.Error("it dialled at once")
	}
	d.lag = 0
	if d.beat(); !d.takes(7) {
		t.Error("it has no parent")
	}
}

func TestAChildLeavesAParentThatItsBridgeSaysIsResting(t *testing.T) {
	r := newRelay()
	for _, channel := range []string{"unjoined", "club", "club"} {
		r.FromBridge(time.Minute, wire.Wrap(&wire.Prune{Channel: channel}))
	}
	if ch := r.channels.Get("club"); !ch.reported.fed || ch.reported.resting || !slices.Equal(r.closed, []wire.LinkID{parent}) {
		t.Errorf("it closed %v, and told its bridge %+v", r.closed, ch.reported)
	}
}

func TestOneLateParentMakesAPeerRestOnlyIfItsBridgeDoesNotAnswer(t *testing.T) {
	for _, answers := range []bool{true, false} {
		r := newRelay()
		r.arrive(arrival{parent, 1000, 0}, 0)
		r.arrive(arrival{parent, 2000, 900}, 0)
		if answers {
			r.arrive(arrival{promptAnswer, 2100, 0}, 0)
			r.arrive(arrival{parent, 2400, 900}, 0)
			r.arrive(arrival{parent, 2800, 900}, 0)
		}
		if due := r.Deadline(); due < time.Minute+3*time.Second {
			r.Tick(due)
		}
		if r.Lagging() == answers || r.rest.resting == answers || r.pings != 1 || r.Deadline() != wire.Never {
			t.Errorf("answered %v: resting is %v, after %d pings", answers, r.rest.resting, r.pings)
		}
	}
}
