package outbox

import (
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// A stalled home has one send in flight, since the silence may be a queue that repeats would lengthen.
	// A far peer has up to scoutBytes, since the others would lose a round trip of up to farthest.
	scoutBytes = 8 << 10
	farthest   = 300 * time.Millisecond
	// heldPatience is how long an attempt that a leader holds is waited for. A bridge reports that leader's loss.
	heldPatience = 3 * time.Second
	// scoutRate is the bytes a second that repeats to silent homes may take of a phone's link.
	scoutRate = 48_000
	// A bridge tells of a slow upload from its second packet on, which takes 16 kbit/s firstSignTime. A copy of
	// a send of over costlyBytes would take such a link many seconds.
	firstSignTime, costlyBytes = 1500 * time.Millisecond, 64 << 10
	// setbackWait is the pause after an answer such as "no leader".
	setbackWait = 40 * time.Millisecond
	// quickTime is how long a stall keeps its full pace: while its sends can still be on time.
	quickTime = 5 * time.Second
	// longestSilence is the slowest pace, at which the end of a stall is still soon found.
	longestSilence = 1500 * time.Millisecond
	// trustPerRoundTrip leaves a peer that is half as far as the farthest no trust in an unanswered attempt.
	trustPerRoundTrip = 2 * longestSilence / farthest
)

var homeSilent = &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE, Detail: "the channel's shard does not answer"}

type stall struct {
	since, scoutAt time.Duration
	// cause is what a send that was never attempted is refused for.
	cause *wire.Problem
	// slowRounds counts the repeats at the slowest pace, which the links take in turn.
	slowRounds int
}

// Stalls yields each home that takes no sends, and since when.
func (o *Outbox) Stalls(yield func(home uint32, since time.Duration) bool) {
	for _, h := range o.busy.Values() {
		if h.stall != nil && !yield(h.Shard, h.stall.since) {
			return
		}
	}
}

func (s *stall) slowdown(now time.Duration) time.Duration {
	return 1 + 5*min((now-s.since)/quickTime, 2)
}

// leaderless reports whether an answer says that no leader took the attempt, or that the one who did is gone.
func leaderless(problem *wire.Problem) bool {
	code := problem.GetCode()
	return code == wire.Code_CODE_UNAVAILABLE && !strings.HasPrefix(problem.Detail, wire.LevelRefusal) || code == wire.Code_CODE_UNKNOWN || code == wire.Code_CODE_DRAINING
}

// silentFrom returns from when it counts that nothing has been heard of an attempt.
func (a *attempt) silentFrom(uploadingUntil time.Duration) time.Duration {
	if a.send.bytes() > costlyBytes && uploadingUntil <= a.at {
		return a.at + firstSignTime
	}
	return a.at
}

// resendAt is the home's one timer for what may be lost.
func (h *home) resendAt() time.Duration {
	if h.stall != nil {
		return max(h.stall.scoutAt, h.uploadingUntil())
	}
	due := wire.Never
	if first := h.unheld.oldest(h.held); first != nil {
		since := max(first.silentFrom(h.uplink.UploadingUntil()), h.progressAt, h.queuedUntil(first))
		due = since + h.patience(since) + ackRoundTrips*h.uplink.RTT()
	}
	if first := h.flight.oldest(0); first != nil && first.number <= h.held {
		due = min(due, first.at+heldPatience+ackRoundTrips*h.uplink.RTT())
	}
	return max(due, h.uploadingUntil())
}

func (h *home) stallNow(now time.Duration) {
	if h.stall == nil {
		h.stall = &stall{since: now, scoutAt: wire.Never, cause: homeSilent}
	}
}

func (h *home) setBack(now time.Duration, problem *wire.Problem) {
	h.faultAt = now
	if h.stallNow(now); problem.Code == wire.Code_CODE_UNAVAILABLE {
		h.stall.cause = problem
	}
	h.stall.scoutAt = min(h.stall.scoutAt, now+max(setbackWait*h.stall.slowdown(now), h.leastSetback(), min(problem.Retry(), time.Second)))
}

// changeLink sends all that fits over a new link, in case the old one was at fault. A stall goes on until
// a leader speaks, since the home may be.
func (h *home) changeLink(now time.Duration) {
	stalled := h.stall
	h.stall, h.faultAt = nil, now
	h.restart(0, h.lastAttempt+1)
	h.fill(now)
	if h.callLine(now); stalled != nil && h.flying > 0 {
		h.stall, stalled.scoutAt = stalled, now+h.patience(now)
	}
}

// stillTrusted returns the next send's unanswered attempt on a link, while a repeat there would gain little. A bridge
// reports what it has lost with a leader, a round trip later. And if the silence is a queue, a crowd's repeats keep it full.
func (h *home) stillTrusted(now time.Duration, l *lane, link wire.LinkID) *attempt {
	if h.stall == nil || now-h.stall.since >= quickTime {
		return nil
	}
	trust := longestSilence - trustPerRoundTrip*h.distance
	var from time.Duration
	if l.sent+1 < len(l.queue) && len(l.queue[l.sent+1].open) > 0 {
		// A repeat would queue behind the rest of the burst, however old that is.
		from = h.stall.since
	}
	for _, made := range slices.Backward(l.queue[l.sent].open) {
		if !made.answered && made.link == link && made.epoch == h.Epoch && now-max(made.at, from) < trust {
			return made
		}
	}
	return nil
}

// scout repeats the oldest sends. It does not wait for an answer's round trips between repeats: a bridge
// passes attempts to a silent leader until it hears of the next, so a far peer would miss that moment by as long.
func (h *home) scout(now time.Duration) {
	if _, standby := h.uplink.Links(); standby == 0 && h.Sending() {
		h.uplink.Stalled(now)
	}
	if h.stallNow(now); now-h.stall.since >= 2*quickTime {
		h.stall.slowRounds++
	}
	h.restart(h.link, h.lastAttempt+1)
	h.fill(now)
	h.callLine(now)
	upload := time.Duration(h.scouting()*len(h.routes())) * time.Second / scoutRate
	silence := min(h.patience(now)*h.stall.slowdown(now), longestSilence)
	h.stall.scoutAt = now + max(silence, h.queuedSilence(now)) + upload.Truncate(time.Millisecond)
}

// queuedSilence is how long a known queue explains the lack of an answer: twice its way there and back. Repeats would
// only lengthen it (journal/starved-hosts.md). A bridge's own queue counts only for writes, since it lets posts pass.
func (o *Outbox) queuedSilence(now time.Duration) time.Duration {
	queue, announced := o.uplink.Queues(now)
	if !o.Sending() {
		queue = max(queue, announced)
	}
	return min(4*queue, queuePatience)
}
