package listening

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/proto/wire"
)

// mostUntold signals wait in each channel for a reader that is slow.
const mostUntold = 64

// Kind says what an event tells.
type Kind int

// The kinds of events.
const (
	// Signal has a User's Payload, which lasts for Left. An empty one withdraws that user's last.
	Signal Kind = iota + 1
	// Counted has the Count of users who have a signal, or of those online. It also ends a stall.
	Counted
	Stalled
	Ended
)

// Event is one step of a listener.
type Event struct {
	Kind          Kind
	Channel, User string
	Payload       []byte
	Left          time.Duration
	Count         int
	Problem       *wire.Problem
}

// Listener has either the signals of some channels, or their online counts. It keeps only the latest of each.
type Listener struct {
	list     *List
	online   bool
	wake     func()
	channels map[string]*channel
	news     []*channel
}

type channel struct {
	listener *Listener
	name     string
	number   uint64
	askedAt  time.Duration
	denials  renewal.Streak
	appealed bool
	inNews   bool

	// latest has each user's last signal for as long as any bridge may repeat it. untold are users, oldest first.
	latest  map[string]*signal
	untold  []string
	sweptAt time.Duration
	// toldCount is -1 before the first answer, and after a stall.
	count, toldCount int
	stalled          bool
	untoldProblem    *Event
}

type signal struct {
	stamp   int64
	payload []byte
	// shownUntil is when the last one that the reader was given ends.
	cameAt, endsAt, shownUntil time.Duration
}

// Open returns a listener without channels. wake is called when it may have an event.
func (l *List) Open(online bool, wake func()) *Listener {
	return &Listener{list: l, online: online, wake: wake, channels: map[string]*channel{}}
}

// Add skips the channels that the listener has. After an error it has added none.
func (r *Listener) Add(now time.Duration, names []string) error {
	l := r.list
	names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return r.channels[name] != nil })
	if total := l.channels.Len() + len(names); total > wire.MaxListenings {
		return fmt.Errorf("a peer can have the signals and online counts of %d channels, not %d", wire.MaxListenings, total)
	}
	var added []*channel
	for _, name := range names {
		l.lastNumber++
		c := &channel{listener: r, name: name, number: l.lastNumber, count: -1, toldCount: -1}
		r.channels[name], added = c, append(added, c)
		l.channels.Put(c.number, c)
	}
	l.ask(now, added)
	return nil
}

// Has reports whether the listener has a channel.
func (r *Listener) Has(name string) bool { return r.channels[name] != nil }

// Remove skips the channels that the listener does not have.
func (r *Listener) Remove(names []string) {
	var removed []*channel
	for _, name := range names {
		if c := r.channels[name]; c != nil {
			c.untold, c.untoldProblem, c.toldCount = nil, nil, c.count
			removed = append(removed, c)
		}
	}
	r.list.drop(removed)
}

// Close removes every channel.
func (r *Listener) Close() { r.Remove(slices.Sorted(maps.Keys(r.channels))) }

// Next returns an event, if there is one. The channels take turns.
func (r *Listener) Next(now time.Duration) (Event, bool) {
	for len(r.news) > 0 {
		c := r.news[0]
		r.news = r.news[1:]
		if event := c.next(now); event.Kind != 0 {
			event.Channel, r.news = c.name, append(r.news, c)
			return event, true
		}
		c.inNews = false
	}
	return Event{}, false
}

func (c *channel) next(now time.Duration) Event {
	for len(c.untold) > 0 {
		user := c.untold[0]
		s := c.latest[user]
		c.untold = c.untold[1:]
		switch {
		case s == nil:
		case s.endsAt > now:
			s.shownUntil = s.endsAt
			return Event{Kind: Signal, User: user, Payload: s.payload, Left: s.endsAt - now}
		case s.shownUntil > now:
			s.shownUntil = 0
			return Event{Kind: Signal, User: user}
		}
	}
	if event := c.untoldProblem; event != nil {
		c.untoldProblem, c.count, c.toldCount = nil, -1, -1
		return *event
	}
	if c.count != c.toldCount {
		c.toldCount = c.count
		return Event{Kind: Counted, Count: c.count}
	}
	return Event{}
}

func (c *channel) take(now time.Duration, news *wire.Board) {
	c.count, c.stalled, c.untoldProblem = int(news.Count), false, nil
	c.denials.Served()
	if c.listener.online {
		c.count = int(news.Online)
	}
	if now-c.sweptAt > wire.MaxSignalLifetime {
		c.sweptAt = now
		maps.DeleteFunc(c.latest, func(_ string, s *signal) bool { return now-s.cameAt > 2*wire.MaxSignalLifetime })
	}
	for _, heard := range news.Signals {
		c.takeSignal(now, heard)
	}
	c.notify()
}

func (c *channel) takeSignal(now time.Duration, heard *wire.Signal) {
	user := strings.Clone(heard.User)
	if c.latest == nil {
		c.latest = map[string]*signal{}
	}
	if c.latest[user] == nil {
		c.latest[user] = &signal{}
	}
	s := c.latest[user]
	if heard.Stamp <= s.stamp {
		return
	}
	s.stamp, s.payload, s.cameAt, s.endsAt = heard.Stamp, bytes.Clone(heard.Payload), now, now+time.Duration(heard.LifetimeMs)*time.Millisecond
	c.untold = append(slices.DeleteFunc(c.untold, func(other string) bool { return other == user }), user)
	c.untold = c.untold[max(len(c.untold)-mostUntold, 0):]
}

func (c *channel) setStall(problem *wire.Problem) {
	if !c.stalled {
		c.stalled, c.untoldProblem = true, &Event{Kind: Stalled, Problem: problem}
		c.notify()
	}
}

func (c *channel) end(problem *wire.Problem) {
	c.untold, c.untoldProblem = nil, &Event{Kind: Ended, Problem: problem}
	c.notify()
}

func (c *channel) notify() {
	if r := c.listener; !c.inNews {
		c.inNews, r.news = true, append(r.news, c)
	}
	c.listener.wake()
}
