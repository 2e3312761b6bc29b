package outbox

import (
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// hedgeAfter is how long a lane may make no progress before both links are tried.
	hedgeAfter = 300 * time.Millisecond
	// ackRoundTrips lead to the bridge, the leader and its quorum.
	ackRoundTrips = 3
	// setbackWait is the pause after an answer such as "no leader".
	setbackWait = 40 * time.Millisecond
	// quickTime is how long a stalled lane keeps its full pace: while its sends can still be on time.
	quickTime = 5 * time.Second
	// lifetime is how long an attempt can be saved. Later sends may wait this long behind an unknown one.
	lifetime = 3 * time.Second
	// ghostTime is how long a lane remembers a send that it gave up.
	ghostTime = time.Minute
	// The window is the most sends in one round. It shrinks for a hedge, which may be in vain.
	fullWindow  = 1024
	hedgeWindow = 32
)

// lane is one channel's sends. They go in rounds: each attempts them in order,
// and a stall or a setback starts the next from the first that is unsettled.
type lane struct {
	channel string
	Home
	queue []*Send
	// ghost is the last send given up while it could still be saved.
	ghost    *wire.Behind
	forgetAt time.Duration
	// skewMs is the home's group time less network time.
	skewMs int64

	link         wire.LinkID
	firstAttempt uint64
	sent, window int
	retryAt      time.Duration
	// hedging is whether the round goes over both links, until one of them brings an ack.
	hedging bool
	// failed is whether an attempt of this round has been turned away.
	failed bool
	// rounds counts those since the last progress, and the first of them began at stalledAt.
	rounds    int
	stalledAt time.Duration
	// heldFor is the attempt that the home must reach before the next round, or 0.
	heldFor uint64
	// parkedUntil is when it looks again whether its home is silent, or wire.Never.
	parkedUntil time.Duration
	// stall is the last answer, if that was that the home cannot save.
	stall *wire.Problem

	// due is never later than the lane's deadline, and slot is its place in the schedule.
	due  time.Duration
	slot int
	// turn is its place among the starved, since waitsSince.
	turn       *list.Element
	waitsSince time.Duration
}

// latest returns the last attempt of the first send, in a round that has begun.
func (l *lane) latest() uint64 { return slices.Max(l.queue[0].attempts) }

func (l *lane) giveUpAt() time.Duration { return l.queue[0].addedAt + Patience }

func (o *Outbox) deadline(l *lane) time.Duration {
	switch {
	case len(l.queue) == 0:
		return l.forgetAt
	case l.sent == 0:
		return min(l.giveUpAt(), l.parkedUntil)
	}
	return min(l.giveUpAt(), max(l.retryAt, o.holdUntil(l.queue[0])))
}

func (l *lane) slowdown(now time.Duration) time.Duration {
	if l.rounds == 0 {
		return 1
	}
	return 1 + (now-l.stalledAt)/quickTime*4
}

// hedgeTime waits for an ack's round trips only once. A bridge passes attempts to a silent leader
// until it hears of the next, so a far peer that waited for each would miss that moment by as long.
func (o *Outbox) hedgeTime(now time.Duration, l *lane) time.Duration {
	if l.rounds == 0 {
		return o.patience(now) + ackRoundTrips*o.uplink.RTT()
	}
	return o.patience(now) * l.slowdown(now)
}

func (l *lane) progress(now, hedge time.Duration) {
	l.rounds, l.window, l.stall, l.heldFor = 0, min(l.window+1, fullWindow), nil, 0
	if !l.failed {
		l.retryAt = now + hedge
	}
}

func (l *lane) setback(now time.Duration, problem *wire.Problem, hint time.Duration) {
	if problem.Code == wire.Code_CODE_UNAVAILABLE {
		l.stall = problem
	}
	if !l.failed {
		l.failed, l.retryAt = true, now+max(setbackWait*l.slowdown(now), min(hint, time.Second))
	}
}

func (o *Outbox) retry(now time.Duration, l *lane, link wire.LinkID, bothLinks bool) {
	if l.rounds == 0 {
		l.stalledAt = now
	}
	l.rounds, l.window, l.hedging = l.rounds+1, hedgeWindow, bothLinks
	o.restart(l, link)
}

func (o *Outbox) restart(l *lane, link wire.LinkID) {
	for _, send := range l.queue[:l.sent] {
		o.land(send)
	}
	l.link, l.sent, l.failed, l.firstAttempt, l.heldFor = link, 0, false, o.lastAttempt+1, 0
}

func (o *Outbox) land(send *Send) {
	if send.flying {
		send.flying = false
		o.flying -= send.bytes()
		send.stake.flying -= send.bytes()
	}
}

// fill attempts as many of a lane's sends as its window and the link allow.
func (o *Outbox) fill(now time.Duration, l *lane) (wantsRoom bool) {
	if len(l.queue) == 0 || l.link == 0 {
		primary, _ := o.uplink.Links()
		o.restart(l, primary)
	}
	if l.sent == 0 {
		l.failed = false
	}
	o.unpark(l)
	links := o.routes(l)
	for len(links) > 0 && !l.failed && l.sent < min(len(l.queue), l.window) {
		send := l.queue[l.sent]
		if len(send.attempts) == 0 && o.park(now, l) {
			return false
		}
		// A send in doubt cannot be refused, so it must not wait for room.
		if o.flying >= o.limit && send.stake.flying >= o.limit/8 && (len(send.open) == 0 || l.sent > 0 && !o.inDoubt(now, send)) {
			return true
		}
		if l.sent == 0 {
			l.retryAt = now + o.hedgeTime(now, l)
		}
		for _, link := range links {
			o.attempt(now, l, send, link)
		}
		send.flying = true
		o.flying += send.bytes()
		send.stake.flying += send.bytes()
		l.sent++
	}
	return false
}

// routes leaves out a silent primary, since an attempt that is lost there would hold later sends
// back until it had expired.
func (o *Outbox) routes(l *lane) (links []wire.LinkID) {
	primary, standby := o.uplink.Links()
	if o.uplink.Answering() && (l.link == primary || l.hedging) {
		links = append(links, primary)
	}
	if standby != 0 && (l.link == standby || l.hedging) {
		links = append(links, standby)
	}
	return links
}

func (o *Outbox) attempt(now time.Duration, l *lane, send *Send, link wire.LinkID) {
	o.lastAttempt++
	frame := &wire.Send{
		Attempt: o.lastAttempt, Channel: l.channel, Key: send.Frame.Key, Salt: send.Frame.Salt,
		Payload: send.Frame.Payload, Signature: send.Frame.Signature, Epoch: l.Epoch, Term: o.newsOf(l).term,
		InDoubt: o.inDoubt(now, send),
	}
	if !o.onlyAsks(now, send) {
		frame.ExpiresMs = o.uplink.NetworkMs(now+lifetime+2*o.uplink.RTT()) + l.skewMs
	}
	if l.sent > 0 {
		before := l.queue[l.sent-1].Frame
		frame.Behind = &wire.Behind{Key: before.Key, Salt: before.Salt}
	} else if now < l.forgetAt {
		frame.Behind = l.ghost
	}
	o.attempts[frame.Attempt] = attempt{number: frame.Attempt, send: send, link: link, at: now, expiresMs: frame.ExpiresMs, epoch: l.Epoch, term: frame.Term, inDoubt: frame.InDoubt}
	send.attempts = append(send.attempts, frame.Attempt)
	if frame.ExpiresMs != 0 {
		send.open = append(send.open, o.attempts[frame.Attempt])
		send.expiresMs = max(send.expiresMs, frame.ExpiresMs)
	}
	o.links.Send(link, frame)
}

// giveUp ends all of a lane's sends, so that the caller can repeat them in order. They are refused
// if the bridges are the cause and no attempt of the first is open, since the rest can only be
// saved behind it.
func (o *Outbox) giveUp(now time.Duration, l *lane) {
	problem := wire.Problemf(wire.Code_CODE_UNKNOWN, "no bridge confirmed the send").WithRetry(retryHint)
	if l.stall == nil && o.starved.Len() > 0 && o.patience(now) > hedgeAfter {
		l.stall = tooSlow(time.Second)
	}
	refused := l.stall != nil && len(l.queue[0].open) == 0
	if refused {
		problem = wire.Problemf(l.stall.Code, "%s", l.stall.Detail).WithRetry(time.Second)
	}
	o.settleFrom(l.queue[0], func(send *Send) *wire.Ack {
		if len(send.open) > 0 && !refused {
			lapsesMs := send.expiresMs
			if now < l.forgetAt {
				lapsesMs = max(lapsesMs, l.ghost.LapsesMs)
			}
			l.ghost, l.forgetAt = &wire.Behind{Key: send.Frame.Key, Salt: send.Frame.Salt, LapsesMs: lapsesMs}, now+ghostTime
		}
		return &wire.Ack{Problem: problem}
	})
	l.rounds, l.stall = 0, nil
}

// settleFrom ends a send and all behind it.
func (o *Outbox) settleFrom(first *Send, outcome func(*Send) *wire.Ack) {
	l := first.lane
	from := slices.Index(l.queue, first)
	ended := l.queue[from:]
	l.queue, l.sent = slices.Clip(l.queue[:from]), min(l.sent, from)
	for _, send := range ended {
		o.finish(send, outcome(send))
	}
}

func (o *Outbox) settle(send *Send, ack *wire.Ack) {
	l := send.lane
	at := slices.Index(l.queue, send)
	if at < l.sent {
		l.sent--
	}
	// Sends mostly settle at the front, so the ones before it are the fewer to move.
	copy(l.queue[1:], l.queue[:at])
	l.queue[0], l.queue = nil, l.queue[1:]
	o.finish(send, ack)
}

func (o *Outbox) finish(send *Send, ack *wire.Ack) {
	for _, attempt := range send.attempts {
		delete(o.attempts, attempt)
	}
	o.land(send)
	o.sends--
	o.bytes -= send.bytes()
	send.stake.unsettled -= send.bytes()
	send.Done(ack)
}
