package operate

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// An erasure on the old side of a force does not reach the new epoch's posts. No bridge can tell it from an earlier one
// that wrong clocks have dated ahead, so the operator must decide. See journal/bugs/erasure-misses-higher-epoch.md.

// lateErasures returns those that are dated after the force which ended their epoch, unless a later epoch has one for that user.
// A map's version is the time of its signing.
func lateErasures(all []erasure, m *netmap.Map) []erasure {
	return slices.DeleteFunc(slices.Clone(all), func(e erasure) bool {
		if !e.due(m) || e.Undone || m.Shards[e.Shard].Forced == 0 || uint64(e.ThroughMs) <= m.Shards[e.Shard].Forced {
			return true
		}
		return slices.ContainsFunc(all, func(later erasure) bool {
			return later.User == e.User && later.Shard == e.Shard && later.Epoch > e.Epoch
		})
	})
}

// LateErasures names the users whose posts may have escaped an erasure. ReinstateAfter reports a file that cannot be read.
func (n *Network) LateErasures() (faults []string) {
	all, _ := n.readErasures()
	for _, e := range lateErasures(all, n.Map) {
		faults = append(faults, fmt.Sprintf("%q was erased in shard %d on the side that a force had left behind, "+
			"so that user's posts on the forced side remain: run `shardline erase` for that user again", e.User, e.Shard))
	}
	return faults
}

// excuseErasures notes that those which are only dated ahead came before a force. Its entries cover no message.
func (n *Network) excuseErasures(draft *netmap.Map) error {
	all, err := n.readErasures()
	if err != nil {
		return err
	}
	var excuses []erasure
	for _, e := range lateErasures(all, draft) {
		if slices.Contains(forcedBy(draft), e.Shard) {
			excuses = append(excuses, erasure{User: e.User, Shard: e.Shard, Epoch: draft.Shards[e.Shard].Epoch})
		}
	}
	return n.noteErasures(excuses)
}
