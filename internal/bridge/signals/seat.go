package signals

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxMarks bounds the users' latest signals that a bridge counts, over all channels. A small one counts fewer.
	maxMarks = 100_000
	// boardsPerFrame of the fullest fit in a frame.
	boardsPerFrame = 50
	// retryGap spares a seat that is nearly full, since a courier that begins afresh repeats all its listenings.
	retryGap = 5 * time.Second
)

// Seat has the boards of the channels that are at home in a bridge's shards.
type Seat struct {
	// Shares reports whether another bridge has a seat in a channel's home.
	Shares func(channel, bridge string) bool

	loans  map[string]*loan
	links  wire.Links
	boards map[string]*homeBoard
	askers ordered.Map[string, *asker]
	// changed may have news for their readers, and marked have marks.
	changed, marked  ordered.Map[*homeBoard, *homeBoard]
	marks, mostMarks int
	room             room
	writeAt          time.Duration
}

type homeBoard struct {
	board
	channel string
	marks   map[string]mark
	// reviewMs is when the next of the marks ends or can be forgotten.
	reviewMs int64
	readers  ordered.Map[*asker, *reader]
	recount  bool
}

// mark is all that is kept of each user's latest signal.
type mark struct{ stamp, endMs int64 }

// asker is another bridge's courier, or this one's.
type asker struct {
	name    string
	link    wire.LinkID
	serial  uint64
	heardAt time.Duration
	boards  ordered.Map[*homeBoard, *homeBoard]
	unsent  []*wire.Board
	refused refusals
	// retryAt is the earliest time to have it begin afresh for their sake.
	retryAt time.Duration
}

// reader is an asker's part in one channel.
type reader struct {
	asker    *asker
	told     Told
	users    uint32
	hashes   []uint64
	onlyUser uint64
}

// NewSeat returns one without boards. Its listenings may take so many bytes, and its signals as many again.
func NewSeat(links wire.Links, bytes int) *Seat {
	return &Seat{links: links, loans: map[string]*loan{}, boards: map[string]*homeBoard{}, mostMarks: min(bytes/markBytes, maxMarks), room: room{mostBytes: bytes, byUser: map[uint64]int{}}}
}

// Take handles a courier's frame.
func (s *Seat) Take(now time.Duration, networkMs int64, from string, link wire.LinkID, pins *wire.Pins) {
	for _, signal := range pins.Signals {
		s.pin(signal, networkMs)
	}
	if l := s.loans[from]; pins.WantsCopies && (l == nil || l.link != link) {
		s.loans[from] = &loan{link: link, boards: s.marked.Values()}
	}
	a := s.askers.Get(from)
	if pins.Afresh {
		s.forget(a)
		a = &asker{name: from, link: link, serial: pins.Serial - 1, refused: refusals{}, retryAt: now + retryGap}
		s.askers.Put(from, a)
	}
	if a == nil || a.link != link || pins.Serial != a.serial+1 {
		s.links.Send(link, &wire.Boards{Afresh: true})
		return
	}
	a.serial, a.heardAt = pins.Serial, now
	for _, listening := range pins.Listenings {
		switch b := s.boards[listening.Channel]; {
		case b != nil && b.readers.Get(a) != nil:
			s.listen(a, b, listening)
		case asksNothing(listening):
		case s.room.admits(listening.OnlyUser):
			s.listen(a, s.board(listening.Channel), listening)
		default:
			s.room.refuse(listening.OnlyUser, a.refused)
		}
	}
}

func asksNothing(want *wire.Listening) bool { return !want.Signals && !want.Online && want.Users == 0 }

func (s *Seat) board(channel string) *homeBoard {
	b := s.boards[channel]
	if b == nil {
		b = &homeBoard{channel: strings.Clone(channel), marks: map[string]mark{}}
		s.boards[b.channel] = b
	}
	s.changed.Put(b, b)
	return b
}

func (s *Seat) pin(signal *wire.Signal, networkMs int64) {
	b := s.board(signal.Channel)
	last, known := b.marks[signal.User]
	if signal.Stamp <= last.stamp || !known && s.marks >= s.mostMarks {
		return
	}
	if !known {
		s.marks++
	}
	latest := mark{stamp: signal.Stamp}
	if len(signal.Payload) > 0 || signal.Unshown {
		latest.endMs = endMs(signal)
	}
	b.marks[strings.Clone(signal.User)], b.reviewMs = latest, 0
	if !signal.Unshown {
		b.pin(signal, networkMs)
	}
	s.marked.Put(b, b)
}

func (s *Seat) listen(a *asker, b *homeBoard, want *wire.Listening) {
	r := b.readers.Get(a)
	b.recount = true
	s.changed.Put(b, b)
	if r != nil {
		s.room.count(r, -1)
	}
	if asksNothing(want) {
		b.readers.Delete(a)
		a.boards.Delete(b)
		return
	}
	if r == nil {
		r = &reader{asker: a}
		b.readers.Put(a, r)
		a.boards.Put(b, b)
	}
	if r.told.Signals != want.Signals || r.told.Online != want.Online {
		r.told = Told{Signals: want.Signals, Online: want.Online}
	}
	r.users, r.hashes, r.onlyUser = want.Users, slices.Clone(want.UserHashes), want.OnlyUser
	s.room.count(r, +1)
}

func (s *Seat) forget(a *asker) {
	if a != nil {
		for b := range a.boards.All {
			s.listen(a, b, &wire.Listening{})
		}
		s.askers.Delete(a.name)
	}
}

// Tick tells the couriers what has changed. It is due several times within a writeGap.
func (s *Seat) Tick(now time.Duration, networkMs int64) {
	if now < s.writeAt {
		return
	}
	s.writeAt = now + writeGap
	s.lend()
	for a := range s.askers.All {
		if now-a.heardAt > forgetTime {
			s.forget(a)
		} else if now >= a.retryAt && s.room.admitsAny(a.refused) {
			a.retryAt = now + retryGap
			s.links.Send(a.link, &wire.Boards{Afresh: true})
		}
	}
	for b := range s.marked.All {
		if networkMs >= b.reviewMs {
			s.review(b, networkMs)
		}
	}
	for b := range s.changed.All {
		s.changed.Delete(b)
		s.gatherNews(b)
	}
	for a := range s.askers.All {
		for some := range slices.Chunk(a.unsent, boardsPerFrame) {
			s.links.Send(a.link, &wire.Boards{Boards: some})
		}
		a.unsent = nil
	}
}

// review counts the signals that last, and forgets the old ones.
func (s *Seat) review(b *homeBoard, networkMs int64) {
	b.count, b.reviewMs = 0, math.MaxInt64
	for user, m := range b.marks {
		switch {
		case m.endMs > networkMs:
			b.count, b.reviewMs = b.count+1, min(b.reviewMs, m.endMs)
		case forgotten(m.stamp, networkMs):
			delete(b.marks, user)
			s.marks--
		default:
			b.reviewMs = min(b.reviewMs, m.stamp/1000+wire.MaxSignalLifetime.Milliseconds())
		}
	}
	b.recent = slices.DeleteFunc(b.recent, func(p pinned) bool { return forgotten(p.Stamp, networkMs) })
	if s.changed.Put(b, b); len(b.marks) == 0 {
		s.marked.Delete(b)
	}
}

func (s *Seat) gatherNews(b *homeBoard) {
	if b.recount {
		b.online, b.recount = b.countOnline(), false
	}
	for r := range b.readers.All {
		if news := b.news(&r.told, false); news != nil && (r.told.Signals || r.told.Online) {
			news.Channel, r.asker.unsent = b.channel, append(r.asker.unsent, news)
		}
	}
	if b.readers.Len()+len(b.marks) == 0 {
		delete(s.boards, b.channel)
	}
}

func (b *homeBoard) countOnline() (unnamed uint32) {
	var named []uint64
	for r := range b.readers.All {
		if named = append(named, r.hashes...); len(r.hashes) == 0 {
			unnamed += r.users
		}
	}
	slices.Sort(named)
	return unnamed + uint32(len(slices.Compact(named)))
}
