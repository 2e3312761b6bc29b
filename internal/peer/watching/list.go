// Package watching keeps the heads of the channels that a peer watches, across links. It does no IO.
package watching

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Sender is how a list reaches its bridge.
type Sender interface {
	Send(link wire.LinkID, message wire.Message)
}

// List is all that a peer's watches have asked for. The bridge hears of each channel once.
type List struct {
	renewal.Judge
	// Await, if set, has the bridge tested while a request waits, and returns when to call it again.
	Await func(now time.Duration, wait *uplink.ReadWait) time.Duration

	sender   Sender
	link     wire.LinkID
	lender   wire.LinkID
	netmap   *netmap.Map
	channels ordered.Map[string, *channel]
	byNumber []*channel
	free     []uint32
	// homes counts the channels of each shard.
	homes  map[uint32]int
	serial uint64
	wait   wait
	// appealed are the channels to ask for again at appealAt.
	appealed ordered.Map[*channel, *channel]
	appealAt time.Duration
}

type channel struct {
	name   string
	number uint32
	// firstSerial is that of the first Watch that can have named it. Older news is of another channel with its number.
	firstSerial uint64
	// serial is that of the last Watch that named it, and asking whether that has yet to be answered.
	serial uint64
	asking bool
	head   Head
	// gapEnd came with the head, and lets the next bridge tell whether that is of its home's history.
	gapEnd uint64
	// stall is why the head may be old, or nil.
	stall     *wire.Problem
	denials   renewal.Streak
	loan      loan
	interests []*interest
}

// NewList returns an empty list.
func NewList(sender Sender) *List {
	return &List{sender: sender, homes: map[uint32]int{}, appealAt: wire.Never, wait: wait{checkAt: wire.Never}}
}

// SetMap takes a newer map.
func (l *List) SetMap(m *netmap.Map) {
	first := l.netmap == nil
	if l.netmap = m; first {
		for c := range l.channels.All {
			l.countHome(c, 1)
		}
	}
}

func (l *List) countHome(c *channel, change int) {
	if l.netmap != nil {
		l.homes[l.netmap.Home(c.name)] += change
	}
}

// Follows reports whether a watched channel has its home in a shard.
func (l *List) Follows(home uint32) bool { return l.homes[home] > 0 }

// SetBridge takes a new primary link, or zero when there is none.
func (l *List) SetBridge(link wire.LinkID) {
	l.link, l.wait = link, wait{heard: l.serial, checkAt: wire.Never}
	if l.lender != 0 && l.lender != link {
		l.dropAt(l.lender, lentAmong(l.channels.Values(), true))
	}
	for c := range l.channels.All {
		c.loan = unlent
	}
	l.lender = 0
	l.ask(l.channels.Values())
}

func lentAmong(channels []*channel, isLent bool) []*channel {
	return slices.DeleteFunc(slices.Clone(channels), func(c *channel) bool { return (c.loan == lent) != isLent })
}

func (l *List) ask(channels []*channel) {
	if l.lender != 0 {
		l.askAt(l.lender, lentAmong(channels, true))
		channels = lentAmong(channels, false)
	}
	l.askAt(l.link, channels)
}

func (l *List) askAt(link wire.LinkID, channels []*channel) {
	if link == 0 || len(channels) == 0 {
		return
	}
	l.serial++
	request := &wire.Watch{Serial: l.serial}
	for _, c := range channels {
		want := &wire.Interest{Channel: c.name, Number: c.number, GapEnd: c.gapEnd}
		c.serial, c.asking = l.serial, false
		l.appealed.Delete(c)
		for _, in := range c.interests {
			want.PreviewBytes = max(want.PreviewBytes, uint32(in.watch.previewBytes))
			want.Preview = want.PreviewBytes > 0
			if in.stage != answered {
				in.stage, c.asking = asked, true
			}
		}
		if c.asking {
			want.Had = c.lastStamp()
			if link == l.link {
				l.wait.include(l.serial)
			}
		} else {
			want.Has, want.HasEpoch, want.Stalled = new(uint64(c.head.ID.Stamp())), c.head.ID.Epoch(), c.stall != nil
		}
		request.Interests = append(request.Interests, want)
	}
	l.sender.Send(link, request)
}

// lastStamp returns the head's, or 0 if no reader has had a head. An empty channel's head counts too.
func (c *channel) lastStamp() uint64 {
	if !c.hasAt(answered) {
		return 0
	}
	return max(uint64(c.head.ID.Stamp()), 1)
}

func (l *List) open(name string) *channel {
	c := &channel{name: name, number: uint32(len(l.byNumber)), firstSerial: l.serial + 1}
	if last := len(l.free) - 1; last >= 0 {
		c.number, l.free = l.free[last], l.free[:last]
	} else {
		l.byNumber = append(l.byNumber, nil)
	}
	l.byNumber[c.number] = c
	l.channels.Put(name, c)
	l.countHome(c, 1)
	return c
}

func (l *List) forget(c *channel) {
	l.byNumber[c.number], l.free = nil, append(l.free, c.number)
	l.channels.Delete(c.name)
	l.appealed.Delete(c)
	l.countHome(c, -1)
}

// drop gives up channels that no watch has any more.
func (l *List) drop(channels []*channel) {
	for _, c := range channels {
		l.forget(c)
	}
	l.dropAt(l.lender, lentAmong(channels, true))
	l.dropAt(l.link, channels)
}

func (l *List) dropAt(link wire.LinkID, channels []*channel) {
	if link == 0 || len(channels) == 0 {
		return
	}
	l.serial++
	request := &wire.Watch{Serial: l.serial}
	for _, c := range channels {
		request.Drops = append(request.Drops, c.number)
	}
	l.sender.Send(link, request)
}

// named returns the channel that a number stood for when the bridge wrote, unless that has been dropped or moved since.
func (l *List) named(news *wire.Watched, number uint32, fromLender bool) *channel {
	if number >= uint32(len(l.byNumber)) {
		return nil
	}
	if c := l.byNumber[number]; c != nil && c.firstSerial <= news.Serial && (c.loan == lent) == fromLender {
		return c
	}
	return nil
}

// Receive takes news from the primary link.
func (l *List) Receive(now time.Duration, news *wire.Watched) {
	l.wait.hear(news.Serial)
	l.take(now, news, false)
}

func (l *List) take(now time.Duration, news *wire.Watched, fromLender bool) {
	var again, refused []*channel
	for number, head := range follow.SummariesIn(news) {
		c := l.named(news, number, fromLender)
		if c == nil {
			continue
		}
		if c.take(head, news); c.serial > news.Serial {
			continue
		}
		if c.noteAnswer(); c.hasAt(unasked) {
			again = append(again, c)
		}
	}
	for _, number := range news.Stalled {
		if c := l.named(news, number, fromLender); c != nil {
			c.setStall(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the bridge has no news from the channel's shard"))
		}
	}
	for _, ended := range news.Ended {
		switch c := l.named(news, ended.Number, fromLender); {
		case c == nil || ended.Problem == nil:
		case fromLender:
			c.setStall(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v, at the only bridge with news from the channel's shard", ended.Problem))
			refused = append(refused, c)
		case c.serial > news.Serial:
			c.setStall(wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v, and the channel has been asked for again", ended.Problem))
		default:
			l.takeRefusal(now, c, ended.Problem)
		}
	}
	l.ask(again)
	l.dropAt(l.lender, refused)
	l.move(refused, unlendable)
}

func (l *List) takeRefusal(now time.Duration, c *channel, problem *wire.Problem) {
	final, stall := l.TakeRefusal(now, &c.denials, c.name, problem)
	if final {
		c.end(problem)
		l.forget(c)
		return
	}
	if stall != nil {
		c.setStall(stall)
	}
	l.appealed.Put(c, c)
	l.appealAt = min(l.appealAt, now+renewal.AskAgain)
}

// StallAll stalls every channel until a bridge answers for it again.
func (l *List) StallAll(cause *wire.Problem) {
	for c := range l.channels.All {
		if c.stall == nil {
			c.setStall(cause)
		}
	}
}

// EndAll ends every channel, since the bridges have shut the peer out.
func (l *List) EndAll(problem *wire.Problem) {
	var ended []*channel
	for c := range l.channels.All {
		c.end(problem)
		ended = append(ended, c)
	}
	l.drop(ended)
}

// Tick tests a bridge that leaves a request waiting, and asks again for the channels whose denials were not final.
func (l *List) Tick(now time.Duration) {
	if now >= l.wait.checkAt {
		l.checkWait(now)
	}
	if now >= l.appealAt {
		l.ask(slices.Clone(l.appealed.Values()))
		l.appealed, l.appealAt = ordered.Map[*channel, *channel]{}, wire.Never
	}
}

// Deadline returns when Tick is next due.
func (l *List) Deadline() time.Duration { return min(l.appealAt, l.wait.checkAt) }
