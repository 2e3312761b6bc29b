package roster

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// hall is a roster with many phones, each in two channels. It checks every frame that they get.
type hall struct {
	*rig
	t        *testing.T
	phones   []hallPhone
	heads    map[string]chain.Run
	postedAt map[string][]time.Duration
}

type hallPhone struct {
	has                  map[string]uint64
	wroteAt, beatAt      time.Duration
	writes, offTick      int
	signals              int
	slowest, longestBeat time.Duration
}

const hallChannels = 8

func newHall(t *testing.T, phones int) *hall {
	h := &hall{rig: newRig(netmap.DefaultLimits()), t: t, phones: make([]hallPhone, phones+1)}
	h.heads, h.postedAt = map[string]chain.Run{}, map[string][]time.Duration{}
	notary := access.Notary{Key: identity.Generate()}
	h.Roster = New(Config{Name: "a", Effects: h, Feeds: h, Notary: notary, Rand: rand.New(&twin{drawn: math.MaxUint64}), Crew: goroutines(3)}, h.netmap)
	rights, _ := access.Rights{}.With(grant("0", 1000), 0)
	for i := 1; i < hallChannels; i++ {
		rights, _ = rights.With(grant(fmt.Sprint(i), 1000), 0)
	}
	for link := wire.LinkID(1); int(link) <= phones; link++ {
		first, second := fmt.Sprint(link%hallChannels), fmt.Sprint(link/hallChannels%hallChannels)
		h.phones[link].has = map[string]uint64{first: 0, second: 0}
		h.Admit(0, link, Arrival{Key: identity.Key{byte(link), byte(link >> 8)}, Rights: rights, Meshless: true}, true)
		h.join(link, first)
		h.join(link, second)
	}
	for i := range hallChannels {
		h.Deliver(0, fmt.Sprint(i), chain.Run{}, false, 0)
	}
	h.wait(3 * wire.BeatEvery)
	for i := range h.phones {
		h.phones[i].writes, h.phones[i].offTick = 0, 0
	}
	return h
}

func (h *hall) Send(link wire.LinkID, message wire.Message) {
	p := &h.phones[link]
	if p.wroteAt != h.now {
		if p.wroteAt, p.writes = h.now, p.writes+1; h.now%netmap.DefaultTick != 0 {
			p.offTick++
		}
	}
	switch m := message.(type) {
	case *wire.Beat:
		p.longestBeat, p.beatAt = max(p.longestBeat, h.now-p.beatAt), h.now
	case *wire.Heard:
		p.signals += len(m.Boards[0].Signals)
	case *wire.Run:
		run, _ := chain.ParseRun(m)
		if m.After != p.has[m.Channel] {
			h.t.Errorf("phone %d has seq %d of %s, and got a run after %d", link, p.has[m.Channel], m.Channel, m.After)
		} else if p.has[m.Channel] = run.Through(); run.Len() > 0 {
			p.slowest = max(p.slowest, h.now-h.postedAt[m.Channel][m.After])
		}
	}
}

func (h *hall) post(channel string, held bool) {
	h.heads[channel], h.postedAt[channel] = postAfter(h.heads[channel], h.now), append(h.postedAt[channel], h.now)
	h.Deliver(h.now, channel, h.heads[channel], held, 0)
}

// talk posts ten times a second, most in the first channels. One post in promptEvery does not wait for a tick.
func (h *hall) talk(span time.Duration, promptEvery int) {
	random := rand.New(rand.NewPCG(1, 2))
	for end, posts := h.now+span, 1; h.now < end; posts++ {
		h.post(fmt.Sprint(random.IntN(1+random.IntN(hallChannels))), posts%promptEvery != 0)
		h.wait(4*slotTime + 1)
	}
}

func (h *hall) wantAllServed(links int) {
	h.t.Helper()
	h.wait(phoneGap + slotTime)
	for link, p := range h.phones[:links+1] {
		for channel, has := range p.has {
			if has != h.heads[channel].Through() || p.slowest > phoneGap || p.longestBeat > wire.BeatEvery+lateSlots*slotTime {
				h.t.Fatalf("%s ends at %d, and phone %d has %+v", channel, h.heads[channel].Through(), link, p)
			}
		}
	}
}

func TestManyPhonesGetOneWriteInTwoTicksAndNoneBetween(t *testing.T) {
	const span = 8 * time.Second
	h := newHall(t, manyPhones)
	h.talk(span, 1000)
	for link, p := range h.phones {
		if p.writes > int(span/phoneGap)+1 || p.offTick > 0 {
			t.Fatalf("phone %d got %d writes, %d of them between ticks", link, p.writes, p.offTick)
		}
	}
	h.wantAllServed(manyPhones)
}

func TestFewPhonesGetEveryTick(t *testing.T) {
	h := newHall(t, 100)
	h.talk(4*time.Second, 1000)
	h.wantAllServed(100)
	for link, p := range h.phones {
		if p.slowest > netmap.DefaultTick {
			t.Fatalf("phone %d waited %v", link, p.slowest)
		}
	}
}

func TestPostponedPushesGoAheadOfPromptOnesAndOutlastTheCrowd(t *testing.T) {
	h := newHall(t, manyPhones)
	h.talk(4*time.Second, 5)
	for link := wire.LinkID(101); link <= manyPhones; link++ {
		h.LinkDown(link)
	}
	for h.fanout.cadence.on() {
		h.post("0", true)
		h.wait(slotTime + 1)
	}
	h.wantAllServed(100)
}

func TestAPostponedPushEndsWithItsChannelsRollback(t *testing.T) {
	h := newHall(t, manyPhones)
	for ticks := 0; ticks < 2 && len(h.fanout.cadence.postponed) == 0; ticks++ {
		h.post("0", true)
		h.wait(netmap.DefaultTick + 1)
	}
	before := h.Counters.Pushed
	if len(h.fanout.cadence.postponed) == 0 {
		t.Fatal("nothing was postponed")
	}
	h.Undo("0")
	if h.wait(time.Second); h.Counters.Pushed != before {
		t.Errorf("%d lost messages were pushed", h.Counters.Pushed-before)
	}
}

func TestALateTimerDoesNotStretchTheHeartbeatsOfManyPhones(t *testing.T) {
	const lateBy = 2 * slotTime
	h := newHall(t, manyPhones)
	for end := h.now + 4*wire.BeatEvery; h.now < end; h.Tick(h.now) {
		h.now = max(h.Deadline(), h.now) + lateBy
	}
	for link, p := range h.phones[1:] {
		if longest := max(p.longestBeat, h.now-p.beatAt); longest > wire.BeatEvery+lateSlots*slotTime+2*lateBy {
			t.Fatalf("phone %d had no heartbeat for %v", link+1, longest)
		}
	}
}

// talkAndAnswer has the phones count anew, and keeps them alive through a long talk. One post in five does not wait for a tick.
func (h *hall) talkAndAnswer(span time.Duration) {
	for i := range h.phones {
		h.phones[i].writes, h.phones[i].slowest, h.phones[i].longestBeat = 0, 0, 0
	}
	for end := h.now + span; h.now < end; h.talk(span/8, 5) {
		for _, peer := range h.directory.byLink {
			peer.heard = h.now
		}
	}
}

func (h *hall) slowest() (slowest time.Duration) {
	for _, p := range h.phones {
		slowest = max(slowest, p.slowest)
	}
	return slowest
}

func TestAFullHostWritesToEachPhoneOnceInABeatUntilItHasRoom(t *testing.T) {
	for _, phones := range []int{fullHostsPhones, manyPhones} {
		h := newHall(t, phones)
		h.SetRoom(fullRoom{})
		h.talkAndAnswer(fullTime + 2*wire.BeatEvery)
		if h.slowest() > wire.BeatEvery {
			t.Errorf("as the host became full, one of %d phones waited %v", phones, h.slowest())
		}
		began := h.now
		h.talkAndAnswer(8 * time.Second)
		for link, p := range h.phones[1:] {
			if p.writes > int((h.now-began)/wire.BeatEvery)+1 || p.slowest > wire.BeatEvery || p.longestBeat > wire.BeatEvery+maxSlack {
				t.Fatalf("of %d phones, number %d has %+v", phones, link+1, p)
			}
		}
		h.SetRoom(nil)
		h.talkAndAnswer(2*fullTime + 2*wire.BeatEvery)
		h.talkAndAnswer(2 * time.Second)
		h.wantAllServed(phones)
	}
}

func TestTheBurstOfAFailoverMakesNoHostFull(t *testing.T) {
	h := newHall(t, manyPhones)
	h.SetRoom(fullRoom{})
	h.talk(fullTime-2*censusEvery, 5)
	h.SetRoom(nil)
	if h.talk(4*time.Second, 5); h.slowest() > phoneGap {
		t.Errorf("a phone waited %v", h.slowest())
	}
}

func TestAFullHostHoldsNothingBackFromFewPhones(t *testing.T) {
	h := newHall(t, 100)
	h.SetRoom(fullRoom{})
	if h.talkAndAnswer(8 * time.Second); h.slowest() > netmap.DefaultTick {
		t.Errorf("a phone waited %v", h.slowest())
	}
}
