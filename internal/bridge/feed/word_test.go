package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// firstProbes notes the first probe that each seat is sent.
type firstProbes struct {
	*listener
	stamps map[string]uint64
}

func (p firstProbes) Ask(seat string, message wire.Message) {
	if probe := wire.Wrap(message).GetProbe(); probe != nil && p.stamps[seat] == 0 {
		p.stamps[seat] = probe.Stamp
	}
}

func TestTheAnswerToAProbeFromBeforeAMoveProvesNoRollback(t *testing.T) {
	l := electing(t)
	probes := firstProbes{l, map[string]uint64{}}
	l.effects = probes
	l.probeAll(l.now, &l.homes[0])
	l.detour(l.now, only("b"))
	movedAt := l.now
	l.now += time.Millisecond
	// It has been on its way since the bridge last followed this seat.
	l.Run(l.now, "b", &wire.Run{Channel: "club"}, newRig(t, 9).Slice(4, 5))
	l.Fresh(l.now, "b", &wire.Fresh{Echo: probes.stamps["b"], Checked: int64(probes.stamps["b"])})
	if lag := l.Lag(l.now, 0); l.got != "" || lag <= l.now-movedAt {
		t.Errorf("it handed on %q, and claims to lag by %v", l.got, lag)
	}
}

// lastWord is a follower that keeps only that.
type lastWord struct{ *wire.Fresh }

func (w *lastWord) Send(message wire.Message) { w.Fresh = wire.Wrap(message).GetFresh() }

// gapsAndWords is a follower that notes the end of the gaps that it gets, and 0 for each word.
type gapsAndWords struct{ got []chain.Stamp }

func (g *gapsAndWords) Send(message wire.Message) {
	g.got = append(g.got, follow.Gaps(wire.Wrap(message).GetSummaries().GetGaps()).End())
}

func TestAFollowerThatWatchesNothingGetsEachNewGapAheadOfTheWord(t *testing.T) {
	r, follower := newRig(t, 0), &gapsAndWords{}
	s := NewSource(r)
	for _, gaps := range []follow.Gaps{{0, 5}, {0, 5}, {0, 5, 7, 9}} {
		s.Probe(0, follower, &wire.Probe{Prompt: true})
		r.check.Gaps = gaps
		s.Confirmed(0, r.check, &wire.Fresh{}, nil)
	}
	if !slices.Equal(follower.got, []chain.Stamp{5, 0, 0, 9, 0}) {
		t.Errorf("it got %v", follower.got)
	}
}

func TestASeatWhoseClockStoodStillDatesNoOldCheckAnew(t *testing.T) {
	const pause = 800 * time.Millisecond
	r, word := newRig(t, 0), &lastWord{}
	s := NewSource(r)
	s.Probe(time.Second, word, &wire.Probe{Stamp: uint64(time.Hour), TickMs: 400})
	s.Await(time.Second, func(*wire.Fresh, *wire.Problem) {})
	s.Confirmed(time.Second, r.check, &wire.Fresh{}, nil)
	s.Probe(time.Second, word, &wire.Probe{Stamp: uint64(time.Hour + pause), TickMs: 400})
	if s.Tick(2 * time.Second); CheckedAfter(word.Fresh) != time.Hour {
		t.Errorf("a check that began at 1h is dated %v", CheckedAfter(word.Fresh))
	}
}

// The seat goes on adding to the last stamp that it has had, so it dates its checks too late.
func TestABridgeWhoseClockStoodStillTakesNoOldCheckForANewWatch(t *testing.T) {
	l := electing(t)
	before := uint64(l.now)
	w := l.Watch("square", false)
	l.now += time.Second
	l.Confirm(w)
	if l.Fresh(l.now, "a", &wire.Fresh{Echo: uint64(l.now), Checked: int64(l.now), CheckedAfter: before}); w.Covers(l.now) {
		t.Error("a check from before the watch's probe covers it")
	}
	if l.Fresh(l.now, "a", &wire.Fresh{Echo: uint64(l.now), Checked: int64(l.now), CheckedAfter: uint64(l.now)}); !w.Covers(l.now) {
		t.Error("a check from after the watch's probe does not cover it")
	}
}
