package admit

import (
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// boots keeps a dead program's attempts from landing behind its successor's sends. Once a channel has a send from one
// of a user's boots, what the others attempted before that one began is turned away. Those that live attempt again.
//
// It goes by the user, since a device without a storage has a new key in every run. Every seat learns from what it
// applies, and only the leader judges, so the seats need not agree.
type boots struct {
	latest accounts[runs]
	fast   fastBoots
	// knownFromMs is the time before which boots may have been missed, or keys were said to last that have not.
	knownFromMs int64
	keeping     keeping
	// index is the last entry that was seen.
	index uint64
}

// runs is what is known of a user's boots in a channel.
type runs struct {
	// last goes by the senders' estimates of the time, and lastAtHome by the home's time alone.
	last, lastAtHome lastTwo
	// awaited has every boot whose repeat is due. If they had to take turns, the farthest would always miss its own.
	awaited []repeat
}

// repeat is due by untilMs from a boot that was turned away at fromMs.
type repeat struct {
	boot            uint64
	fromMs, untilMs int64
}

const (
	// repeatMs is what a sender may rest before it attempts again.
	repeatMs   = 1000
	maxAwaited = 32
	// maxRoundTripMs leaves those who wait for a repeat time for their own delivery.
	maxRoundTripMs = 3000
)

type boot struct {
	id      uint64
	beganMs int64
}

// lastTwo has the two boots that began last. One of them is another than an attempt's.
type lastTwo [2]boot

func (l *lastTwo) note(seen boot) {
	replaced := &l[1]
	if l[0].id == seen.id {
		replaced = &l[0]
	}
	if seen.beganMs > replaced.beganMs {
		*replaced = seen
	}
	if l[1].beganMs > l[0].beganMs {
		l[0], l[1] = l[1], l[0]
	}
}

// beganMsBeside returns when the last boot began that is not a given one, or 0.
func (l *lastTwo) beganMsBeside(id uint64) int64 {
	if l[0].id == id {
		return l[1].beganMs
	}
	return l[0].beganMs
}

func (b *boots) note(seen apply.Boot) {
	if _, oldest, _ := b.latest.GetOldest(); b.latest.Len() == maxAccounts {
		b.knownFromMs = max(b.knownFromMs, oldest.last[0].beganMs)
	}
	known := b.latest.open(userIn(seen.User, seen.Channel))
	known.last.note(boot{seen.ID, seen.BeganMs})
	known.lastAtHome.note(boot{seen.ID, seen.HomeBeganMs})
}

func (b *boots) learn(changes *apply.Changes) {
	if steps := changes.Steps; len(steps) > 0 {
		if changes.Progress.Index-uint64(len(steps)) != b.index {
			// The seat has restarted, or taken a snapshot.
			b.knownFromMs, b.keeping = steps[0].From.UnixMilli(), keeping{}
		}
		for _, step := range steps {
			if b.keeping.leaps(step) {
				b.knownFromMs = max(b.knownFromMs, step.To.UnixMilli())
			}
		}
		b.index = changes.Progress.Index
	}
	for _, seen := range changes.Boots {
		b.note(seen)
	}
}

// overtaken decides an attempt that a later boot may have overtaken. The time in the answer lets the next one pass.
func (b *boots) overtaken(attempt *wire.Send, now chain.Stamp) apply.Outcome {
	send := attempt.Content
	if send.Boot == 0 {
		return apply.Outcome{}
	}
	known, ok := b.latest.Peek(userIn(send.User, send.Channel))
	if !ok {
		known = new(runs)
	}
	nowMs := now.UnixMilli()
	mayBeOlder, passesMs := b.mayBeOlder(attempt, known, nowMs)
	known.forget(func(due repeat) bool { return nowMs >= due.untilMs })
	detail := "the attempt may be older than the user's latest sends"
	switch {
	case mayBeOlder:
		known.await(send, nowMs, passesMs)
	case known.wouldOvertake(send, now):
		detail = "another of the user's devices goes first"
	default:
		known.forget(func(due repeat) bool { return due.boot == send.Boot })
		return apply.Outcome{}
	}
	return apply.Outcome{Problem: wire.Problemf(wire.Code_CODE_EXPIRED, "%s", detail), TimeMs: passesMs}
}

// mayBeOlder reports whether an attempt may be from before another boot, and returns a time with which its repeat would not.
// Only if it proves nothing of its sender's life does the sender's own estimate of the time count.
func (b *boots) mayBeOlder(attempt *wire.Send, known *runs, nowMs int64) (_ bool, passesMs int64) {
	send := attempt.Content
	homeSinceMs := known.lastAtHome.beganMsBeside(send.Boot)
	if attempt.AliveMs != 0 {
		// A boot that was older than an attempt's lifetime at its first send to the channel is not known.
		sinceMs := max(b.knownFromMs, homeSinceMs, nowMs-apply.MaxLifetime.Milliseconds())
		return attempt.AliveMs < sinceMs, max(nowMs, sinceMs)
	}
	sinceMs := max(b.knownFromMs, known.last.beganMsBeside(send.Boot))
	return b.fast.madeBefore(send, homeSinceMs, nowMs) || send.MadeMs < sinceMs, max(nowMs, sinceMs)
}

// await gives a boot that may live the time for one repeat. Without it, a steady stream of short runs would
// overtake every attempt of a far or slow device.
func (r *runs) await(send *wire.Content, nowMs, toldMs int64) {
	if len(r.awaited) < maxAwaited && !slices.ContainsFunc(r.awaited, func(due repeat) bool { return due.boot == send.Boot }) {
		roundTripMs := min(2*max(nowMs-send.MadeMs, 0), maxRoundTripMs, send.ExpiresMs-send.MadeMs)
		r.awaited = append(r.awaited, repeat{send.Boot, toldMs, nowMs + roundTripMs + repeatMs})
	}
}

func (r *runs) forget(over func(repeat) bool) { r.awaited = slices.DeleteFunc(r.awaited, over) }

func (r *runs) wouldOvertake(send *wire.Content, now chain.Stamp) bool {
	seen, young := apply.BootOf(send, now)
	return young && slices.ContainsFunc(r.awaited, func(due repeat) bool { return due.boot != send.Boot && seen.BeganMs > due.fromMs })
}
