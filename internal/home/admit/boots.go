package admit

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/wire"
)

// boots keeps a dead program's attempts from landing behind its successor's sends. Once a channel has a send from one
// of a user's boots, what the others attempted before that one began is turned away. Those that live attempt again.
//
// It goes by the user, since a device without a storage has a new key in every run. Every seat learns from what it
// applies, and only the leader judges, so the seats need not agree.
type boots struct {
	// latest has, for a user in a channel, the two that began last. One of them is another than the attempt's.
	latest accounts[[2]boot]
	// knownFromMs is the time before which boots may have been missed, and index the last entry that was seen.
	knownFromMs int64
	index       uint64
}

type boot struct {
	id      uint64
	beganMs int64
}

func (b *boots) note(seen apply.Boot) {
	if _, oldest, _ := b.latest.GetOldest(); b.latest.Len() == maxAccounts {
		b.knownFromMs = max(b.knownFromMs, oldest[0].beganMs)
	}
	latest := b.latest.open(userIn(seen.User, seen.Channel))
	replaced := &latest[1]
	if latest[0].id == seen.ID {
		replaced = &latest[0]
	}
	if seen.BeganMs > replaced.beganMs {
		*replaced = boot{seen.ID, seen.BeganMs}
	}
	if latest[1].beganMs > latest[0].beganMs {
		latest[0], latest[1] = latest[1], latest[0]
	}
}

func (b *boots) learn(changes *apply.Changes) {
	if steps := changes.Steps; len(steps) > 0 {
		if changes.Progress.Index-uint64(len(steps)) != b.index {
			// The seat has restarted, or taken a snapshot.
			b.knownFromMs = steps[0].From.UnixMilli()
		}
		b.index = changes.Progress.Index
	}
	for _, seen := range changes.Boots {
		b.note(seen)
	}
}

// overtaken decides an attempt that a later boot may have overtaken. The time in the answer lets the next one pass.
func (b *boots) overtaken(send *wire.Send, nowMs int64) apply.Outcome {
	sinceMs := b.knownFromMs
	if latest, ok := b.latest.Peek(userIn(send.User, send.Channel)); ok {
		for _, other := range latest {
			if other.id != send.Boot {
				sinceMs = max(sinceMs, other.beganMs)
			}
		}
	}
	if send.Boot == 0 || send.MadeMs >= sinceMs {
		return apply.Outcome{}
	}
	return apply.Outcome{Problem: wire.Problemf(wire.Code_CODE_EXPIRED, "the attempt may be older than the user's latest sends"), TimeMs: max(nowMs, sinceMs)}
}
