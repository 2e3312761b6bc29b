package watching

import (
	"cmp"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// trail is what a reader has of a channel. A head that may not continue from that is held back until the home has said
// whether a force or a rollback has lost any of it, since the reader would count its unread posts from there.
type trail struct {
	// base is the last head that the reader was told, or may be told. marker is how far it says that it has read.
	base, marker follow.Summary
	// marked outlasts the marker's check, so that the same one is not checked again.
	marked follow.Summary
	// unbrokenFrom is the stamp of the first head, or of the last that followed a gap of the home's. lostBefore is that
	// of the last head whose forerunner lay in a gap.
	unbrokenFrom, lostBefore chain.Stamp
	// markerIsOld is set if the marker is from before unbrokenFrom, so that anything may have happened since.
	markerIsOld bool
	checking    bool
	// checkStall is why the home's answer is late, or nil.
	checkStall *wire.Problem
	// reset is the last place that has survived, until the reader is told.
	reset *follow.Summary
}

// mayLead reports whether nothing in two IDs shows that the second does not descend from the first.
func mayLead(from, to chain.ID) bool {
	return from == to || from.Seq() == 0 || from.Epoch() == to.Epoch() && from.Seq() < to.Seq() && from.Stamp() <= to.Stamp()
}

// isBehind reports whether a head can neither be a place nor follow it.
func isBehind(head, place chain.ID) bool {
	return head.Seq() < place.Seq() || head.Epoch() < place.Epoch() ||
		head.Epoch() == place.Epoch() && head.Seq() > place.Seq() && head.Stamp() < place.Stamp()
}

func (t *trail) markerFits(head chain.ID) bool {
	marker := t.marker.ID
	return marker == head || marker.Seq() == 0 || !t.markerIsOld && (mayLead(marker, head) || mayLead(head, marker))
}

// doubt returns a place that may not be on a head's chain.
func (t *trail) doubt(head chain.ID) (place follow.Summary, doubted bool) {
	base := t.base.ID
	if !mayLead(base, head) || base.Seq() > 0 && base.Stamp() < t.lostBefore && t.lostBefore <= head.Stamp() {
		return t.base, true
	}
	return t.marker, !t.markerFits(head) || t.reset != nil && t.marker.ID.Seq() > t.reset.ID.Seq()
}

// advance follows the telling of a head.
func (t *trail) advance(head follow.Summary) {
	t.base, t.markerIsOld, t.unbrokenFrom = head, false, cmp.Or(t.unbrokenFrom, head.ID.Stamp(), 1)
}

// passGap comes before a head that follows a change of the home's term, which may have been a rollback.
func (c *channel) passGap(head chain.ID, lastIsLost bool) {
	for _, in := range c.interests {
		t := &in.trail
		// The bridge speaks only of the last head that it sent, and a slow reader may still have a lost one from before that.
		lost, marker := lastIsLost || !mayLead(t.base.ID, c.head.ID), t.marker.ID
		t.markerIsOld = t.markerIsOld || lost || c.head.ID.Seq() < marker.Seq() && marker.Stamp() < head.Stamp()
		if t.unbrokenFrom = head.Stamp(); lost {
			t.lostBefore = head.Stamp()
		}
	}
}

// endReset follows its telling. Another device may yet hand the reader the lost marker again.
func (t *trail) endReset() { t.reset, t.marked = nil, follow.Summary{} }

// Mark notes how far the reader has read a channel. It skips one that the watch does not have.
func (w *Watch) Mark(name string, marker follow.Summary) {
	if in := w.interests.Get(name); in != nil && in.trail.marked.ID != marker.ID {
		t := &in.trail
		t.marker, t.marked, t.markerIsOld = marker, marker, !in.hasHead || marker.ID.Stamp() < t.unbrokenFrom
		in.notify()
	}
}

// Check is a question to a channel's home: whether Place is still on its chain. Settle ends it.
type Check struct {
	Channel string
	Place   follow.Summary

	interest *interest
	// head is the one that raised the doubt.
	head follow.Summary
}

// TakeChecks returns those that Next and Pending have found to be due.
func (w *Watch) TakeChecks() []Check {
	checks := w.checks
	w.checks = nil
	return checks
}

// checkIfDue asks about one place at a time.
func (in *interest) checkIfDue() {
	t, c := &in.trail, in.channel
	if !in.watch.Resets || in.stage != answered || in.ended != nil || t.checking {
		return
	}
	place, doubted := t.doubt(c.head.ID)
	if !doubted {
		t.checkStall = nil
		return
	}
	t.checking = true
	in.watch.checks = append(in.watch.checks, Check{Channel: c.name, Place: place, interest: in, head: c.head})
}

// Stall has the reader told that the answer is late.
func (c Check) Stall() {
	c.interest.trail.checkStall = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the channel's shard has yet to say whether it has lost messages")
	c.notify()
}

// EndsWith reports whether a span settles the check. If the home has the reader's last head, a head behind that is only
// its bridge's mistake. It stays held back until the bridge has caught up.
func (c Check) EndsWith(span *wire.Span) bool {
	return span != nil && (span.ResetTo != nil || c.interest.trail.base.ID != c.Place.ID || !isBehind(c.head.ID, c.Place.ID))
}

// Settle takes the span after Place, or nil. Unless the check ends with that, it is due again.
func (c Check) Settle(span *wire.Span) {
	defer c.notify()
	t := &c.interest.trail
	t.checking = false
	if !c.EndsWith(span) {
		return
	}
	t.checkStall = nil
	if t.base.ID == c.Place.ID {
		t.base = c.head
	}
	isMarker := t.marker.ID == c.Place.ID
	if isMarker {
		t.marker = follow.Summary{}
	}
	switch {
	case span.ResetTo == nil:
		// A marker that has survived needs no reset, whatever has become of the heads after it.
		if isMarker && t.reset != nil && c.Place.ID.Seq() > t.reset.ID.Seq() {
			t.reset = nil
		}
	case t.reset == nil || span.ResetTo.Seq <= t.reset.ID.Seq():
		t.reset = new(survivorOf(c.Place, span))
		// A later marker is checked before the reset is told, since the reader may have read on past the loss.
		if marked := t.marked.ID; marked.Epoch() > c.Place.ID.Epoch() || marked.Stamp() > c.Place.ID.Stamp() {
			t.marker = t.marked
		}
	}
}

func (c Check) notify() {
	if in := c.interest; in.watch.interests.Get(c.Channel) == in {
		in.notify()
	}
}

// survivorOf returns the last place that a lost one shares with the home. If the home has not counted its posts, they
// are counted back from the lost place and from the home's head. Either count is too low by the deletions on its way,
// so the higher is the better.
func survivorOf(lost follow.Summary, span *wire.Span) follow.Summary {
	at := span.ResetTo
	if at.Seq == 0 {
		return follow.Summary{}
	}
	countBack := func(seq, posts uint64) uint64 { return posts - min(seq-at.Seq, posts) }
	stamp, _ := chain.StampsIn(at.TimeMs)
	return follow.Summary{
		ID:    chain.NewID(stamp, lost.ID.Shard(), at.Epoch, at.Seq),
		Posts: max(span.GetResetPosts(), countBack(lost.ID.Seq(), lost.Posts), countBack(chain.IDFromBytes(span.HeadId).Seq(), span.Posts)),
	}
}
