package bans

import "github.com/shardline/shardline/internal/proto/access"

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

func (c *Clocks) turn(networkMs int64) {
	switch period := networkMs / access.IssuerSkew.Milliseconds(); {
	case period == c.period+1:
		*c = Clocks{period: period, before: c.this}
	case period > c.period:
		*c = Clocks{period: period}
	}
}
