package roster

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// tape is a rig that notes each beat, with its time.
type tape struct {
	*rig
	beats map[wire.LinkID][]time.Duration
	hints []string
	stale []uint32
}

func (r *tape) Send(link wire.LinkID, m wire.Message) {
	if beat, ok := m.(*wire.Beat); ok && beat.Silent != 0 {
		r.hints = append(r.hints, fmt.Sprint(link, " at ", r.now))
	} else if ok {
		r.beats[link] = append(r.beats[link], r.now)
	}
	r.rig.Send(link, m)
}

func (r *tape) Stale(time.Duration) []uint32 { return r.stale }

func newTape() *tape {
	r := &tape{rig: newRig(netmap.DefaultLimits()), beats: map[wire.LinkID][]time.Duration{}}
	r.Effects, r.Feeds = r, r
	r.netmap.Bridges = []netmap.Bridge{{Name: "a", Key: identity.Key{1}}, {Name: "b", Key: identity.Key{2}}, {Name: "c", Key: identity.Key{3}}}
	return r
}

func longestGap(times []time.Duration) (longest time.Duration) {
	for i := 1; i < len(times); i++ {
		longest = max(longest, times[i]-times[i-1])
	}
	return longest
}

func TestAHomeThatTurnsStaleIsToldAtOnceToThoseWhoFollowIt(t *testing.T) {
	r := newTape()
	for link := range wire.LinkID(20) {
		if r.admit(link+1, true, false); link < 10 {
			r.join(link+1, "club")
		}
	}
	r.wait(time.Second)
	clear(r.beats)
	r.stale = []uint32{0}
	r.wait(2 * slotTime)
	for link := range wire.LinkID(10) {
		if len(r.beats[link+1]) == 0 {
			t.Errorf("link %d was not told", link+1)
		}
	}
	if len(r.beats) > 12 {
		t.Errorf("%d peers were woken", len(r.beats))
	}
}

func TestAFeedThatHasCaughtUpIsToldOnceAndNotBefore(t *testing.T) {
	r := newTape()
	r.admit(1, true, false)
	r.join(1, "club")
	r.wait(2 * slotTime)
	r.stale = []uint32{0}
	r.wait(2 * slotTime)
	clear(r.beats)
	// A new seat is trusted before its runs have come.
	r.stale = nil
	r.wait(2 * slotTime)
	early := len(r.beats[1])
	r.freshAt = r.now
	if r.wait(4 * slotTime); early != 0 || len(r.beats[1]) != 1 {
		t.Errorf("%d beats came before the feed had caught up, and %d in all", early, len(r.beats[1]))
	}
}

func TestOnlyASeatThatHearsTheThirdWarnsThePeersOfASilentOne(t *testing.T) {
	for name, c := range map[string]struct {
		speaking, want []string
		agrees         bool
	}{
		"both speak":               {[]string{"b", "c"}, nil, true},
		"the third still hears it": {[]string{"c"}, nil, false},
		"one is silent":            {[]string{"c"}, []string{"1 at 1.6s"}, true},
		"both are":                 {nil, nil, true},
	} {
		r := newTape()
		for link, primary := range []identity.Key{{2}, {3}} {
			r.admit(wire.LinkID(link+1), false, true)
			r.directory.byLink[wire.LinkID(link+1)].Primary = primary.Signer()
		}
		r.wait(time.Second + 1)
		for speaking := []string{"b", "c"}; r.now < 5*time.Second; speaking = c.speaking {
			for _, seat := range speaking {
				r.Census(r.now, seat, &wire.Census{Unheard: map[bool][]uint32{true: {identity.Key{2}.Signer()}}[c.agrees]})
			}
			r.wait(censusEvery + 1)
		}
		if !slices.Equal(r.hints, c.want) {
			t.Errorf("%s: the hints were %v", name, r.hints)
		}
	}
}

func TestPeersAreOnlyStirredUpWhereAnotherSeatMayHaveTheStaleHome(t *testing.T) {
	for name, c := range map[string]struct {
		doubtful   map[string][]uint32
		everywhere bool
	}{
		"all lack it":                        {map[string][]uint32{"b": {0}, "c": {0}}, true},
		"one has it":                         {map[string][]uint32{"b": {0}, "c": nil}, false},
		"one lacks others":                   {map[string][]uint32{"b": {0}, "c": {1, 2}}, false},
		"one is not heard":                   {map[string][]uint32{"b": {0}}, false},
		"one has died":                       {map[string][]uint32{"b": {0}}, true},
		"one has died, and the other has it": {map[string][]uint32{"b": nil}, false},
		"neither is heard":                   {nil, false},
	} {
		r := newTape()
		r.admit(1, true, false)
		r.join(1, "club")
		for _, seat := range []string{"b", "c"} {
			r.Census(r.now, seat, &wire.Census{Doubtful: []uint32{0}})
		}
		if strings.HasPrefix(name, "one has died") {
			r.BridgeDown("c")
		}
		for r.stale = []uint32{0}; r.now < wire.BeatEvery-censusEvery; r.wait(censusEvery) {
			for seat, homes := range c.doubtful {
				r.Census(r.now, seat, &wire.Census{Doubtful: homes})
			}
		}
		said := r.heartbeats.echo(r.now, r.directory.byLink[1], 1).Everywhere
		if stirred := r.directory.byLink[1].urgings != nil; stirred == c.everywhere || len(said) > 0 != c.everywhere {
			t.Errorf("%s: the peer was stirred up: %v, and is told that %v are stale everywhere", name, stirred, said)
		}
	}
}

func TestAHomeThatKeepsFailingCostsItsFollowersFewBeats(t *testing.T) {
	r := newTape()
	r.admit(1, true, false)
	r.join(1, "club")
	for r.now < 9*time.Second {
		r.stale = []uint32{0}
		r.wait(2 * slotTime)
		r.stale, r.freshAt = nil, r.now
		r.wait(2 * slotTime)
	}
	if beats := len(r.beats[1]); beats > 12 {
		t.Errorf("90 outages brought %d beats", beats)
	}
}

func TestSeatsThatAreOftenALittleLateKeepNobodyOnABridgeThatLacksAHome(t *testing.T) {
	r := newTape()
	r.admit(1, true, false)
	r.join(1, "club")
	for r.stale = []uint32{0}; r.now < 2400*time.Millisecond; r.wait(censusEvery) {
		r.Census(r.now, "b", &wire.Census{Doubtful: []uint32{0}})
		r.Census(r.now, "c", &wire.Census{Doubtful: []uint32{0}})
	}
	if said := r.heartbeats.echo(r.now, r.directory.byLink[1], 1).Everywhere; len(said) > 0 || r.directory.byLink[1].urgings == nil {
		t.Errorf("the peer is still left to wait, and told that %v are stale everywhere", said)
	}
}

func TestAHomeThatAllSeatsLackForLongStirsNobodyUp(t *testing.T) {
	r := newTape()
	r.admit(1, true, false)
	r.join(1, "club")
	lacking := &wire.Census{Doubtful: []uint32{0}, Stale: []uint32{0}}
	r.stale = lacking.Stale
	r.hear(10*time.Second, map[string]*wire.Census{"b": lacking, "c": lacking})
	if said := r.heartbeats.echo(r.now, r.directory.byLink[1], 1).Everywhere; len(said) == 0 || r.directory.byLink[1].urgings != nil {
		t.Error("the peer was sent to look for a better seat")
	}
}
