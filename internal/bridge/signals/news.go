package signals

import "github.com/shardline/shardline/internal/proto/wire"

// manyListeners at one bridge get only samples of a channel's signals, and only with their beats.
const manyListeners = 200

// Name returns the channel's name.
func (ch *Channel) Name() string { return ch.name }

// Crowded reports whether the channel has many listeners at this bridge.
func (ch *Channel) Crowded() bool { return ch.listeners > manyListeners }

// Answered reports whether the reader has had any news.
func (t *Told) Answered() bool { return t.answered }

// News returns what a peer lacks, or nil. It changes only told, so several goroutines may call it at once.
func (ch *Channel) News(told *Told, networkMs int64) *wire.Board {
	if told.Signals && !ch.hasSignals || told.Online && !ch.hasOnline {
		return nil
	}
	shown := ch.board
	// The seat may not have counted this bridge's users yet.
	shown.online = max(shown.online, uint32(len(ch.users)))
	if forgotten(ch.heardMs*1000, networkMs) {
		// No seat is in reach to say that they have ended.
		shown.count = 0
	}
	news := shown.news(told, ch.Crowded())
	if news == nil {
		return nil
	}
	kept := news.Signals
	news.Signals = nil
	for _, signal := range kept {
		// One that has ended still replaces its user's last, as a withdrawal does.
		left := &wire.Signal{User: signal.User, Stamp: signal.Stamp}
		if ms := endMs(signal) - networkMs; ms > 0 && len(signal.Payload) > 0 {
			left.Payload, left.LifetimeMs = signal.Payload, min(uint32(ms), signal.LifetimeMs)
		}
		if !forgotten(signal.Stamp, networkMs) {
			news.Signals = append(news.Signals, left)
		}
	}
	return news
}
