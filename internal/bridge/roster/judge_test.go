package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// fullRoom is a bridge whose writes wait.
type fullRoom struct{}

func (fullRoom) Spare() bool              { return false }
func (fullRoom) SpareHandshakes() float64 { return 0 }
func (fullRoom) NoteQueue()               {}
func (fullRoom) Delay() time.Duration     { return time.Second }

// hear has these counts come for some time.
func (r *tape) hear(length time.Duration, counts map[string]*wire.Census) {
	for end := r.now + length; r.now < end; r.wait(censusEvery + 1) {
		for seat, count := range counts {
			r.Census(r.now, seat, count)
		}
	}
}

func (r *tape) standByFor(primary identity.Key) *member {
	const link = 1
	r.admit(link, false, true)
	r.directory.byLink[link].Primary = primary.Signer()
	return r.directory.byLink[link]
}

var atEase = map[string]*wire.Census{"b": {}, "c": {}}

func TestAStandbyHasAPeerStayOnlyIfBothSeatsAreFarBehind(t *testing.T) {
	slow := map[string]*wire.Census{"b": {Congested: true}, "c": {}}
	for name, c := range map[string]struct {
		room   Room
		counts map[string]*wire.Census
		stays  bool
	}{
		"both are":                    {chokedRoom{}, slow, true},
		"both are only full":          {fullRoom{}, slow, false},
		"only the primary is":         {nil, slow, false},
		"only the standby is":         {chokedRoom{}, atEase, false},
		"no seat hears the primary":   {chokedRoom{}, map[string]*wire.Census{"c": {Unheard: []uint32{identity.Key{2}.Signer()}}}, false},
		"only the standby is deaf":    {chokedRoom{}, map[string]*wire.Census{"c": {}}, true},
		"the standby can hear nobody": {chokedRoom{}, nil, true},
	} {
		r := newTape()
		peer := r.standByFor(identity.Key{2})
		r.hear(time.Second, atEase)
		r.SetRoom(c.room)
		r.hear(4*time.Second, c.counts)
		if stay := r.heartbeats.echo(r.now, peer, 1).StayMs; stay > 0 != c.stays {
			t.Errorf("%s: it is to stay for %d ms", name, stay)
		}
	}
}

func TestACongestedSeatThatHearsNobodySendsNobodyAway(t *testing.T) {
	for room, stirs := range map[Room]bool{fullRoom{}: false, nil: true} {
		r := newTape()
		r.admit(1, true, false)
		r.join(1, "club")
		r.hear(time.Second, map[string]*wire.Census{"b": {Members: fullSeat}, "c": {Members: fullSeat}})
		r.SetRoom(room)
		r.hear(time.Second, nil)
		r.stale = []uint32{0}
		r.hear(time.Second, nil)
		if peer := r.directory.byLink[1]; peer.urgings != nil != stirs || len(r.heartbeats.echo(r.now, peer, 1).Everywhere) == 0 != stirs {
			t.Errorf("with room %v, the peer was not told as it should be", room)
		}
	}
}

func TestAHomeThatComesAndGoesOnAllSeatsSoonMovesNobody(t *testing.T) {
	r, sentAway := newTape(), map[int]bool{}
	r.admit(1, true, false)
	r.join(1, "club")
	lacks := func(does bool) []uint32 { return map[bool][]uint32{true: {0}}[does] }
	// Each seat lacks it for 1 s in every 3, at its own time. In the end this one loses it for good.
	for second := range 63 {
		turn := second % 3
		if second >= 60 {
			turn = 0
		}
		r.Receive(r.now, 1, wire.Wrap(&wire.Ping{}))
		if r.stale = lacks(turn == 0); turn != 0 {
			r.freshAt = r.now
		}
		for range time.Second / censusEvery {
			r.hear(censusEvery, map[string]*wire.Census{"b": {Doubtful: lacks(turn == 1)}, "c": {Doubtful: lacks(turn == 2)}})
			if beat := r.heartbeats.echo(r.now, r.directory.byLink[1], 1); len(beat.Stale) > len(beat.Everywhere) {
				sentAway[second] = true
			}
		}
	}
	if len(sentAway) > 4 || !sentAway[62] {
		t.Errorf("it sent its peers away in the seconds %v", sentAway)
	}
}

type chokedRoom struct{ fullRoom }

func (chokedRoom) Delay() time.Duration { return 5 * time.Second }

func TestAFullSeatHintsAsSoonAsAnIdleOne(t *testing.T) {
	gone := map[string]*wire.Census{"c": {Unheard: []uint32{identity.Key{2}.Signer()}}}
	for _, room := range []Room{nil, fullRoom{}} {
		r := newTape()
		r.standByFor(identity.Key{2})
		r.SetRoom(room)
		r.hear(time.Second, map[string]*wire.Census{"b": {Members: 5000, Congested: true}, "c": {}})
		r.hear(timing.SeatSilence-2*censusEvery, gone)
		early := len(r.hints)
		if r.hear(2*censusEvery, gone); early != 0 || len(r.hints) != 1 {
			t.Errorf("with room %T the hints were %v", room, r.hints)
		}
	}
}

// A full host can stay congested for as long as its load lasts.
func TestASeatHintsAgainAsSoonAsItsOwnWritesArePrompt(t *testing.T) {
	r, gone := newTape(), map[string]*wire.Census{"c": {Unheard: []uint32{identity.Key{2}.Signer()}}}
	r.standByFor(identity.Key{2})
	r.hear(time.Second, atEase)
	r.SetRoom(chokedRoom{})
	r.hear(3*time.Second, gone)
	r.SetRoom(nil)
	if r.hear(censusEvery, gone); !r.strain.congested(r.now) || !r.headcounts.of(0).others[1].hinted {
		t.Errorf("congested is %v, and hinted %v", r.strain.congested(r.now), r.headcounts.of(0).others[1].hinted)
	}
}

func TestAChokedSeatHintsOnlyOnceItHasCaughtUp(t *testing.T) {
	r, gone := newTape(), map[string]*wire.Census{"c": {Unheard: []uint32{identity.Key{2}.Signer()}}}
	r.standByFor(identity.Key{2})
	r.hear(time.Second, atEase)
	for _, room := range []Room{chokedRoom{}, fullRoom{}, nil} {
		r.SetRoom(room)
		r.hear(3*time.Second, gone)
		if hinted := r.headcounts.of(0).others[1].hinted; hinted != (room == nil) {
			t.Errorf("with room %T, whether it has hinted is %v", room, hinted)
		}
	}
}
