package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// dials has some counts come, and returns how many beats a second allow a standby, by the seat that they name.
func (s *seat) dials(length time.Duration, counts map[string]*wire.Census) map[string]int {
	clear(s.named)
	for range length / censusEvery {
		s.hear(censusEvery, counts)
		for _, peer := range s.directory.byLink {
			peer.heard = s.now
		}
	}
	perSecond := map[string]int{"": s.named[0] / int(length/time.Second)}
	for _, bridge := range s.netmap.Bridges {
		perSecond[bridge.Name] = s.named[bridge.Key.Signer()] / int(length/time.Second)
	}
	return perSecond
}

func inviting(perSecond, hosted uint32) *wire.Census {
	return &wire.Census{Members: fullSeat, Invites: &perSecond, Standbys: hosted}
}

func about(got, want int) bool { return got >= want*3/4-leastSpare && got <= want*5/4+2*leastSpare }

func TestStandbysGoAtThePaceOfTheSeatThatTakesThem(t *testing.T) {
	for name, c := range map[string]struct {
		b, c     *wire.Census
		toB, toC int
	}{
		"each invites some":            {inviting(100, 0), inviting(400, 0), 100, 400},
		"one has no room":              {inviting(0, 0), inviting(400, 0), leastSpare, 400},
		"half of the members have one": {inviting(100, 500), inviting(200, 500), 200, 400},
		"one has its share":            {inviting(400, 1200), inviting(100, 0), 2 * leastSpare, 250},
		"one has no members":           {inviting(400, 300), &wire.Census{Invites: new(uint32(100))}, leastSpare, 100},
		"an older bridge is at ease":   {&wire.Census{AtEase: true}, &wire.Census{}, easyInvites, leastSpare},
	} {
		s, counts := calmSeat(), map[string]*wire.Census{"b": c.b, "c": c.c}
		s.SetRoom(fullRoom{})
		s.dials(4*time.Second, counts)
		if got := s.dials(8*time.Second, counts); !about(got["b"], c.toB) || !about(got["c"], c.toC) || got[""] > 0 {
			t.Errorf("%s: its beats allow %v a second", name, got)
		}
	}
}

func TestStandbysWaitOnlySoLongForALostSeat(t *testing.T) {
	s, counts := calmSeat(), map[string]*wire.Census{"b": inviting(200, 1200)}
	s.BridgeDown("c")
	if got := s.dials(restartTime-time.Second, counts); !about(got["b"], 2*leastSpare) {
		t.Errorf("at first its beats allow %v a second", got)
	}
	s.dials(2*time.Second, counts)
	if got := s.dials(4*time.Second, counts); !about(got["b"], 500) {
		t.Errorf("in the end its beats allow %v a second", got)
	}
}

func TestASeatSharesItsRoomByNeedAndHasNoneInACrowd(t *testing.T) {
	r := newTape()
	r.standByFor(identity.Key{2})
	r.hear(time.Second, map[string]*wire.Census{"b": {Lacking: 299}, "c": {Lacking: 99}})
	b, c := &r.headcounts.of(0).others[1], &r.headcounts.of(0).others[2]
	if b.spares.guests != 1 || c.spares.guests != 0 {
		t.Errorf("it counts %d and %d standbys", b.spares.guests, c.spares.guests)
	}
	if toB, toC := r.census.invitesFor(r.now, b), r.census.invitesFor(r.now, c); toB != easyInvites*3/4 || toC != easyInvites/4 {
		t.Errorf("it invites %d and %d a second", toB, toC)
	}
	for link := range wire.LinkID(crowdArrivals + 1) {
		r.admit(link+2, true, false)
	}
	if invites := r.census.invitesFor(r.now, b); invites > 0 {
		t.Errorf("in a crowd it invites %d a second", invites)
	}
}

func TestHandoversFromBothOtherSeatsAreNoCrowd(t *testing.T) {
	const each = 4000
	r := newTape()
	r.hear(time.Second, map[string]*wire.Census{"b": {Members: each}, "c": {Members: each}})
	for link := range wire.LinkID(2 * handoversPerCount(2*each)) {
		r.admit(link+1, true, false)
	}
	if r.census.invitesFor(r.now, &r.headcounts.of(0).others[1]) == 0 {
		t.Error("it invites no standby")
	}
}

func TestASeatWithoutRoomInvitesNoStandbys(t *testing.T) {
	const queue = 200 * time.Millisecond
	for name, fill := range map[string]func(*seat){
		"a queue of its own":  func(s *seat) { s.run(4*time.Second, map[string]time.Duration{"b": queue, "c": queue}) },
		"a queue at the door": func(s *seat) { s.SetRoom(crowdedDoor{}) },
		"no spare links":      func(s *seat) { s.directory.spareLinks = fullSeat },
		"a drain":             func(s *seat) { s.Drain() },
	} {
		s := calmSeat()
		other := &s.headcounts.of(0).others[1]
		calm := s.census.invitesFor(s.now, other)
		fill(s)
		if invites := s.census.invitesFor(s.now, other); calm == 0 || invites > 0 {
			t.Errorf("it invites %d a second in calm, and %d with %s", calm, invites, name)
		}
	}
}
