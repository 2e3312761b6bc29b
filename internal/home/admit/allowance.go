package admit

import "time"

const (
	// A user's allowance refills at ordinaryRate, which holds 20 posts of 2 KB a second.
	ordinaryRate = 50 << 10
	// The pool is all that a shard lets past its ceiling.
	poolBytes = 1280 << 10
	poolRate  = 128 << 10
)

// allowance is what a user has lately posted beyond ordinary use. The ceiling looks at a second, in
// which a burst and a flood are alike, and it also falls when a disk is slow for reasons of its own.
type allowance struct {
	spent float64
	// refillsAt keeps a flood spent for as long as it is being refused, however little it then gets.
	refillsAt time.Duration
}

func (a *allowance) refill(now time.Duration) {
	if now > a.refillsAt {
		a.spent, a.refillsAt = max(a.spent-(now-a.refillsAt).Seconds()*ordinaryRate, 0), now
	}
}

func (a *allowance) spend(bytes float64) { a.spent = min(a.spent+bytes, poolBytes/2) }

func (a *allowance) ample() bool { return a.spent < poolBytes/5 }

func (a *allowance) refuse(now time.Duration) { a.refillsAt = now + quietTime }

// pool lets users past the ceiling while they have spent under half of what it has left. So however
// many floods draw on it, as after an election, some is left for whoever has posted less.
type pool struct {
	spent float64
	at    time.Duration
}

func (p *pool) draw(now time.Duration, user *allowance, bytes float64) bool {
	p.spent, p.at = max(p.spent-(now-p.at).Seconds()*poolRate, 0), now
	if user.spent+bytes > (poolBytes-p.spent)/2 {
		return false
	}
	p.spent += bytes
	return true
}
