package outbox

import (
	"container/heap"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// schedule is a heap of all lanes, the one that is due first on top.
type schedule []*lane

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].due < s[j].due }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].slot, s[j].slot = i, j
}

func (s *schedule) Push(added any) {
	l, _ := added.(*lane)
	l.slot, *s = len(*s), append(*s, l)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	l := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return l
}

func (s schedule) next() time.Duration {
	if len(s) == 0 {
		return wire.Never
	}
	return s[0].due
}

func (o *Outbox) openLane(channel string) *lane {
	l := o.lanes.Get(channel)
	if l == nil {
		l = &lane{channel: channel, Home: o.homeOf(channel), window: fullWindow, parkedUntil: wire.Never, due: wire.Never}
		o.lanes.Put(channel, l)
		heap.Push(&o.schedule, l)
	}
	return l
}

// advance ends every change to a lane: it makes the attempts that it can, and files the lane under
// what it waits for.
func (o *Outbox) advance(now time.Duration, l *lane) {
	o.shed(now, l)
	switch wantsRoom := o.fill(now, l); {
	case wantsRoom && l.turn == nil:
		l.turn, l.waitsSince = o.starved.PushBack(l), now
	case !wantsRoom:
		o.endTurn(l)
	}
	if len(l.queue) == 0 && now >= l.forgetAt {
		o.lanes.Delete(l.channel)
		heap.Remove(&o.schedule, l.slot)
		return
	}
	o.file(l)
}

func (o *Outbox) file(l *lane) {
	l.due = o.deadline(l)
	heap.Fix(&o.schedule, l.slot)
}

func (o *Outbox) endTurn(l *lane) {
	if l.turn != nil {
		o.starved.Remove(l.turn)
		l.turn = nil
	}
}

// firstStarved returns the lane that has waited longest for room, and when it may have sends to shed.
func (o *Outbox) firstStarved() (*lane, time.Duration) {
	if o.starved.Len() == 0 {
		return nil, wire.Never
	}
	l, _ := o.starved.Front().Value.(*lane)
	return l, l.waitsSince + shedAge
}

// feed gives the room in flight to the starved lanes in turn.
func (o *Outbox) feed(now time.Duration) {
	for l, due := o.firstStarved(); l != nil && (o.flying < o.limit || now >= due); l, due = o.firstStarved() {
		o.endTurn(l)
		o.advance(now, l)
	}
}
