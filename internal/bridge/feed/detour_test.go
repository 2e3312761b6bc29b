package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// electing returns a reader whose source, seat a, has been silent for a while, as have the others.
func electing(t *testing.T) *listener {
	l := &listener{}
	l.Reader = NewReader("far", &netmap.Map{Limits: netmap.DefaultLimits(), Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}}, l)
	l.Follow("club", false)
	l.answer("a")
	l.answer("a")
	l.Run(l.now, "a", &wire.Run{Channel: "club"}, newRig(t, 9).Slice(0, 7))
	l.now, l.got = l.now+2*time.Second, ""
	return l
}

func only(seat string) func(string) bool { return func(other string) bool { return other == seat } }

func TestAFeedLeavesASilentSeatBeforeTheElectionEnds(t *testing.T) {
	l := electing(t)
	if l.detour(l.now, func(string) bool { return true }); l.Source(0) != "a" {
		t.Fatalf("it left a seat that answers for %q", l.Source(0))
	}
	l.detour(l.now, only("b"))
	if l.Run(l.now, "b", &wire.Run{Channel: "club"}, newRig(t, 9).Slice(7, 9)); l.got != "7-9 " || len(l.Stale(l.now)) != 1 {
		t.Errorf("it handed on %q, and calls %v stale with no seat's word", l.got, l.Stale(l.now))
	}
	if l.detour(l.now, only("c")); l.Source(0) != "b" {
		t.Errorf("with no word between, it moved on to %q", l.Source(0))
	}
	// The new leader's word comes a round trip before a follower's.
	if l.answer("c"); l.Source(0) != "b" || len(l.Stale(l.now)) > 0 {
		t.Errorf("at the leader's word it is with %q, and calls %v stale", l.Source(0), l.Stale(l.now))
	}
}

func TestADetourToASeatWithoutAQuorumEnds(t *testing.T) {
	l := electing(t)
	l.detour(l.now, only("b"))
	l.answer("c")
	l.now += time.Second
	if l.answer("c"); l.Source(0) != "c" {
		t.Errorf("it is still with %q", l.Source(0))
	}
}

func TestAFarHomeIsGivenTimeForTwoElectionsBeforeItIsCalledStalled(t *testing.T) {
	for rtt, stalled := range map[time.Duration]bool{2 * time.Millisecond: true, 300 * time.Millisecond: false} {
		l := electing(t)
		l.homes[0].rtt = rtt
		if got := l.Stalled(l.now+2500*time.Millisecond, 0) != nil; got != stalled {
			t.Errorf("%v away, and silent for 4.5 s: stalled is %v", rtt, got)
		}
		if l.Stalled(l.now+4*time.Second, 0) == nil {
			t.Errorf("%v away, and silent for 6 s, it is not stalled", rtt)
		}
	}
}
