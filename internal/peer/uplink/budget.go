package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// searchBurst dials may follow a first at once, and then one in each searchEvery.
	searchBurst = 2
	searchEvery = 10 * time.Second
	fullBudget  = searchBurst * searchEvery
	// pingPrice times the primary's slack is what a ping costs. So pings to bridges at ease are free.
	pingPrice = 4
)

// Budget is what a peer may spend on finding a better bridge than its primary, counted in the time that it takes
// to refill. The more slack a primary names, the less may be used. The rest is kept for when it falls silent.
type Budget struct {
	// Jitter draws a time below a limit.
	Jitter func(limit time.Duration) time.Duration

	// scatter keeps peers that have spent it together from going on together.
	refilledAt, scatter time.Duration
}

// DialAt returns when it next allows a dial.
func (b *Budget) DialAt(slack time.Duration) time.Duration {
	withheld := time.Duration(float64(fullBudget) * slack.Seconds() / wire.BeatEvery.Seconds())
	return b.refilledAt + b.scatter - (fullBudget - withheld)
}

// PingAt returns when it next allows a ping.
func (b *Budget) PingAt(slack time.Duration) time.Duration {
	if slack == 0 {
		return 0
	}
	return b.DialAt(slack)
}

// PayForDial follows a dial.
func (b *Budget) PayForDial(now time.Duration) { b.spend(now, searchEvery, 0) }

// PayForPing follows a ping.
func (b *Budget) PayForPing(now, slack time.Duration) {
	if slack > 0 {
		b.spend(now, pingPrice*slack, slack)
	}
}

func (b *Budget) spend(now, price, slack time.Duration) {
	b.refilledAt, b.scatter = max(b.refilledAt, now)+price, 0
	if wait := b.DialAt(slack) - now; wait > 0 {
		b.scatter = b.Jitter(min(wait, searchEvery))
	}
}

func (b *Budget) refillBy(at time.Duration) { b.refilledAt, b.scatter = min(b.refilledAt, at), 0 }
