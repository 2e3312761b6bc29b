package roster

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

// postLate posts what has taken some time to be saved, and some more to reach the bridge.
func (h *hall) postLate(channel string, toSave, toCome time.Duration) {
	h.heads[channel], h.postedAt[channel] = postAfter(h.heads[channel], h.now-toCome), append(h.postedAt[channel], h.now)
	h.Deliver(h.now, channel, h.heads[channel], true, toSave)
}

func TestOnlyALatePostPassesTheTickAndOnlyWhereThereIsRoom(t *testing.T) {
	for name, c := range map[string]struct {
		toSave, toCome time.Duration
		room           Room
		atOnce         bool
	}{
		"on time":                {timing.Holds / 4, timing.Holds / 4, nil, false},
		"late to be saved":       {timing.Holds, 0, nil, true},
		"late by both together":  {timing.Holds / 2, timing.Holds / 2, nil, true},
		"late, and dated ahead":  {timing.Holds, -time.Hour, nil, true},
		"late at a full machine": {timing.Holds, 0, crowdedRoom{}, false},
	} {
		h := newHall(t, manyPhones)
		h.SetRoom(c.room)
		h.wait(2 * slotTime)
		h.post("1", true)
		h.postLate("0", c.toSave, c.toCome)
		// The phone is in both channels, and gets them in one write.
		if p := h.phones[1]; p.has["0"]+p.has["1"] == 2 != c.atOnce {
			t.Errorf("%s: the phone has %v", name, p.has)
		}
		h.wantAllServed(manyPhones)
	}
}

func TestPostsThatAreAllLateAddOneRoundASecond(t *testing.T) {
	const span = 8 * time.Second
	h := newHall(t, 100)
	for end := h.now + span; h.now < end; h.wait(2 * slotTime) {
		h.postLate("0", time.Hour, time.Second)
	}
	if writes, most := h.phones[hallChannels].writes, span/netmap.DefaultTick+span/timing.Holds+span/wire.BeatEvery; writes > int(most) {
		t.Errorf("a phone got %d writes, where %d would do", writes, most)
	}
	h.wantAllServed(100)
}

func TestLatePostsSeldomTakeManyPhonesOutOfTurn(t *testing.T) {
	const span = 2 * hasteGap
	h := newHall(t, manyPhones)
	for end := h.now + span; h.now < end; h.wait(2*slotTime + 1) {
		h.postLate("0", time.Hour, time.Second)
	}
	if p := h.phones[hallChannels]; p.offTick == 0 || p.offTick > int(span/hasteGap) {
		t.Errorf("a phone got %d writes between ticks", p.offTick)
	}
	h.wantAllServed(manyPhones)
}

// crowdedRoom has callers waiting, and writes that are on time.
type crowdedRoom struct{ fullRoom }

func (crowdedRoom) Delay() time.Duration { return 0 }
