package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// rollCallTime of a force is counted against the promise even where its outage is excused.
	rollCallTime = 300 * time.Millisecond
	// A force takes two roll calls, an election and a refill.
	forceTime, forceRoundTrips = 400 * time.Millisecond, 12

	maxCalmCopies     = 1.1
	maxCalmFeedCopies = 1.01
	// shareKept is how much of its peer share a mesh must have won back by the end.
	shareKept = 0.9
)

// checkSends compares what senders were told with what was saved.
func (w *world) checkSends(r *Report) {
	type author struct {
		sender *peer
		life   int
	}
	savedAs := map[*post]chain.ID{}
	for _, name := range slices.Sorted(maps.Keys(w.channels)) {
		c := w.channels[name]
		latest := map[author]int{}
		for _, m := range c.epochs[c.home.Epoch] {
			by := author{m.sender, m.life}
			if m.number < latest[by] {
				r.violate("post %d of %s was saved in %s after its post %d", m.number, m.sender.name, name, latest[by]-1)
			}
			latest[by], savedAs[m.post] = m.number+1, m.ID()
		}
	}
	for _, p := range w.posts {
		id, isSaved := savedAs[p]
		switch told := chain.IDFromBytes(p.ack.GetId()); {
		case p.ack == nil && p.sender.life == p.life && p.sender.process != nil:
			r.violate("post %d never got an outcome", p.number)
		case p.ack == nil || p.ack.Problem.GetCode() == wire.Code_CODE_UNKNOWN:
			r.Unknown++
		case p.ack.Problem != nil:
			if r.Refused++; isSaved {
				r.violate("post %d was refused (%v) and saved", p.number, p.ack.Problem)
			}
		default:
			// Forcing a group is the one thing that may lose a saved message.
			if r.Saved++; told != id && told.Epoch() == p.channel.home.Epoch {
				r.violate("post %d was acknowledged as %v and saved as %v", p.number, told, id)
			}
		}
	}
}

// checkAcks finds the posts that ended refused or unknown although their senders were in touch.
func (w *world) checkAcks(r *Report) {
	for _, p := range w.posts {
		// A post ends with the one before it, which may be from an absence.
		if p.ack.GetProblem() != nil && (p.sender.backAt < w.Warmup || p.sender.backAt < p.from-promise) {
			if r.Unserved++; !w.scenario.mayRefuse {
				r.violate("post %d of %s, sent at %v, was not acknowledged: %v", p.number, p.sender.name, p.from, p.ack.Problem)
			}
		}
	}
}

// checkReaders makes sure that everything arrived. Each delivery was checked as it happened.
func (w *world) checkReaders(r *Report) {
	for _, p := range w.peers {
		if p.process != nil && len(p.downloads) > 0 {
			r.violate("%s ends with a read under way", p.name)
		}
		for _, c := range p.copies {
			if head := c.mark(c.home.Epoch, c.head(c.home.Epoch)); p.process != nil && (c.hash != head.Hash || !c.caughtUp) {
				r.violate("%s ends at %+v of %s (caught up: %v), and the head is %d of epoch %d", p.name, c.cursor, c.name, c.caughtUp, head.ID.Seq(), head.ID.Epoch())
			}
		}
	}
}

func (w *world) checkWaits(r *Report) {
	all, limit := r.Between(0, w.now), w.scenario.target
	if limit == 0 {
		return
	}
	if longest := forceTime + forceRoundTrips*w.RoundTrip; w.forcedOutage > longest {
		r.violate("a forced shard had no leader for %v, which is over %v", w.forcedOutage, longest)
	}
	if w.RoundTrip > fastRoundTrip {
		if limit = promise; w.ExcuseForce {
			limit += max(w.forcedOutage-rollCallTime, 0)
		}
	}
	if slowest := micros(all.Live.Max); slowest > limit {
		r.violate("the slowest delivery took over %v: %v", limit, r.seconds.slowest)
	}
	if r.SlowestCount > max(limit, promise) {
		r.violate("a watcher counted a post %v after it was saved: %s", r.SlowestCount, w.slowestWatcher())
	}
	// A peer that starts again has no promise of its own, so only a fault's end is timed.
	if slowest := micros(all.Held.Max); slowest > promise && (w.scenario.strict || w.RoundTrip <= fastRoundTrip && w.scenario.fault != nil) {
		r.violate("the post of a sender that was away took over %v from its return: %v", promise, r.seconds.slowestHeld)
	}
	if slowest := micros(all.Missed.Max); slowest > promise && w.scenario.strict {
		r.violate("a post from a peer's absence or catch-up reached it %v after it had caught up", slowest)
	}
}

func (w *world) checkCosts(r *Report) {
	end := w.Warmup + w.Duration
	before, after := r.Between(w.Warmup, w.Warmup+w.Duration/10), r.Between(end-w.Duration/10, end)
	if was, is := before.PerDelivery(before.FromPeers), after.PerDelivery(after.FromPeers); w.scenario.fault != nil && is < shareKept*was {
		r.violate("peers carried %.0f%% before the fault, and only %.0f%% at the end", 100*was, 100*is)
	}
	if !w.scenario.calm {
		return
	}
	calm := r.Between(w.Warmup, w.now)
	if copies := calm.PerDelivery(calm.Copies); copies > maxCalmCopies {
		r.violate("a delivery took %.3f copies", copies)
	}
	if float64(calm.FeedIntake) > maxCalmFeedCopies*float64(calm.FeedIntake-calm.FeedDuplicates) {
		r.violate("%d of the bridges' %d copies were duplicates", calm.FeedDuplicates, calm.FeedIntake)
	}
	if calm.Failovers+calm.FeedMoves+calm.Handovers > 0 {
		r.violate("%d peers and %d feeds failed over, and %d peers were asked to move, although nothing failed", calm.Failovers, calm.FeedMoves, calm.Handovers)
	}
}
