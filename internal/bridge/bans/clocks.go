package bans

import (
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Clocks is how far ahead of network time the issuers' clocks are, as the grants that arrive show. A revocation
// that is signed by another clock must reach that much further. The zero value has seen none ahead.
type Clocks struct {
	// Each period lasts as long as a grant can be ahead.
	period       int64
	this, before int64
}

// Note takes the iat of a grant that has been accepted.
func (c *Clocks) Note(issuedMs, networkMs int64) {
	c.turn(networkMs)
	c.this = max(c.this, issuedMs-networkMs)
}

// AheadMs returns the most that has been seen lately.
func (c *Clocks) AheadMs(networkMs int64) int64 {
	c.turn(networkMs)
	return max(c.this, c.before)
}

// Notes returns the leads of this period and the last, in whole seconds, as bans of nobody. So each is stored and passed on as bans are,
// ends when Clocks would forget it, and is the same from every bridge that has seen as much.
func (c *Clocks) Notes(networkMs int64) (notes []*wire.Ban) {
	c.turn(networkMs)
	for i, leadMs := range []int64{c.before, c.this} {
		if untilMs := (c.period + 1 + int64(i)) * access.IssuerSkew.Milliseconds(); leadMs >= 1000 {
			notes = append(notes, &wire.Ban{UntilMs: untilMs, ThroughMs: untilMs + (leadMs+999)/1000*1000})
		}
	}
	return notes
}

// NotedAheadMs returns the most that any bridge's Notes say.
func (s *Set) NotedAheadMs(networkMs int64) (aheadMs int64) {
	for _, note := range s.Of("") {
		// One from a time that was far ahead would otherwise last until then.
		if !access.Ended(note, networkMs) && note.UntilMs < networkMs+3*access.IssuerSkew.Milliseconds() {
			aheadMs = max(aheadMs, note.ThroughMs-note.UntilMs)
		}
	}
	return aheadMs
}

func (c *Clocks) turn(networkMs int64) {
	switch period := networkMs / access.IssuerSkew.Milliseconds(); {
	case period == c.period+1:
		*c = Clocks{period: period, before: c.this}
	case period > c.period:
		*c = Clocks{period: period}
	}
}
