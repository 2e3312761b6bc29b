package uplink

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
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
		// A read is late a round trip sooner than it is slow, as the standby is asked after the primary.
		if w.since = now + 2*u.rtt; u.Web {
			// A bridge that says it is late would otherwise get a ping for each of its phones' reads.
			w.since += u.primary.slack
		}
		w.checkAt = w.since + u.rtt + slowRead
	}
	if now < w.checkAt {
		return w.checkAt
	}
	waited := now - w.since
	if waited >= lateRead {
		for _, query := range queries {
			u.AwaitHome(now, u.netmap.Home(query.Channel), w.since)
		}
	}
	if w.checks++; (w.checks <= 2 || u.primary.staleForReads && waited < stalledRead) && !u.comparing() && !u.inCrowd() {
		if u.primary.staleForReads || u.primary.awaited && waited >= lateRead {
			u.inquire(now, &u.primary, &u.standby)
		} else {
			u.inquire(now, &u.primary)
		}
	}
	w.checkAt = max(now+probeEvery, w.since+lateRead)
	return w.checkAt
}

// AwaitHome notes since when a read or a send has been waiting for a home.
func (u *Uplink) AwaitHome(now time.Duration, home uint32, since time.Duration) {
	if now-since >= lateRead {
		u.readUntil[home] = now + wire.BeatEvery
	}
}

// comparing reports whether the standby's answer is due. It counts only against an earlier ping of the
// primary, so a new one would void it.
func (u *Uplink) comparing() bool { return u.primary.stale > 0 && u.standby.awaited }

// inCrowd reports whether the standby has been put off to spare a bridge that says it is late. One that is cut off from
// its fellows puts standbys off too, and a read must not wait for its next beat to find that out.
func (u *Uplink) inCrowd() bool {
	return !u.standby.welcomed && u.standby.failures == 0 && u.search.spareAt == wire.Never && u.primary.slack > 0
}

// fetchStandby asks the standby, or hurries one that is still to come, if the primary has lost a late read's home.
func (u *Uplink) fetchStandby(now time.Duration) {
	switch {
	case !u.primary.staleForReads || u.standby.answeredAt != 0 && u.standby.pinged >= u.primary.pinged:
	case u.standby.welcomed:
		u.ping(now, &u.standby)
	case u.standby.failures == 0 && !u.inCrowd():
		u.hastenStandby(now)
	}
}

// ReadLink returns the link for a read. It passes over a standby that is known to be no better.
func (u *Uplink) ReadLink(preferStandby bool) wire.LinkID {
	if preferStandby && u.standby.welcomed && !u.standby.awaited && (!u.standby.staleForReads || u.straddles()) {
		return u.standby.link
	}
	return u.primary.link
}

// LinkToHomes is ReadLink, except that in a split it goes straight to the bridge that has the queries' homes.
func (u *Uplink) LinkToHomes(queries []*wire.Query, preferStandby bool) wire.LinkID {
	if u.straddles() && u.standby.welcomed {
		lacksOne := func(c *conn) bool {
			return slices.ContainsFunc(queries, func(q *wire.Query) bool { return slices.Contains(c.allStale, u.netmap.Home(q.Channel)) })
		}
		switch primary, standby := lacksOne(&u.primary), lacksOne(&u.standby); {
		case primary && !standby:
			return u.standby.link
		case standby && !primary:
			return u.primary.link
		}
	}
	return u.ReadLink(preferStandby)
}

// BusyUntil returns until when an answer that has not come over a link may only be queued behind others. A bridge
// that sends pages is alive, and ends by itself each request that it cannot answer.
func (u *Uplink) BusyUntil(link wire.LinkID) time.Duration {
	if c := u.find(link); c != nil && c.flowed > 0 {
		return c.flowed + SpansTime
	}
	return 0
}
