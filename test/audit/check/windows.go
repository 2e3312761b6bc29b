package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/test/audit/record"
)

// windows returns those of a kind that bear on any of the channels or peers.
func (c *checker) windows(kind record.WindowKind, names ...string) (found []*record.Window) {
	for _, w := range c.Windows {
		if w.Kind == kind && (len(w.Channels)+len(w.Peers) == 0 || slices.ContainsFunc(names, w.Covers)) {
			found = append(found, w)
		}
	}
	return found
}

// excuses returns the windows in which service by a peer in the channels is not promised.
func (c *checker) excuses(peer string, channels ...string) []*record.Window {
	return slices.Concat(c.windows(record.Stall, channels...), c.absences(peer))
}

// absences returns the windows in which a peer was away, or may have been taken to have no grant.
func (c *checker) absences(peer string) []*record.Window {
	return slices.Concat(c.windows(record.Away, peer), c.lapses(peer))
}

// touches reports whether a call overlaps any of the windows, or the time allowed to recover from one.
func (c *checker) touches(call record.Call, windows []*record.Window) bool {
	return slices.ContainsFunc(windows, func(w *record.Window) bool {
		return call.Ended.Add(c.slack) >= w.From && call.Began <= w.To.Add(deliveryTime+c.slack)
	})
}

// lapses returns the times in which a peer may have been taken to have no grant, by a clock that runs ahead.
func (c *checker) lapses(peer string) (found []*record.Window) {
	for _, w := range c.windows(record.Lapse, peer) {
		early := *w
		early.From = w.From.Add(-clockError)
		found = append(found, &early)
	}
	return found
}

// halts returns the windows in which a peer may not have run. One that is only cut off still does.
func (c *checker) halts(peer string) []*record.Window {
	return slices.DeleteFunc(c.windows(record.Away, peer), silent)
}

func silent(w *record.Window) bool { return w.Silent }

// dueAfter returns when a time limit runs out. It starts again at the end of each window that begins before then.
func dueAfter(began record.Time, limit time.Duration, windows []*record.Window) record.Time {
	due := began.Add(limit)
	for _, w := range slices.SortedFunc(slices.Values(windows), func(a, b *record.Window) int { return cmp.Compare(a.From, b.From) }) {
		if w.From <= due {
			due = max(due, w.To.Add(limit))
		}
	}
	return due
}

// outageOf returns the earliest that a forced epoch can have begun: in the last stall of its window, if it has one.
func (c *checker) outageOf(forced *record.Window, channel string) record.Time {
	from := forced.From
	for _, stall := range c.windows(record.Stall, channel) {
		if stall.From <= forced.To {
			from = max(from, stall.From)
		}
	}
	return from
}

// mayReset reports whether a channel can have been forced or rolled back by some time.
func (c *checker) mayReset(channel string, at record.Time) bool {
	return slices.ContainsFunc(c.windows(record.Forced, channel), func(w *record.Window) bool { return c.outageOf(w, channel) <= at })
}

// rollbacksBefore counts the times that a message's shard had gone back within an epoch. Only its time can tell.
func (c *checker) rollbacksBefore(m record.Message) (count uint32) {
	for _, w := range c.windows(record.Forced, m.Channel) {
		if w.SameEpoch && c.outageOf(w, m.Channel).Add(clockError) < m.Time {
			count++
		}
	}
	return count
}

// lastOutage returns when the bridges were last stalled, forced, or unable to write.
func (c *checker) lastOutage(channel string) (ended record.Time) {
	for _, w := range slices.Concat(c.windows(record.Stall, channel), c.windows(record.Forced, channel), c.windows(record.Unwritable)) {
		ended = max(ended, w.To)
	}
	return ended
}

// unproven reports whether a channel was restored or rolled back between two times, by a copy that cannot show what its readers share.
// For a reader that comes with a bare place, any force is such a one.
func (c *checker) unproven(channel string, since, at record.Time, bare bool) bool {
	return slices.ContainsFunc(c.windows(record.Forced, channel), func(w *record.Window) bool {
		return (w.Restarted || bare) && since <= w.To.Add(clockError) && c.outageOf(w, channel) <= at
	})
}

// mayStartAgain reports whether a reader of a message that such a copy has undone may be reset to the channel's start, or to the end of an earlier epoch.
func (c *checker) mayStartAgain(ch *channel, first, last *saved, reset *record.Event, bare bool) bool {
	return c.unproven(ch.name, last.Time, reset.At, bare) && ch.mayUndo(last, last, &record.Event{At: reset.At, Seq: last.Seq}) &&
		(reset.Seq == 0 || beginsEpoch(ch.logOf(last), first))
}

func beginsEpoch(l *log, m *saved) bool {
	before := l.at(m.Seq - 1)
	return before != nil && before.epoch < m.epoch
}
