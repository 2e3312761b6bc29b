package signals

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxUnsent bounds the signals that a bridge takes between two writes.
	maxUnsent = 5000
	// mostAheadMs is how far a sender's clock may prolong its signal.
	mostAheadMs = 1000
	// itemsPerFrame of the largest signals, and as many listenings, fit in a frame.
	itemsPerFrame = 1000
)

// Homes is how a courier reaches the seats.
type Homes interface {
	Home(channel string) uint32
	// Route returns a shard's seats, and the one that the bridge reads.
	Route(shard uint32) Route
	Tell(bridge string, message wire.Message)
}

// Route is the way to a home. Any name may be empty.
type Route struct {
	Seats  [3]string
	Source string
}

// Courier takes a bridge's signals and listenings to the seats, and keeps the boards that come back.
type Courier struct {
	homes    Homes
	channels map[string]*Channel
	shards   ordered.Map[uint32, *shard]
	seats    ordered.Map[string, *seat]
	unsent   int
	// writeAt is the earliest time for a write, and reviewAt that of the next look at the routes.
	writeAt, reviewAt time.Duration
	hasNews           bool
	borrowing         borrowing
}

// Channel is one to which some of the bridge's peers listen.
type Channel struct {
	board
	name  string
	shard *shard
	// heardMs is when a seat last told of it. A seat keeps current only what it has been asked for.
	heardMs               int64
	hasSignals, hasOnline bool
	// listeners want its signals, and users counts each user's wishes for the online count.
	listeners int
	users     map[uint64]int
	// onlyUser is the hash of the first user who listened, until another does.
	onlyUser uint64
}

type shard struct {
	number   uint32
	route    Route
	channels ordered.Map[*Channel, *Channel]
}

// seat is what a courier has yet to tell one bridge.
type seat struct {
	name   string
	serial uint64
	toldAt time.Duration
	due    bool
	// inStep is whether it is taken to have all that it was told.
	inStep      bool
	signals     []*wire.Signal
	wantsCopies bool
	// changed has a channel that has ended before its successor.
	changed ordered.Map[*Channel, *Channel]
}

// NewCourier returns one that listens to nothing.
func NewCourier(homes Homes) *Courier {
	return &Courier{homes: homes, channels: map[string]*Channel{}}
}

// Carry takes a signal over. It reports false if there is no room.
func (c *Courier) Carry(networkMs int64, signal *wire.Signal) bool {
	if c.unsent >= maxUnsent {
		return false
	}
	// The sender's stamp stands, since the signal may have waited here through a freeze, and been replaced meanwhile.
	c.unsent, signal.Stamp = c.unsent+1, min(signal.Stamp, (networkMs+mostAheadMs)*1000)
	c.toSeats(c.homes.Route(c.homes.Home(signal.Channel)), func(s *seat) { s.signals = append(s.signals, signal) })
	return true
}

func (c *Courier) toSeats(route Route, add func(*seat)) {
	for _, name := range route.Seats {
		if name == "" {
			continue
		}
		s := c.seats.Get(name)
		if s == nil {
			s = &seat{name: name}
			c.seats.Put(name, s)
		}
		add(s)
		s.due, c.hasNews = true, true
	}
}

// Listen begins one of a user's listenings.
func (c *Courier) Listen(channel, user string, told Told) *Channel {
	ch := c.channels[channel]
	if ch == nil {
		number := c.homes.Home(channel)
		if c.shards.Get(number) == nil {
			c.shards.Put(number, &shard{number: number, route: c.homes.Route(number)})
		}
		ch = &Channel{name: strings.Clone(channel), shard: c.shards.Get(number), users: map[uint64]int{}, onlyUser: xxhash.Sum64String(user)}
		c.channels[ch.name] = ch
		ch.shard.channels.Put(ch, ch)
	}
	c.count(ch, user, told, 1)
	return ch
}

// Release undoes a Listen.
func (c *Courier) Release(ch *Channel, user string, told Told) {
	if c.count(ch, user, told, -1); ch.listeners+len(ch.users) > 0 {
		return
	}
	delete(c.channels, ch.name)
	if ch.shard.channels.Delete(ch); ch.shard.channels.Len() == 0 {
		c.shards.Delete(ch.shard.number)
	}
}

func (c *Courier) count(ch *Channel, user string, told Told, change int) {
	listened, users, hash := ch.listeners > 0, len(ch.users), xxhash.Sum64String(user)
	joined := ch.onlyUser != 0 && ch.onlyUser != hash
	if joined {
		ch.onlyUser = 0
	}
	if told.Signals {
		ch.listeners += change
	}
	if told.Online {
		if ch.users[hash] += change; ch.users[hash] == 0 {
			delete(ch.users, hash)
		}
	}
	if joined || listened != (ch.listeners > 0) || users != len(ch.users) {
		c.toSeats(ch.shard.route, func(s *seat) { s.changed.Put(ch, ch) })
	}
}

// Take handles a seat's frame, and calls changed for each channel of which it has news.
func (c *Courier) Take(networkMs int64, from string, frame *wire.Boards, changed func(*Channel)) {
	if s := c.seats.Get(from); s != nil && frame.Afresh {
		s.inStep, s.due, c.hasNews = false, true, true
	}
	if frame.Copies != nil {
		c.takeCopies(from, frame.Copies)
	}
	for _, news := range frame.Boards {
		if ch := c.channels[news.Channel]; ch != nil && ch.shard.route.Source == from {
			for _, signal := range news.Signals {
				ch.pin(signal, networkMs)
			}
			ch.count, ch.online, ch.heardMs = news.Count, news.Online, networkMs
			ch.hasSignals, ch.hasOnline = ch.hasSignals || ch.listeners > 0, ch.hasOnline || len(ch.users) > 0
			changed(ch)
		}
	}
}

// Tick tells the seats what is new. It is due several times within a writeGap.
func (c *Courier) Tick(now time.Duration) {
	if now >= c.reviewAt {
		c.reviewAt = now + writeGap
		c.askForCopies(now)
		for sh := range c.shards.All {
			c.review(now, sh)
		}
	}
	if !c.hasNews || now < c.writeAt {
		return
	}
	c.writeAt, c.hasNews, c.unsent = now+writeGap, false, 0
	for s := range c.seats.All {
		if s.due {
			c.tell(now, s)
		}
	}
}

func (c *Courier) review(now time.Duration, sh *shard) {
	if route := c.homes.Route(sh.number); route != sh.route {
		c.toSeats(sh.route, sh.tellAll)
		c.toSeats(route, sh.tellAll)
		if source := c.seats.Get(route.Source); source != nil && route.Source != sh.route.Source {
			// It may have been the source a moment ago, and not know that its news has been dropped since.
			source.inStep = false
		}
		sh.route = route
	}
	for _, name := range sh.route.Seats {
		if s := c.seats.Get(name); s != nil && now-s.toldAt >= keepAlive-writeGap {
			s.due, c.hasNews = true, true
		}
	}
}

func (sh *shard) tellAll(s *seat) {
	for ch := range sh.channels.All {
		s.changed.Put(ch, ch)
	}
}

func (c *Courier) tell(now time.Duration, s *seat) {
	if now-s.toldAt > forgetTime-keepAlive {
		s.inStep = false
	}
	for _, sh := range c.shards.Values() {
		if !s.inStep && slices.Contains(sh.route.Seats[:], s.name) {
			sh.tellAll(s)
		}
	}
	var listenings []*wire.Listening
	for _, ch := range s.changed.Values() {
		ch.hasSignals, ch.hasOnline = ch.hasSignals && ch.listeners > 0, ch.hasOnline && len(ch.users) > 0
		listenings = append(listenings, ch.listeningAt(s.name))
	}
	for signals, more := s.signals, true; more; more = len(signals)+len(listenings) > 0 {
		s.serial++
		pins := &wire.Pins{Serial: s.serial, Signals: signals[:min(len(signals), itemsPerFrame)], Listenings: listenings[:min(len(listenings), itemsPerFrame)]}
		signals, listenings = signals[len(pins.Signals):], listenings[len(pins.Listenings):]
		pins.Afresh, s.inStep = !s.inStep, true
		pins.WantsCopies, s.wantsCopies = s.wantsCopies, false
		c.homes.Tell(s.name, pins)
	}
	*s = seat{name: s.name, serial: s.serial, toldAt: now, inStep: true}
}

func (ch *Channel) listeningAt(seat string) *wire.Listening {
	listening, route := &wire.Listening{Channel: ch.name, OnlyUser: ch.onlyUser}, ch.shard.route
	if !slices.Contains(route.Seats[:], seat) {
		return listening
	}
	listening.Signals, listening.Online = seat == route.Source && ch.listeners > 0, seat == route.Source && len(ch.users) > 0
	if listening.Users = uint32(len(ch.users)); len(ch.users) <= fewUsers {
		listening.UserHashes = slices.Sorted(maps.Keys(ch.users))
	}
	return listening
}

// Has reports whether some peer listens to a channel.
func (c *Courier) Has(channel string) bool { return c.channels[channel] != nil }
