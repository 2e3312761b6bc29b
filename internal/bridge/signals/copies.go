package signals

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Boards are only in memory, so a bridge that starts or gains a seat copies those of its fellow seats.

// askGap lies between a courier's requests for copies.
const askGap = time.Second

// borrowing is a courier's fetching of copies for its own bridge's seat.
type borrowing struct {
	self string
	// lenders have yet to answer. One of 0.9.0 never does, and after a signal's longest life there is nothing to copy.
	lenders      []string
	askAt, until time.Duration
}

// Borrow has the seat of this bridge filled from those of others, from a time on.
func (c *Courier) Borrow(from time.Duration, self string, lenders []string) {
	c.borrowing = borrowing{self: self, lenders: lenders, askAt: from, until: from + wire.MaxSignalLifetime}
}

func (c *Courier) askForCopies(now time.Duration) {
	b := &c.borrowing
	if now < b.askAt || now >= b.until {
		return
	}
	b.askAt = now + askGap
	for _, lender := range b.lenders {
		c.toSeats(Route{Seats: [3]string{lender}}, func(s *seat) { s.wantsCopies = true })
	}
}

func (c *Courier) takeCopies(from string, copies *wire.Copies) {
	b := &c.borrowing
	b.lenders = slices.DeleteFunc(b.lenders, func(lender string) bool { return lender == from })
	c.toSeats(Route{Seats: [3]string{b.self}}, func(s *seat) {
		for _, signal := range copies.Signals {
			s.signals = append(s.signals, cloneOf(signal, signal.Channel))
		}
	})
}

// loan is what a seat has yet to copy to another.
type loan struct {
	link    wire.LinkID
	boards  []*homeBoard
	signals []*wire.Signal
}

// lend sends each borrower one frame, so that no link's queue is overrun.
func (s *Seat) lend() {
	for _, borrower := range slices.Sorted(maps.Keys(s.loans)) {
		l := s.loans[borrower]
		for ; len(l.boards) > 0 && len(l.signals) < itemsPerFrame; l.boards = l.boards[1:] {
			if s.Shares(l.boards[0].channel, borrower) {
				l.signals = append(l.signals, l.boards[0].copies()...)
			}
		}
		some := l.signals[:min(len(l.signals), itemsPerFrame)]
		s.links.Send(l.link, &wire.Boards{Copies: &wire.Copies{Signals: some}})
		if l.signals = l.signals[len(some):]; len(l.signals)+len(l.boards) == 0 {
			delete(s.loans, borrower)
		}
	}
}

// copies returns each user's latest signal. Of those that are only counted, the payloads are gone.
func (b *homeBoard) copies() (signals []*wire.Signal) {
	unshown := maps.Clone(b.marks)
	for _, p := range b.recent {
		delete(unshown, p.User)
		signals = append(signals, cloneOf(p.Signal, b.channel))
	}
	for _, user := range slices.Sorted(maps.Keys(unshown)) {
		m := unshown[user]
		signals = append(signals, &wire.Signal{Channel: b.channel, User: user, Stamp: m.stamp, LifetimeMs: uint32(max(m.endMs-m.stamp/1000, 0)), Unshown: true})
	}
	return signals
}
