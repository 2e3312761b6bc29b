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
	// last has the two that began last. One of them is another than the attempt's.
	last [2]boot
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
	id                   uint64
	beganMs, homeBeganMs int64
}

func (b *boots) note(seen apply.Boot) {
	if _, oldest, _ := b.latest.GetOldest(); b.latest.Len() == maxAccounts {
		b.knownFromMs = max(b.knownFromMs, oldest.last[0].beganMs)
	}
	latest := &b.latest.open(userIn(seen.User, seen.Channel)).last
	replaced := &latest[1]
	if latest[0].id == seen.ID {
		replaced = &latest[0]
	}
	if seen.BeganMs > replaced.beganMs {
		*replaced = boot{seen.ID, seen.BeganMs, seen.HomeBeganMs}
	}
	if latest[1].beganMs > latest[0].beganMs {
		latest[0], latest[1] = latest[1], latest[0]
	}
}

func (b *boots) learn(changes *apply.Changes) {
	if steps := changes.Steps; len(steps) > 0 {
		if changes.Progress.Index-uint64(len(steps)) != b.index {
			// The seat has restarted, or taken a snapshot.
			b.knownFromMs, b.keeping = steps[0].From.UnixMilli(), 0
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
func (b *boots) overtaken(send *wire.Content, now chain.Stamp) apply.Outcome {
	if send.Boot == 0 {
		return apply.Outcome{}
	}
	known, ok := b.latest.Peek(userIn(send.User, send.Channel))
	if !ok {
		known = new(runs)
	}
	nowMs, sinceMs := now.UnixMilli(), b.knownFromMs
	var homeSinceMs int64
	for _, other := range known.last {
		if other.id != send.Boot {
			sinceMs, homeSinceMs = max(sinceMs, other.beganMs), max(homeSinceMs, other.homeBeganMs)
		}
	}
	known.forget(func(due repeat) bool { return nowMs >= due.untilMs })
	detail := "the attempt may be older than the user's latest sends"
	switch {
	case b.fast.madeBefore(send, homeSinceMs, nowMs) || send.MadeMs < sinceMs:
		known.await(send, nowMs, max(nowMs, sinceMs))
	case known.wouldOvertake(send, now):
		detail = "another of the user's devices goes first"
	default:
		known.forget(func(due repeat) bool { return due.boot == send.Boot })
		return apply.Outcome{}
	}
	return apply.Outcome{Problem: wire.Problemf(wire.Code_CODE_EXPIRED, "%s", detail), TimeMs: max(nowMs, sinceMs)}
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
