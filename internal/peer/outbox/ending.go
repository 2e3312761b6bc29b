package outbox

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// keyRecheck is how often a send with a problem that may pass asks again, while another attempt can still be saved.
const keyRecheck = 500 * time.Millisecond

// fail takes a permanent problem, and reports whether that has ended the send. The caller is told of the problem only
// if no attempt can still be saved. Otherwise the send goes on, or ends unknown.
func (h *home) fail(now time.Duration, made *attempt, ack *wire.Ack) bool {
	send, code := made.send, ack.Problem.Code
	takenMs := cmp.Or(ack.TimeMs, h.groupMs(made.at))
	if ack.Problem.KeyLasts && ack.TimeMs != 0 {
		// An attempt that lapses by then was made before the answer's time.
		takenMs += lifetime.Milliseconds()
	}
	if mayPass(send, ack) && !h.problemOutlasts(send, takenMs) {
		return false
	}
	switch certain := len(send.open) == 0 || h.befallsAll(send, ack); {
	case certain && ack.Problem.Outlived && send.DoubtedMs == 0:
		// The attempts that were in doubt have turned out not to be saved.
		return false
	case certain && code == wire.Code_CODE_DENIED && !send.Content.Deletes():
		h.denyFrom(send, ack.Problem)
	case certain:
		h.settle(send, ack)
	case send == send.lane.queue[0]:
		// The grant or the epoch has ended since an attempt that may yet be saved, and no new one can tell.
		h.giveUp(now, send.lane)
	default:
		return false
	}
	return true
}

// mayPass reports whether a problem that ends a send could spare another of its attempts. Retention can free a key that is taken,
// a user at the limit of entries can clear one, and a post's first attempt names no doubt.
func mayPass(send *Send, ack *wire.Ack) bool {
	code := ack.Problem.Code
	return code == wire.Code_CODE_KEY_REUSED || ack.Problem.Outlived && send.DoubtedMs == 0 ||
		code == wire.Code_CODE_INVALID && send.writesState() && ack.Term != 0 && !ack.Problem.Superseded
}

// problemOutlasts reports whether all of this epoch's attempts with a send's key had lapsed by a time at which such a problem held.
func (h *home) problemOutlasts(send *Send, takenMs int64) bool {
	queue := send.lane.queue
	firstWithKey := queue[slices.IndexFunc(queue, func(s *Send) bool { return s.Content.Key == send.Content.Key })]
	return firstWithKey == send && !h.ghosts.outlives(send.Content, takenMs) &&
		!slices.ContainsFunc(send.open, func(a *attempt) bool { return a.epoch == h.Epoch && a.expiresMs >= takenMs })
}

// befallsAll reports whether a permanent problem must also befall the attempts still open.
// A leader's denial, which has its term, says that the message to delete is another's. Any other is of the grant.
func (h *home) befallsAll(send *Send, ack *wire.Ack) bool {
	channel := send.Content.Channel
	switch {
	case len(ack.Problem.Deleted) > 0:
		// A tombstone holds its key in every epoch.
		return true
	case ack.Problem.Outlived && send.DoubtedMs == 0:
		return false
	case ack.Problem.Code != wire.Code_CODE_DENIED:
		// Another epoch had other messages, so it may have decided otherwise.
		return !h.openInOtherEpoch(send)
	case send.Content.ActsFor() != "":
		return send.Content.Deletes() && ack.Term != 0
	case keyed.SendsShared(send.Content):
		return !h.uplink.MayHaveModerated(channel)
	case send.Content.Deletes() && h.uplink.MayHaveModerated(channel):
		return false
	}
	return send.Content.Deletes() && ack.Term != 0 || !h.uplink.MayHavePosted(channel)
}

// noteRefusal closes the lost attempts for which the leader vouches. It cannot for those that another
// epoch may have saved, or that may live on in a backup of an earlier leader's log.
func (h *home) noteRefusal(send *Send, ack *wire.Ack) {
	send.refusal = ack.Problem
	send.open = slices.DeleteFunc(send.open, func(a *attempt) bool {
		vouched := a.epoch == h.Epoch && a.term >= ack.Term && a.expiresMs < ack.TimeMs
		if vouched {
			delete(h.attempts, a.number)
		}
		return vouched
	})
}

// settle ends one send.
func (h *home) settle(send *Send, ack *wire.Ack) {
	l := send.lane
	at := slices.Index(l.queue, send)
	if at < l.sent {
		l.sent--
	}
	// Sends mostly settle at the front, so the ones before it are the fewer to move.
	copy(l.queue[1:], l.queue[:at])
	l.queue[0], l.queue, l.most = nil, l.queue[1:], min(l.most+l.step, maxSends)
	if h.land(send); len(l.queue) == 0 {
		h.dropLane(l)
	}
	if l.takeTurn(); ack.Problem == nil && !ack.Overtaken {
		h.ghosts.noteSaved(send.Content)
	}
	h.finish(send, ack)
}

// endFrom ends a send and those behind it. They can only be saved behind it, so if it has no attempt open, none of them
// ever will be.
func (h *home) endFrom(first *Send, problemOf func(*Send) *wire.Problem) {
	l := first.lane
	from := slices.Index(l.queue, first)
	ended := l.queue[from:]
	for _, send := range ended {
		h.land(send)
	}
	if l.queue, l.sent = slices.Clip(l.queue[:from]), min(l.sent, from); from == 0 {
		h.dropLane(l)
	}
	for _, send := range ended {
		h.finish(send, &wire.Ack{Problem: problemOf(send)})
	}
}

func (h *home) openInOtherEpoch(send *Send) bool {
	return slices.ContainsFunc(send.open, func(a *attempt) bool { return a.epoch != h.Epoch })
}

func unconfirmed(*Send) *wire.Problem {
	return wire.Problemf(wire.Code_CODE_UNKNOWN, "no bridge confirmed the send").WithRetry(retryHint)
}

// refuseFrom ends a send and all behind it. A deletion need not wait out a post's hint, which may be slow mode's.
func (h *home) refuseFrom(first *Send, problem *wire.Problem) {
	h.endFrom(first, func(send *Send) *wire.Problem {
		if send.Content.Deletes() && !first.Content.Deletes() && problem.Retry() > time.Second {
			return wire.Problemf(problem.Code, "a post before this deletion was refused").WithRetry(retryHint)
		}
		return problem
	})
}

// denyFrom ends a send and all behind it, which would overtake its repeat under a new grant.
// One that takes another right, as a deletion does, is only refused.
func (h *home) denyFrom(first *Send, denial *wire.Problem) {
	h.endFrom(first, func(send *Send) *wire.Problem {
		if send.Content.Deletes() || keyed.SendsShared(send.Content) != keyed.SendsShared(first.Content) {
			return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a send before this one was denied").WithRetry(retryHint)
		}
		return denial
	})
}

// giveUp ends all of a lane's sends, so that the caller can repeat them in order. They are refused
// if the bridges are the cause and no attempt of the first is open.
func (h *home) giveUp(now time.Duration, l *lane) {
	cause := l.setback
	if h.stall != nil {
		cause = h.stall.cause
	} else if h.inLine {
		cause = linkFull
	} else if cause == nil && now >= l.queue[0].addedAt+Patience {
		cause = noBridge
	}
	if cause != nil && len(l.queue[0].open) == 0 {
		h.refuseFrom(l.queue[0], wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%s", cause.Detail).WithRetry(time.Second))
		return
	}
	h.ghosts.add(now, l)
	h.endFrom(l.queue[0], unconfirmed)
}
