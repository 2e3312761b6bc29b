package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const fullSeat = 2000

// seat is a full one, which counts its beats and checks that each comes when the last one promised.
type seat struct {
	*tape
	beats, allowed, callBacks, late int
	dueAt                           map[wire.LinkID]time.Duration
	// named counts the beats that did not hold, by the seat that they named.
	named map[uint32]int
}

func (s *seat) Send(link wire.LinkID, m wire.Message) {
	if beat, ok := m.(*wire.Beat); ok {
		if s.beats++; !beat.Hold {
			s.allowed++
			s.named[beat.Lighter]++
		}
		if !s.directory.byLink[link].held {
			s.callBacks++
		}
		if due := s.dueAt[link]; due != 0 && s.now > due {
			s.late++
		}
		s.dueAt[link] = s.now + wire.BeatEvery + time.Duration(beat.SlackMs)*time.Millisecond
	}
}

// run has the named seats' counts come, each after its queue, and returns the beats a second and those that did not hold.
func (s *seat) run(d time.Duration, queues map[string]time.Duration) (beats, allowed int) {
	s.beats, s.allowed, s.callBacks = 0, 0, 0
	for end := s.now + d; s.now < end; s.wait(censusEvery + 1) {
		for name, queue := range queues {
			count := inviting(easyInvites, fullSeat/2)
			count.Stamp, count.Echo = 1, uint64(s.now-30*time.Millisecond-queue)
			s.Census(s.now, name, count)
		}
		for _, peer := range s.directory.byLink {
			peer.heard = s.now
		}
	}
	return int(float64(s.beats) / d.Seconds()), int(float64(s.allowed) / d.Seconds())
}

var noQueue = map[string]time.Duration{"b": 0, "c": 0}

func calmSeat() *seat {
	s := &seat{tape: newTape(), dueAt: map[wire.LinkID]time.Duration{}, named: map[uint32]int{}}
	s.Effects = s
	s.wait(time.Second)
	rights, _ := access.Rights{}.With(grant("club", 1000), 0)
	for link := range wire.LinkID(fullSeat) {
		s.Admit(s.now, link+1, Arrival{Key: identity.Key{byte(link), byte(link >> 8)}, Rights: rights, Returning: true}, true)
	}
	s.run(10*time.Second, noQueue)
	return s
}

// crowdedDoor is a bridge whose callers wait, and whose writes do not.
type crowdedDoor struct{ fullRoom }

func (crowdedDoor) Delay() time.Duration { return 0 }

func TestAQueueLowersWhatASeatSendsAndCallsBack(t *testing.T) {
	const queue = 200 * time.Millisecond
	for name, c := range map[string]struct {
		queues            map[string]time.Duration
		room              Room
		holds, slowsBeats bool
	}{
		"none":            {noQueue, nil, false, false},
		"its own":         {map[string]time.Duration{"b": queue, "c": queue}, nil, true, true},
		"another seat's":  {map[string]time.Duration{"b": queue, "c": 0}, nil, false, false},
		"one at the door": {noQueue, crowdedDoor{}, true, false},
	} {
		s := calmSeat()
		calm, _ := s.run(4*time.Second, noQueue)
		s.SetRoom(c.room)
		s.run(4*time.Second, c.queues)
		beats, _ := s.run(8*time.Second, c.queues)
		if calls := s.callBacks / 8; calls < 2*leastSpare != c.holds || calls == 0 || beats < calm*3/4 != c.slowsBeats {
			t.Errorf("%s: %d beats a second, against %d in calm, and %d allow a call back", name, beats, calm, calls)
		}
		s.SetRoom(nil)
		s.run(10*time.Second, noQueue)
		if beats, allowed := s.run(4*time.Second, noQueue); allowed != beats || s.callBacks != s.beats || beats < calm*9/10 || s.late > 0 {
			t.Errorf("%s: 10 s later, %d of %d beats allow a dial, and %d were late", name, allowed, beats, s.late)
		}
	}
}

func TestTheLossOfAFullSeatIsMetBeforeItsQueueShows(t *testing.T) {
	s := calmSeat()
	s.BridgeDown("c")
	if _, allowed := s.run(time.Second, map[string]time.Duration{"b": 0}); allowed > 6*leastSpare || s.strain.slack < maxSlack/2 {
		t.Errorf("%d beats allow a dial, and the slack is %v", allowed, s.strain.slack)
	}
}

func TestAnEchoFromBeforeARestartIsNoMeasureOfTheWay(t *testing.T) {
	s := calmSeat()
	for name := range noQueue {
		s.Census(s.now, name, &wire.Census{Stamp: 1, Echo: uint64(s.now + time.Hour)})
	}
	// This is no standing queue, unless the 30 ms of the way itself are taken for a part of it.
	s.run(4*time.Second, map[string]time.Duration{"b": 45 * time.Millisecond, "c": 45 * time.Millisecond})
	if s.strain.slack > 0 || s.strain.congested(s.now) {
		t.Errorf("an idle bridge is congested, or puts its beats off by %v", s.strain.slack)
	}
}

func TestAWayThatHasGrownLongerIsNoQueue(t *testing.T) {
	for swing, queued := range map[time.Duration]bool{4 * time.Millisecond: false, 40 * time.Millisecond: true} {
		s := calmSeat()
		for second := range time.Duration(25) {
			longer := 280*time.Millisecond + second%2*swing
			s.run(time.Second, map[string]time.Duration{"b": longer, "c": longer})
		}
		if s.strain.slack > 0 != queued || s.strain.congested(s.now) != queued {
			t.Errorf("with a swing of %v the slack is %v", swing, s.strain.slack)
		}
	}
}

// idleRoom is a bridge whose writes never wait.
type idleRoom struct{ fullRoom }

func (idleRoom) Spare() bool          { return true }
func (idleRoom) Delay() time.Duration { return 0 }

func TestALongerWayThatWaversIsNoQueueToABridgeWithRoom(t *testing.T) {
	for room, queued := range map[Room]bool{idleRoom{}: false, crowdedDoor{}: true} {
		s := calmSeat()
		s.SetRoom(room)
		for second := range time.Duration(25) {
			longer := 270*time.Millisecond + second%2*30*time.Millisecond
			s.run(time.Second, map[string]time.Duration{"b": longer, "c": longer})
		}
		if s.strain.slack > 0 != queued || s.strain.congested(s.now) != queued {
			t.Errorf("with %T the slack is %v", room, s.strain.slack)
		}
	}
}
