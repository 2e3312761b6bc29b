package store

import (
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// maxEnds is small, since Progress is written with every apply.
const maxEnds = 4

// withEnd returns the ends of earlier epochs, and that of the epoch which stops at progress.
func withEnd(progress *savepb.Progress, epoch uint32) []*savepb.End {
	latest := progress.Ends[max(len(progress.Ends)+1-maxEnds, 0):]
	return append(slices.Clone(latest), &savepb.End{Epoch: epoch, Stamp: progress.Stamp})
}

// outlastedForce reports whether an ID, of any channel, is known to be from before its epoch was cut off.
func (v *View) outlastedForce(id chain.ID) bool {
	return slices.ContainsFunc(v.Progress.Ends, func(end *savepb.End) bool {
		return end.Epoch == id.Epoch() && id.Stamp() <= chain.Stamp(end.Stamp)
	})
}
