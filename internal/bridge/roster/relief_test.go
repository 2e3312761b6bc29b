package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// relieving counts the standbys that a seat calls away from their primaries.
type relieving struct {
	*seat
	called map[wire.LinkID]bool
}

func (r relieving) Send(link wire.LinkID, m wire.Message) {
	if beat, ok := m.(*wire.Beat); ok && beat.Slow {
		r.called[link] = true
	} else {
		r.seat.Send(link, m)
	}
}

// standingBy has 400 standbys for each of the other two seats' members. Those of "b" have the even links.
func standingBy() relieving {
	r := relieving{calmSeat(), map[wire.LinkID]bool{}}
	r.Effects = r
	rights, _ := access.Rights{}.With(grant("club", 1000), 0)
	for link := wire.LinkID(2 * fullSeat); link < 2*fullSeat+800; link++ {
		r.Admit(r.now, link, Arrival{Key: identity.Key{byte(link), byte(link >> 8)}, Rights: rights, Primary: r.census.signerOf(0, 1+int(link%2))}, false)
	}
	return r
}

func TestASlowSeatsPeersAreCalledAwayAtAPaceThatSuitsTheCaller(t *testing.T) {
	for queue, span := range map[time.Duration]time.Duration{0: reliefSpan, 300 * time.Millisecond: strainedRelief * reliefSpan} {
		r, queues := standingBy(), map[string]time.Duration{"b": 400 * time.Millisecond, "c": queue}
		r.run(2*time.Second, queues)
		r.verdict = &wire.Verdict{Bridge: "b", Finding: wire.Finding_FINDING_SLOW}
		if r.run(span/2, queues); len(r.called) < 100 || len(r.called) > 320 {
			t.Errorf("with a queue of %v, %d of 400 were called half way through", queue, len(r.called))
		}
		r.run(span, queues)
		for link := range r.called {
			if link%2 != 0 {
				t.Fatal("a sound seat's peer was called")
			}
		}
		if len(r.called) != 400 {
			t.Errorf("with a queue of %v, %d of 400 were called", queue, len(r.called))
		}
	}
}

func TestThePeersOfASeatThatStandsStillAreAllCalledAtOnce(t *testing.T) {
	r := standingBy()
	r.verdict = &wire.Verdict{Bridge: "b", Finding: wire.Finding_FINDING_SLOW}
	if r.run(2*censusEvery, map[string]time.Duration{"b": time.Second, "c": 0}); len(r.called) != 400 {
		t.Errorf("%d of 400 were called", len(r.called))
	}
}

// slowElsewhere has a verdict only of shard 1.
type slowElsewhere struct{ Feeds }

func (slowElsewhere) Verdict(shard uint32) *wire.Verdict {
	return map[uint32]*wire.Verdict{1: {Bridge: "b", Finding: wire.Finding_FINDING_SLOW}}[shard]
}

func TestAFindingInOneShardRelievesABridgeInAllThatItSharesWithThisOne(t *testing.T) {
	r := standingBy()
	r.Feeds = slowElsewhere{r.Feeds}
	if r.run(2*reliefSpan, noQueue); len(r.called) > 0 {
		t.Fatalf("%d were called for a finding in a shard of other bridges", len(r.called))
	}
	r.headcounts.of(1)
	if r.run(2*reliefSpan, noQueue); len(r.called) != 400 {
		t.Errorf("%d of 400 were called", len(r.called))
	}
}

func TestPeersStayWithASeatThatIsRestingOrHasOnlyASlowDisk(t *testing.T) {
	for _, finding := range []wire.Finding{wire.Finding_FINDING_RESTING, wire.Finding_FINDING_SLOW_DISK} {
		r := standingBy()
		r.verdict = &wire.Verdict{Bridge: "b", Finding: finding}
		if r.run(3*time.Second, noQueue); len(r.called) > 0 {
			t.Errorf("%d peers were called from a seat that is %v", len(r.called), finding)
		}
	}
}

func TestASeatThatIsNotSoundGetsNoMembers(t *testing.T) {
	s := calmSeat()
	s.verdict = &wire.Verdict{Bridge: "b", Finding: wire.Finding_FINDING_SLOW}
	s.run(time.Second, noQueue)
	clear(s.named)
	if s.run(5*time.Second, noQueue); s.named[s.census.signerOf(0, 1)] > 0 || s.named[0] > 0 {
		t.Errorf("standbys were sent to %v", s.named)
	}
	lighter := func() string {
		for end := s.now + 2*steadyTime; s.now < end; s.wait(censusEvery + 1) {
			s.Census(s.now, "b", &wire.Census{AtEase: true})
			for _, peer := range s.directory.byLink {
				peer.heard = s.now
			}
		}
		return s.census.lighterSeat(s.now, 0).name
	}
	if s.verdict.Finding = wire.Finding_FINDING_RESTING; lighter() != "" {
		t.Error("members are handed to a seat that rests")
	}
	if s.verdict = nil; lighter() != "b" {
		t.Error("no members are handed to it after its rest")
	}
}

// swampedRoom is a bridge whose writes are too late to save anybody's 5 s.
type swampedRoom struct{ fullRoom }

func (swampedRoom) Delay() time.Duration { return 2 * time.Second }

func TestABridgeThatIsTooFullCallsNoSlowSeatsPeers(t *testing.T) {
	for name, c := range map[string]struct {
		room          Room
		othersMembers uint32
		calls         bool
	}{
		"with room and most of the shard":   {nil, fullSeat / 4, true},
		"full with a third of the shard":    {fullRoom{}, fullSeat, true},
		"full with most of the shard":       {fullRoom{}, fullSeat / 4, false},
		"swamped with a third of the shard": {swampedRoom{}, fullSeat, false},
	} {
		r, count := standingBy(), &wire.Census{Members: c.othersMembers}
		counts := map[string]*wire.Census{"b": count, "c": count}
		r.SetRoom(c.room)
		r.hear(time.Second, counts)
		r.verdict = &wire.Verdict{Bridge: "b", Finding: wire.Finding_FINDING_SLOW}
		if r.hear(3*reliefSpan, counts); len(r.called) > 0 != c.calls {
			t.Errorf("%s, it called %d of 400", name, len(r.called))
		}
	}
}
