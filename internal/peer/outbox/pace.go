package outbox

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// ackRoundTrips lead to the bridge, the leader and its quorum.
	ackRoundTrips = 3
	// A first flight is small, since a crowd's may all come at once. A far peer widens it more slowly,
	// so its holds a hundred posts.
	firstFlightBytes    = 8 << 10
	farFirstFlightBytes = 160 << 10
	// leastFlightBytes leaves a sender a few posts in a queue that may be all others' doing.
	leastFlightBytes = 6 << 10
	// farBridges is the most that the way between bridges adds, however near a peer is to its own.
	farBridges = 600 * time.Millisecond
	// A leader's first word takes under promptTime, besides the path, unless the attempt has queued on its way.
	promptTime = 400 * time.Millisecond
	// Between these lies the silence that counts as loss.
	leastPatience   = 300 * time.Millisecond
	longestPatience = 1500 * time.Millisecond
	// queuePatience takes the longest's place in a queue that has outlasted it.
	queuePatience = 3 * time.Second
	// paceMemory is how long a window or a slow word counts.
	paceMemory = 5 * time.Second
)

// pace is how much a home is sent at once. The leader's window bounds its own queue. It cannot see
// those on the way to it, such as a slow link's or a starved bridge's, so the sender bounds them.
type pace struct {
	granted      int
	grantedUntil time.Duration
	// limit is the sender's own bound. Words have come late since lateSince, and lately until lateUntil.
	limit                int
	lateSince, lateUntil time.Duration
	// limitedUntil is set once that has lasted. After a stall they come all at once.
	limitedUntil time.Duration
	// widenedAt is when limit last grew briskly.
	widenedAt time.Duration
	// quickest is the least that a first word has taken, and slowest the most lately.
	quickest, slowest, slowestUntil time.Duration
	// reached is the last attempt of which a leader has spoken.
	reached uint64
}

// start sizes the first flight. Sends that are made before there is a link do not know their round trip.
func (p *pace) start(rtt time.Duration) {
	if p.limit == 0 {
		p.limit = max(firstFlightBytes, int(farFirstFlightBytes*min(rtt, farthest)/farthest))
	}
}

// note takes a leader's word, which came after a wait beyond the path's own time.
func (p *pace) note(now time.Duration, made *attempt, ack *wire.Ack, waited time.Duration) {
	if p.granted, p.grantedUntil = int(ack.Window), 0; ack.Window > 0 {
		p.grantedUntil = now + paceMemory
	}
	// A patient write has been kept on purpose.
	if made.number <= p.reached || made.send.patient {
		return
	}
	if p.reached = made.number; waited >= p.slowest || now >= p.slowestUntil {
		p.slowest, p.slowestUntil = waited, now+paceMemory
	}
	p.quickest = max(min(p.quickest, waited), 0)
	// So many bytes took that long, so these would be prompt. Words from a slow home are few, so they count for more.
	prompt, growth := p.quickest+promptTime, time.Duration(2)
	if ack.Held {
		growth = 3
	}
	fitting := int(int64(made.ahead) * prompt.Milliseconds() / max(waited, prompt/growth).Milliseconds())
	if waited > prompt {
		p.narrow(now, fitting, waited)
	} else if wider := min(fitting, wire.MaxWindow); wider > p.limit {
		// A flight that only creeps wider is no reason for a line to go on waiting.
		if p.limit = wider; 2*fitting >= 3*made.ahead {
			p.widenedAt = now
		}
	}
}

func (p *pace) narrow(now time.Duration, bytes int, waited time.Duration) {
	// In a queue that outlasts all patience, a crowd's least flights would keep it that long for ever.
	if bytes = max(bytes, leastFlightBytes); waited > queuePatience {
		bytes = 1
	}
	if now >= p.lateUntil {
		p.lateSince = now
	}
	if p.limit, p.lateUntil = min(p.limit, bytes), now+paceMemory; now-p.lateSince >= promptTime {
		p.limitedUntil = p.lateUntil
	}
}

// expectCrowd is for sends that have waited for a link. A crowd's may have come back with them.
func (p *pace) expectCrowd(now time.Duration) {
	p.slowest, p.slowestUntil = longestPatience/2, now+paceMemory
}

// window returns the bytes in flight at which no further attempt is made.
func (p *pace) window(now time.Duration) int {
	if now < p.grantedUntil {
		return min(p.limit, p.granted)
	}
	return p.limit
}

// queued reports whether a recent word has outlasted the longest patience, and so shown a silence that was a queue.
func (p *pace) queued(now time.Duration) bool {
	return now < p.slowestUntil && p.slowest > longestPatience
}

func (p *pace) patience(now time.Duration) time.Duration {
	if now >= p.slowestUntil {
		return leastPatience
	}
	if p.queued(now) {
		return queuePatience
	}
	return min(max(2*p.slowest, leastPatience), longestPatience)
}

// pathTime is how long an answer takes with no queue.
func (o *Outbox) pathTime(now time.Duration, bytes int) time.Duration {
	return ackRoundTrips*o.uplink.RTT() + o.uplink.UploadTime(now, bytes)
}
