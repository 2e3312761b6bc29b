// Package outbox is a sender's pipeline: it makes attempts until each send is saved, refused or
// given up as unknown, and keeps a channel's sends in order. It does no IO.
//
// Order does not rest on any timing. Each attempt names the unsettled send before it, and the home
// saves it only behind that one. A forced epoch can lose that one after its ack, so an attempt and
// its answer count only in the epoch for which it was made.
package outbox

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/ordered"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// Patience is how long a send is attempted before its outcome is unknown.
	Patience = 12 * time.Second
	// maxSends and maxBytes bound the unsettled sends.
	maxSends  = 1 << 15
	maxBytes  = 64 << 20
	retryHint = 250 * time.Millisecond
)

// Uplink is what an outbox needs to know of the bridges.
type Uplink interface {
	Links() (primary, standby wire.LinkID)
	// Answering is about the primary.
	Answering() bool
	// Stalled says that a send has had no answer, and has no standby to try.
	Stalled(now time.Duration)
	MayHavePosted(channel string) bool
	NetworkMs(now time.Duration) int64
	RTT() time.Duration
}

// Send is one message on its way.
type Send struct {
	// Frame has the channel, key, salt, payload and signature.
	Frame *wire.Send
	// Done gets the outcome once: the ID, or a problem. With CODE_UNKNOWN the message may have been
	// saved, and with any other problem this send saved nothing.
	Done func(*wire.Ack)

	lane    *lane
	stake   *stake
	addedAt time.Duration
	// refusal is one that came while another attempt was open.
	refusal  *wire.Problem
	attempts []uint64
	// open are the attempts that may be saved, oldest first, and expiresMs is when the last of all lapses.
	open      []attempt
	expiresMs int64
	flying    bool
	// unvouched is set once the home has been asked about the open attempts, and could not tell.
	unvouched bool
}

func (s *Send) bytes() int { return s.Frame.HeldBytes() }

func (s *Send) noteAnswer(to attempt, problem *wire.Problem) {
	switch i := slices.Index(s.open, to); {
	case i < 0:
	case problem == nil || problem.Code == wire.Code_CODE_UNKNOWN:
		s.open[i].answered = true
	default:
		s.open = slices.Delete(s.open, i, i+1)
	}
}

type attempt struct {
	number    uint64
	send      *Send
	link      wire.LinkID
	at        time.Duration
	expiresMs int64
	epoch     uint32
	term      uint64
	inDoubt   bool
	answered  bool
}

// Outbox holds a peer's unsettled sends.
type Outbox struct {
	links  wire.Links
	uplink Uplink
	homeOf func(channel string) Home

	lanes       ordered.Map[string, *lane]
	schedule    schedule
	attempts    map[uint64]attempt
	lastAttempt uint64
	// sends and bytes count what is unsettled.
	sends, bytes int
	pace
	// pauses are the homes that have lately refused this user, by shard.
	pauses map[uint32]pause
	stakes map[uint32]*stake
	homes  map[Home]*homeNews
	seen   linkState

	standbySilentUntil time.Duration
}

type linkState struct {
	primary, standby wire.LinkID
	answering        bool
}

// New returns an empty outbox.
func New(links wire.Links, uplink Uplink) *Outbox {
	return &Outbox{
		links: links, uplink: uplink, homeOf: func(string) Home { return Home{} },
		attempts: map[uint64]attempt{}, homes: map[Home]*homeNews{}, stakes: map[uint32]*stake{}, pace: pace{limit: flightBytes},
	}
}

// SetHomes follows a new map, and starts again the lanes whose home has a new epoch.
func (o *Outbox) SetHomes(now time.Duration, homeOf func(channel string) Home) {
	o.homeOf = homeOf
	primary, _ := o.uplink.Links()
	for l := range o.lanes.All {
		if home := homeOf(l.channel); home != l.Home {
			o.unpark(l)
			// The ghost is in the new epoch from its beginning, or never.
			l.Home, l.forgetAt, l.rounds = home, 0, 0
			o.restart(l, primary)
			o.advance(now, l)
		}
	}
	o.feed(now)
}

// Add queues a send behind the channel's earlier ones.
func (o *Outbox) Add(now time.Duration, send *Send) {
	if refusal := o.Refusal(now, send.Frame); refusal != nil {
		send.Done(&wire.Ack{Problem: refusal})
		return
	}
	l := o.openLane(send.Frame.Channel)
	send.lane, send.stake, send.addedAt = l, o.stakeIn(l.Home), now
	send.stake.add(now, send.bytes())
	l.queue = append(l.queue, send)
	o.sends++
	o.bytes += send.bytes()
	o.advance(now, l)
}

// Sending reports whether any send is unsettled.
func (o *Outbox) Sending() bool { return o.sends > 0 }

// Ack handles the answer to an attempt.
func (o *Outbox) Ack(now time.Duration, ack *wire.Ack) {
	made := o.attempts[ack.Attempt]
	send := made.send
	if send == nil {
		return
	}
	delete(o.attempts, ack.Attempt)
	l, problem := send.lane, ack.Problem
	send.noteAnswer(made, problem)
	if made.epoch != l.Epoch {
		// Were this to settle the send, a new attempt could still save it, behind later sends.
		return
	}
	o.hear(now, l, made.link, ack)
	refusal := problem.GetCode() == wire.Code_CODE_OVERLOADED || problem.GetCode() == wire.Code_CODE_DISK_FULL
	path := ackRoundTrips * o.uplink.RTT()
	waited := now - made.at - path
	if problem == nil {
		o.saved.Add(now, send.bytes())
		send.stake.noteSaved(now, send.bytes())
	}
	// An early refusal has passed no queue, and other answers are late because of an election.
	if overflowed := waited > congestedTime/2 && (refusal || problem.GetCode() == wire.Code_CODE_EXPIRED); problem == nil || overflowed {
		o.answered(now, waited, path, send.bytes(), overflowed || waited > congestedTime)
	}
	if made.expiresMs == 0 && problem.GetCode() == wire.Code_CODE_EXPIRED {
		send.unvouched = true
	}
	if refusal {
		o.notePause(now, l, problem)
		// It also speaks for attempts that were lost with a link.
		send.refusal, send.open = problem, slices.DeleteFunc(send.open, func(a attempt) bool { return o.homeCanVouch(l, a) && a.expiresMs < ack.TimeMs })
	}
	if problem == nil && ack.Attempt < l.firstAttempt {
		// The hedge was in vain.
		l.window = fullWindow
	}
	if problem == nil && l.hedging {
		l.link, l.hedging = made.link, false
	}
	switch {
	case problem == nil || problem.Permanent() && (len(send.open) == 0 || o.befallsAll(problem, l)):
		o.settle(send, ack)
		l.progress(now, o.hedgeTime(now, l))
	case problem.Permanent() && send == l.queue[0]:
		// The grant has ended since an attempt that may yet be saved, and no new one can tell.
		o.giveUp(now, l)
	case send.refusal != nil && len(send.open) == 0:
		o.refuseFrom(send, send.refusal)
	case ack.Attempt >= l.firstAttempt:
		if problem.Code == wire.Code_CODE_EXPIRED && ack.TimeMs != 0 {
			l.skewMs = ack.TimeMs - o.uplink.NetworkMs(now)
		}
		l.setback(now, problem, o.hint(now, made, problem))
	}
	// The room that the lane has freed goes first to those that were starved.
	o.endTurn(l)
	o.feed(now)
	o.advance(now, l)
	if fromLeader(ack) {
		o.breakSilence(now, o.newsOf(l), made.link)
	}
}

// befallsAll reports whether a permanent problem must also befall the attempts still open.
func (o *Outbox) befallsAll(problem *wire.Problem, l *lane) bool {
	return problem.Code != wire.Code_CODE_DENIED || !o.uplink.MayHavePosted(l.channel)
}

// CheckLinks starts again the rounds that were on a link that is gone.
func (o *Outbox) CheckLinks(now time.Duration) {
	primary, standby := o.uplink.Links()
	state := linkState{primary, standby, o.uplink.Answering()}
	if state == o.seen {
		return
	}
	o.seen = state
	for l := range o.lanes.All {
		if l.link == 0 || l.link != primary && l.link != standby {
			// A stalled lane goes back to full pace, and stays stalled.
			l.stalledAt = now
			o.restart(l, primary)
		}
	}
	for l := range o.lanes.All {
		o.advance(now, l)
	}
}

// Tick hedges the lanes that have stalled, and gives up the sends that are out of time.
func (o *Outbox) Tick(now time.Duration) {
	for now >= o.schedule.next() {
		l := o.schedule[0]
		switch {
		case now < o.deadline(l) || len(l.queue) == 0:
		case now >= l.giveUpAt():
			o.giveUp(now, l)
		case l.sent > 0:
			o.retryOrHold(now, l)
		}
		o.advance(now, l)
	}
	o.feed(now)
}

// Deadline returns when Tick is next due.
func (o *Outbox) Deadline() time.Duration {
	_, shedAt := o.firstStarved()
	return min(o.schedule.next(), shedAt)
}

// Close gives up every send.
func (o *Outbox) Close(now time.Duration) {
	for l := range o.lanes.All {
		if len(l.queue) > 0 {
			o.giveUp(now, l)
			o.advance(now, l)
		}
	}
}
