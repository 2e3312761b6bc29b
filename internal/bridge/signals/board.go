// Package signals carries users' unsaved signals, and the counts of who is online, between bridges. It does no IO.
//
// A bridge's [Courier] tells all three seats of a channel's home, and reads from one. Each [Seat] keeps a board for
// the channel in memory. So the seats need not agree, and the loss of one loses nothing (journal/signals.md).
package signals

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A channel in which more than manySignals users have one gives only samples of them at a time.
	manySignals, samples = 32, 3
	// keptSignals leaves room for as many withdrawals.
	keptSignals = 2 * manySignals
	// fewUsers are named to the seats, so that one with devices at several bridges counts once.
	fewUsers = 64

	// writeGap is the least time between a bridge's writes about signals.
	writeGap = 250 * time.Millisecond
	// A courier that listens speaks every keepAlive, and a seat forgets one that has been silent for forgetTime.
	keepAlive, forgetTime = 2 * time.Second, 6 * time.Second
)

// board is the latest of a channel's signals, and its counts.
type board struct {
	// recent is in the order of arrival, with one signal for each user.
	recent        []pinned
	version       uint64
	count, online uint32
}

// pinned has its whole lifetime, which counts from its stamp. So a bridge that has been frozen prolongs none.
type pinned struct {
	*wire.Signal
	version uint64
}

func endMs(signal *wire.Signal) int64 { return signal.Stamp/1000 + int64(signal.LifetimeMs) }

// pin keeps a copy of a signal, unless its user has a later one.
func (b *board) pin(signal *wire.Signal, networkMs int64) {
	if slices.ContainsFunc(b.recent, func(p pinned) bool { return p.User == signal.User && p.Stamp >= signal.Stamp }) {
		return
	}
	b.recent = slices.DeleteFunc(b.recent, func(p pinned) bool { return p.User == signal.User })
	if len(b.recent) == keptSignals {
		spent := slices.IndexFunc(b.recent, func(p pinned) bool { return len(p.Payload) == 0 || endMs(p.Signal) <= networkMs })
		b.recent = slices.Delete(b.recent, max(spent, 0), max(spent, 0)+1)
	}
	b.version++
	b.recent = append(b.recent, pinned{cloneOf(signal, ""), b.version})
}

// cloneOf shares no memory with the signal's frame.
func cloneOf(signal *wire.Signal, channel string) *wire.Signal {
	return &wire.Signal{
		Channel: strings.Clone(channel), User: strings.Clone(signal.User), Payload: bytes.Clone(signal.Payload),
		LifetimeMs: signal.LifetimeMs, Stamp: signal.Stamp, Unshown: signal.Unshown,
	}
}

// Told is what a reader wants of a board, and what it has had.
type Told struct {
	Signals, Online bool

	answered      bool
	version       uint64
	count, online uint32
}

// news returns what a reader lacks, or nil. Its signals are the board's own, and may have ended.
func (b *board) news(told *Told, crowded bool) *wire.Board {
	if told.answered && (!told.Signals || told.version == b.version && told.count == b.count) && (!told.Online || told.online == b.online) {
		return nil
	}
	news := &wire.Board{Count: b.count, Online: b.online}
	from := len(b.recent)
	for told.Signals && from > 0 && b.recent[from-1].version > told.version {
		from--
	}
	if crowded || b.count > manySignals {
		from = max(from, len(b.recent)-samples)
	}
	for _, p := range b.recent[from:] {
		news.Signals = append(news.Signals, p.Signal)
	}
	told.answered, told.version, told.count, told.online = true, b.version, b.count, b.online
	return news
}

// forgotten reports whether a signal is so old that whatever it replaced has ended too.
func forgotten(stamp, networkMs int64) bool {
	return stamp/1000+wire.MaxSignalLifetime.Milliseconds() <= networkMs
}
