package watching

import (
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Check is a question to a channel's home: whether Place is still on its chain. Settle ends it.
type Check struct {
	Channel string
	Place   Head

	interest *interest
	// head is the one that raised the doubt.
	head     Head
	ofMarker bool
	earlier  []byte
}

// Query is the question.
func (c Check) Query() *wire.Query {
	return &wire.Query{Channel: c.Channel, After: chain.WithEnds(chain.CursorAt(c.Place.ID), c.Place.Ends), Earlier: c.earlier, CountsPosts: true}
}

// TakeChecks returns those that Next and Pending have found to be due. They stop at the first event, so it adds
// the checks behind that, or each would take a read of its own.
func (w *Watch) TakeChecks() []Check {
	if len(w.checks) == 0 {
		return nil
	}
	for _, in := range w.news {
		in.checkIfDue()
	}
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
	check := Check{Channel: c.name, Place: place, interest: in, head: c.head, ofMarker: !t.doubtsBase(c.head.ID)}
	if t.told.Has(place.ID) || t.markedWasTold && place.ID == t.marked.ID {
		check.earlier = t.told.Encode(c.name)
	}
	in.watch.checks = append(in.watch.checks, check)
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
	if span.ResetTo != nil {
		t.headIsLost = t.headIsLost || t.base.ID == c.Place.ID && c.interest.hasHead
	}
	// A marker is forgotten after its check, unless it is ahead of the head. So the head stands in for it, even if the
	// reader is too slow to be told that one.
	if t.base.ID == c.Place.ID || !t.doubtsBase(c.head.ID) {
		t.base = c.head
	}
	if t.outrun = c.ofMarker && span.ResetTo == nil; t.marker.ID == c.Place.ID {
		t.markerIsOld, t.outrun, c.ofMarker = false, false, true
		if span.ResetTo != nil || c.head.ID == c.Place.ID || !mayLead(c.head.ID, c.Place.ID) {
			t.marker = Head{}
		}
	}
	switch {
	case span.ResetTo == nil:
		if c.ofMarker && t.reset != nil && c.Place.ID.Seq() > t.reset.ID.Seq() {
			t.spareMarker(c.Place)
		}
	case t.reset == nil || span.ResetTo.Seq <= t.reset.ID.Seq():
		t.reset, t.resetIsMarker = new(survivorOf(c.Place, span)), false
		if c.markerMayOutlast(span.ResetTo) {
			t.marker = t.marked
		}
	}
}

// markerMayOutlast reports whether the marker must be checked before a reset is told. The reader may have read on past
// the loss, or the reset may go further back than the loss.
func (c Check) markerMayOutlast(reset *wire.Cursor) bool {
	marked, lost := c.interest.trail.marked.ID, c.Place.ID
	overshoots := marked != lost && marked.Seq() > reset.Seq && (c.earlier != nil || reset.Seq == 0 || reset.Epoch < marked.Epoch())
	return overshoots || marked.Epoch() > lost.Epoch() || marked.Stamp() > lost.Stamp()
}

func (c Check) notify() {
	if in := c.interest; in.watch.interests.Get(c.Channel) == in {
		in.notify()
	}
}

// survivorOf returns the last place that a lost one shares with the home. If the home has not counted its posts, they
// are counted back from the lost place and from the home's head. Either count is too low by the deletions on its way,
// so the higher is the better.
func survivorOf(lost Head, span *wire.Span) Head {
	at := span.ResetTo
	if at.Seq == 0 {
		return Head{}
	}
	countBack := func(seq, posts uint64) uint64 { return posts - min(seq-at.Seq, posts) }
	stamp, _ := chain.StampsIn(at.TimeMs)
	return Head{Ends: strings.Clone(at.Ends), Summary: follow.Summary{
		ID:    chain.NewID(stamp, lost.ID.Shard(), at.Epoch, at.Seq),
		Posts: max(span.GetResetPosts(), countBack(lost.ID.Seq(), lost.Posts), countBack(chain.IDFromBytes(span.HeadId).Seq(), span.Posts)),
	}}
}
