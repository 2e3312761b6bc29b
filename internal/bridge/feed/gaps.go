package feed

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// commitTime is allowed for a message that has its stamp, and that a quorum's word does not have yet.
const commitTime = time.Second

// heardGaps are the latest gaps that any of a home's seats has told.
type heardGaps struct {
	epoch uint32
	ended follow.Gaps
	// term is the latest word's. Its first word showed that nothing was stamped after idleFrom and before idleUntilMs.
	term        uint64
	idleFrom    chain.Stamp
	idleUntilMs int64
	// rolledBack is set once the bridge has proof of a rollback in the epoch rolledBackIn.
	rolledBack   bool
	rolledBackIn uint32
}

func (g *heardGaps) hear(frame *wire.Summaries) {
	if told := follow.Gaps(frame.Gaps); len(told) > 0 && (frame.Epoch != g.epoch || told.End() > g.ended.End()) {
		g.epoch, g.ended = frame.Epoch, told
	}
}

// hearWord notes a gap that may still be open, since a seat tells only those that have ended.
func (g *heardGaps) hearWord(fresh *wire.Fresh) {
	if fresh.Term != g.term {
		g.term, g.idleFrom = fresh.Term, chain.Stamp(fresh.Committed)
		g.idleUntilMs = fresh.TimeMs - int64(fresh.TookMs) - commitTime.Milliseconds()
	}
}

// NoteRollback takes proof that a home has lost messages in its present epoch.
func (r *Reader) NoteRollback(shard uint32) {
	gaps := &r.homes[shard].gaps
	gaps.rolledBack, gaps.rolledBackIn = true, r.netmap.Shards[shard].Epoch
}

// GapsSince returns all homes' gaps that reach past a time. A home that was rolled back has one without bounds, since its
// clocks may have gone back too.
func (r *Reader) GapsSince(sinceMs int64) (recent []*wire.Gap) {
	for shard := range r.homes {
		h := &r.homes[shard]
		add := func(after chain.Stamp, untilMs int64) bool {
			if untilMs > max(sinceMs, after.UnixMilli()) {
				recent = append(recent, &wire.Gap{Shard: h.shard, AfterMs: after.UnixMilli(), UntilMs: untilMs})
			}
			return untilMs > sinceMs
		}
		if h.gaps.rolledBack && h.gaps.rolledBackIn == r.netmap.Shards[shard].Epoch {
			add(0, math.MaxInt64)
			continue
		}
		if h.committed == h.gaps.idleFrom {
			add(h.gaps.idleFrom, h.gaps.idleUntilMs)
		}
		for ended := h.gaps.ended; len(ended) > 1 && h.gaps.epoch == r.netmap.Shards[shard].Epoch; ended = ended[:len(ended)-2] {
			if !add(chain.Stamp(ended[len(ended)-2]), ended.End().UnixMilli()) {
				break
			}
		}
	}
	return recent
}
