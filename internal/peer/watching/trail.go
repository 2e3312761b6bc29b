package watching

import (
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// trail is what a reader has of a channel. A head that may not continue from that is held back until the home has said
// whether a force or a rollback has lost any of it, since the reader would count its unread posts from there.
type trail struct {
	// base is the last head that the reader was told, or may be told. marker is how far it says that it has read.
	base, marker Head
	// marked outlasts the marker's check, so that the same one is not checked again.
	marked Head
	// told has some of the heads since the last reset. They vouch for a marker only if that was one of them.
	told          chain.Footprints
	markedWasTold bool
	// lostBefore is the stamp of the last head whose forerunner lay in a gap of the home's.
	lostBefore chain.Stamp
	// markerIsOld is set unless the marker is known to be on the home's chain. Its time proves nothing, since clocks
	// can go back with the disks.
	markerIsOld bool
	// outrun is set if the reader gave a new marker while the home was confirming the last. One head may then pass, or
	// a reader who marks each post of a busy channel would get none.
	outrun   bool
	checking bool
	// checkStall is why the home's answer is late, or nil.
	checkStall *wire.Problem
	// reset is the last place that has survived, until the reader is told.
	reset *Head
	// headIsLost is set if the reset is for a head that the reader was told, and resetIsMarker once it has moved up to a marker.
	headIsLost, resetIsMarker bool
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

func (t *trail) doubtsBase(head chain.ID) bool {
	base := t.base.ID
	return !mayLead(base, head) || base.Seq() > 0 && base.Stamp() < t.lostBefore && t.lostBefore <= head.Stamp()
}

// doubt returns a place that may not be on a head's chain.
func (t *trail) doubt(head chain.ID) (place Head, doubted bool) {
	if t.doubtsBase(head) {
		return t.base, true
	}
	return t.marker, !t.markerFits(head) || t.reset != nil && t.marker.ID.Seq() > t.reset.ID.Seq()
}

func (t *trail) holdsBack(head chain.ID) bool {
	return t.checking && (!t.outrun || t.reset != nil || t.doubtsBase(head))
}

// advance follows the telling of a head.
func (t *trail) advance(head Head) {
	t.markerIsOld = !t.markerFits(head.ID)
	t.base, t.outrun = head, false
	t.told.NoteID(head.ID)
}

// passGap comes before a head that follows a change of the home's term, which may have been a rollback.
func (c *channel) passGap(head chain.ID, lastIsLost bool) {
	for _, in := range c.interests {
		t := &in.trail
		// The bridge speaks only of the last head that it sent, and a slow reader may still have a lost one from before that.
		lost, marker := lastIsLost || !mayLead(t.base.ID, c.head.ID), t.marker.ID
		t.markerIsOld = t.markerIsOld || lost || c.head.ID.Seq() < marker.Seq()
		if lost {
			t.lostBefore = head.Stamp()
		}
	}
}

// spareMarker keeps the reset from setting back a marker that has survived. Only a reader with a lost head still needs one.
func (t *trail) spareMarker(marker Head) {
	if t.reset = nil; t.headIsLost {
		t.reset, t.resetIsMarker = &marker, true
		t.followMarker()
	}
}

// followMarker needs no check, or a reader who marks each post of a busy channel would never be told.
func (t *trail) followMarker() {
	if t.resetIsMarker && mayLead(t.reset.ID, t.marked.ID) {
		*t.reset = t.marked
	}
}

// endReset follows its telling. Another device may yet hand the reader the lost marker again.
func (t *trail) endReset() {
	t.reset, t.marked, t.headIsLost, t.resetIsMarker = nil, Head{}, false, false
	t.told, t.markedWasTold = chain.Footprints{}, false
}

// Mark notes how far the reader has read a channel. It skips one that the watch does not have.
func (w *Watch) Mark(name string, marker Head) {
	if in := w.interests.Get(name); in != nil && in.trail.marked.ID != marker.ID {
		t := &in.trail
		t.marker, t.marked, t.markerIsOld = marker, marker, !in.hasHead || marker.ID != t.base.ID
		t.markedWasTold = t.told.Has(marker.ID)
		t.followMarker()
		in.notify()
	}
}
