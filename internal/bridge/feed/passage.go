package feed

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Frames that come in say nothing of the way out, which is the one that sends take. So while a send is overdue on a
// trunk, a ping goes behind it. A seat judges its leader by how long that takes.

const (
	// testEvery bounds the tests that seats ask for, and is how long a result counts.
	testEvery = time.Second
	// A trunk over which busyBytes of attempts are answered during one ping is overloaded, and not faulty.
	busyBytes = 1 << 20
)

// padding fills a packet even on a network with jumbo frames.
var padding = make([]byte, 9<<10)

// passage times the way to a bridge. It outlasts a trunk's link, since a new one carries small packets at first.
type passage struct {
	// owed counts the pings that have had no echo. They are being timed since waitsSince, unless that is 0.
	owed       int
	waitsSince time.Duration
	// took is the last result. It counts from no earlier than the dial, so that an outage which is over is not held against a bridge.
	took, echoAt, redialled time.Duration
	// ackAt is the time of the last word about an attempt, and answeredBytes counts since waitsSince.
	ackAt         time.Duration
	answeredBytes int
}

func (p *passage) delay(now time.Duration) (delay time.Duration) {
	if p.waitsSince != 0 {
		delay = now - p.waitsSince
	}
	if now-delay < p.echoAt+testEvery {
		return max(delay, p.took)
	}
	return delay
}

// stuckFor returns how long nothing has been shown to get through.
func (p *passage) stuckFor(now time.Duration) time.Duration {
	if p.waitsSince == 0 {
		return 0
	}
	return now - max(p.waitsSince, p.ackAt)
}

func (p *passage) noteAck(now time.Duration, bytes int) {
	p.ackAt, p.answeredBytes = now, p.answeredBytes+bytes
	if p.waitsSince != 0 && p.answeredBytes >= busyBytes {
		p.waitsSince, p.answeredBytes = now, 0
	}
}

// Echoed notes the answer to a ping.
func (t *Trunk) Echoed(now time.Duration) {
	p := &t.passage
	p.owed = max(p.owed-1, 0)
	if p.owed == 0 && p.waitsSince != 0 {
		p.took, p.echoAt, p.waitsSince = now-max(p.waitsSince, p.redialled), now, 0
	}
}

func (ts *Trunks) ping(t *Trunk, padding []byte) {
	t.passage.owed++
	ts.effects.Send(t.Link, &wire.Ping{Padding: padding})
}

// timeOverdueAttempts sends a ping behind them.
func (ts *Trunks) timeOverdueAttempts(now time.Duration, t *Trunk) {
	p := &t.passage
	if since := max(t.oldestAt(), p.echoAt); p.waitsSince == 0 && now-since >= answerTime {
		p.waitsSince, p.answeredBytes = max(since, p.ackAt, 1), 0
		ts.ping(t, nil)
	}
}

// TestPath times the way to a bridge with a ping as large as a send, unless that is being done or just has been.
func (ts *Trunks) TestPath(now time.Duration, bridge string) {
	t := ts.To(bridge, wire.Role_ROLE_FEED)
	if t != nil && t.passage.waitsSince == 0 && now >= t.passage.echoAt+testEvery {
		t.passage.waitsSince, t.passage.answeredBytes = now, 0
		ts.ping(t, padding)
	}
}

// SendDelay returns how long sends take to reach a bridge, as of the last Watch, or 0 if they are prompt. It needs no lock.
func (ts *Trunks) SendDelay(bridge string) time.Duration {
	if delays := ts.delays.Load(); delays != nil {
		return (*delays)[bridge]
	}
	return 0
}

func (ts *Trunks) publishDelays(now time.Duration) {
	delays := map[string]time.Duration{}
	for _, t := range ts.byName {
		if delay := t.passage.delay(now); delay > 0 {
			delays[t.To] = delay
		}
	}
	ts.delays.Store(&delays)
}
