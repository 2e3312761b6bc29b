package roster

import (
	"cmp"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// sleeper is a phone that asks for rare beats, and checks that each comes when the last one promised.
type sleeper struct {
	*tape
	dueAt   time.Duration
	late    int
	wakings map[time.Duration]bool
}

func (s *sleeper) Send(link wire.LinkID, m wire.Message) {
	s.wakings[s.now] = true
	if beat, ok := m.(*wire.Beat); ok {
		if s.dueAt != 0 && s.now > s.dueAt {
			s.late++
		}
		s.dueAt = s.now + cmp.Or(time.Duration(beat.QuietMs)*time.Millisecond, wire.BeatEvery) + time.Duration(beat.SlackMs)*time.Millisecond
		s.directory.byLink[link].heard = s.now
	}
	s.tape.Send(link, m)
}

func newSleeper(quietMs uint32) *sleeper {
	s := &sleeper{tape: newTape(), wakings: map[time.Duration]bool{}}
	s.Effects = s
	s.admit(1, true, false)
	s.join(1, "club")
	s.Receive(0, 1, wire.Wrap(&wire.Ping{QuietMs: quietMs}))
	s.hear(10*time.Second, atEase)
	clear(s.beats)
	clear(s.wakings)
	return s
}

func TestBeatsAreRareOnlyWhileTheOtherSeatsCouldGiveAHint(t *testing.T) {
	for name, c := range map[string]struct {
		quietMs uint32
		counts  map[string]*wire.Census
		gap     time.Duration
	}{
		"an idle phone":             {3800, atEase, 3800 * time.Millisecond},
		"a far one":                 {2600, atEase, 2600 * time.Millisecond},
		"one that asks too much":    {1 << 31, atEase, wire.LongestQuiet},
		"one that asks for a flood": {1, atEase, wire.BeatEvery},
		"one that does not ask":     {0, atEase, wire.BeatEvery},
		"a seat is silent":          {3800, map[string]*wire.Census{"b": {}}, wire.BeatEvery},
	} {
		s := newSleeper(c.quietMs)
		if s.hear(time.Minute, c.counts); longestGap(s.beats[1]) != c.gap || len(s.wakings) > int(time.Minute/c.gap)+1 || s.late > 0 {
			t.Errorf("%s: %d beats, up to %v apart, and %d late", name, len(s.wakings), longestGap(s.beats[1]), s.late)
		}
	}
}

func TestARarePushCarriesTheBeatOfAnIdlePhone(t *testing.T) {
	const pushes = 20
	s := newSleeper(3800)
	for range pushes {
		s.heartbeats.rideAlong(s.now, s.directory.byLink[1])
		s.hear(3*time.Second, atEase)
	}
	if len(s.wakings) != pushes || s.late > 0 {
		t.Errorf("it was woken %d times, and %d beats were late", len(s.wakings), s.late)
	}
}

func TestABusyPhoneIsPromisedBeatsAtTheUsualPace(t *testing.T) {
	s := newSleeper(3800)
	for range 10 {
		s.heartbeats.rideAlong(s.now, s.directory.byLink[1])
		s.hear(400*time.Millisecond, atEase)
	}
	if s.dueAt-s.now > wire.BeatEvery {
		t.Errorf("its next is due in %v", s.dueAt-s.now)
	}
}
