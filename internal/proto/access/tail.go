package access

import "github.com/shardline/shardline/internal/proto/wire"

// CheckTail returns nil if the network may be tailed at the given time. A tail reads every channel, so a
// revocation in any one voids the right.
func (r Rights) CheckTail(nowMs int64) *wire.Problem {
	untilMs := r.until(func(g *Grant) bool { return g.MayTail() && !r.voidsAnywhere(g) })
	if untilMs > nowMs {
		return nil
	}
	return r.explain(wire.Problemf(wire.Code_CODE_DENIED, "no current grant allows tailing the network"), r.bans, nowMs)
}
