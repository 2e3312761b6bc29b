package uplink

import (
	"time"

	"github.com/shardline/shardline/internal/wire"
)

// A read that waits has its bridge tested, and follows the peer to the standby if that is better.
// It is never sent to both, which would double a storm just when the bridges are slowest.
const (
	// slowRead is when a read has the primary pinged, in case that is heard but deaf.
	slowRead = 500 * time.Millisecond
	// lateRead is longer than an election. From then on a read's homes count as a joined channel's do.
	lateRead = 1500 * time.Millisecond
	// stalledRead is when both bridges are likely to be as stale, and beats alone go on watching.
	stalledRead = 3 * time.Second
)

// ReadWait is a read's wait for progress, over all its attempts. The zero value has not begun.
type ReadWait struct {
	since, checkAt time.Duration
	checks         int
}

// Await notes that a read is waiting, and returns when to say so again.
func (u *Uplink) Await(now time.Duration, w *ReadWait, queries []*wire.Query) time.Duration {
	if w.checkAt == 0 {
		w.since = now + 3*u.rtt
		w.checkAt = w.since + slowRead
	}
	if now < w.checkAt {
		return w.checkAt
	}
	waited := now - w.since
	if waited >= lateRead {
		for _, query := range queries {
			u.readUntil[u.netmap.Home(query.Channel)] = now + wire.BeatEvery
		}
	}
	if w.checks++; (w.checks <= 2 || u.primary.staleForReads && waited < stalledRead) && !u.inCrowd(now) {
		u.ping(now, &u.primary)
	}
	w.checkAt = max(now+probeEvery, w.since+lateRead)
	return w.checkAt
}

// inCrowd reports whether the standby has been put off to spare the bridges.
func (u *Uplink) inCrowd(now time.Duration) bool {
	return !u.standby.welcomed && u.standby.failures == 0 && u.standby.dialAt > now+standbySpread
}

// compareForReads asks the standby whether it reaches the homes that the primary does not.
func (u *Uplink) compareForReads(now time.Duration) {
	switch {
	case !u.primary.staleForReads:
	case !u.standby.welcomed && u.standby.failures == 0 && !u.inCrowd(now):
		u.hastenStandby(now)
	case !u.standby.answered || u.standby.pinged < u.primary.pinged:
		u.ping(now, &u.standby)
	}
}

// ReadLink returns the link for a read. It passes over a standby that is known to be no better.
func (u *Uplink) ReadLink(preferStandby bool) wire.LinkID {
	if preferStandby && u.standby.welcomed && !u.standby.awaited && !u.standby.staleForReads {
		return u.standby.link
	}
	return u.primary.link
}
