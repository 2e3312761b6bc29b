package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A command stores a map before it hands it out, so one that is interrupted leaves the folder ahead
// of the bridges. That change is pending until the operator publishes or drops it.

// behind returns the newest map of the bridges that answer, if they all hold ancestors of m, and else nil.
func (s Survey) behind(m *netmap.Map) (newest *netmap.Map) {
	for _, report := range s {
		switch {
		case report.Status == nil || report.held == nil:
		case report.Status.MapVersion >= m.Version || !m.Replaces(report.held):
			return nil
		case newest == nil || report.held.Version > newest.Version:
			newest = report.held
		}
	}
	return newest
}

// InForce returns the map that the bridges go by. That is m, unless none that answers has taken it, and
// they are most. For a force one is enough, since a shard that it shows unforced may have gone on saving.
func (s Survey) InForce(m *netmap.Map) *netmap.Map {
	if held := s.behind(m); held != nil && (s.majority(held) || forcesAnew(held, m)) {
		return held
	}
	return m
}

// forcesAnew reports whether next has a force that held lacks, and that nobody has seen begin.
func forcesAnew(held, next *netmap.Map) bool {
	for i, shard := range next.Shards {
		if shard.Epoch > held.Shards[i].Epoch && !shard.Begun() {
			return true
		}
	}
	return false
}

// forcesThatMayHaveBegun describes the forces that m has and held lacks, unless they are shown not to have run. A force
// begins only on all three of its own seats, so other bridges prove nothing, nor does one seat, whose host may have gone back.
func (s Survey) forcesThatMayHaveBegun(m, held *netmap.Map) (doubts []string) {
	for number, shard := range m.Shards[:min(len(m.Shards), len(held.Shards))] {
		unforced := slices.DeleteFunc(slices.Clone(shard.Seats[:]), func(name string) bool { return s.Of(name).held == nil })
		if epochsClash(held.Shards[number], shard) && (shard.Begun() || 2*len(unforced) < netmap.Seats) {
			doubts = append(doubts, fmt.Sprintf("its force of shard %d may have begun on %s, and saved messages", number, strings.Join(shard.Seats[:], ", ")))
		}
	}
	return doubts
}

// pending says that m has reached no bridge, or returns "".
func (s Survey) pending(m *netmap.Map) string {
	held := s.InForce(m)
	if held == m {
		return ""
	}
	return fmt.Sprintf("this folder's map, version %d, has reached no bridge that answers, and they go by version %d: "+
		"finish that change with `shardline network publish`, or drop it with `shardline network reconcile`", m.Version, held.Version)
}

func (s Survey) refusePending(m *netmap.Map) error {
	if reason := s.pending(m); reason != "" {
		return fmt.Errorf("nothing was changed: %s", reason)
	}
	return nil
}

// pendingMoves lists the moves that next would start. A force needs no sound seats, and nor does a
// move that was seen to end before its bridges went back to an older map.
func pendingMoves(held, next *netmap.Map) []Move {
	return slices.DeleteFunc(movesBetween(held, next), func(move Move) bool {
		shard := next.Shards[move.Shard]
		return shard.Epoch != held.Shards[move.Shard].Epoch || shard.Settled()
	})
}

// checkPending judges the moves and forces that the folder has signed and not handed out, as they are in next.
func (n *Network) checkPending(survey Survey, next *netmap.Map) (moves []Move, err error) {
	held := survey.InForce(n.Map)
	if held == n.Map {
		return nil, nil
	}
	for shard, signed := range n.Map.Shards {
		// The consent was for the messages of that time, so only a new force may take its place.
		if signed.Epoch > held.Shards[shard].Epoch && next.Shards[shard].Epoch == signed.Epoch {
			return nil, fmt.Errorf("nothing was changed: this folder's map has a force of shard %d that has reached no bridge, and could lose "+
				"what was saved since: drop it with `shardline network reconcile`, or force that shard again", shard)
		}
	}
	moves = pendingMoves(held, next)
	if err := checkMoves(held, survey, moves, n.TrustDisks); err != nil {
		return nil, fmt.Errorf("%w\nthat move is in this folder's map, and `shardline network reconcile` drops it", err)
	}
	return moves, nil
}

// visitNetwork visits the bridges of the folder's map, and those that only a pending change has retired.
func (n *Network) visitNetwork(ctx context.Context, v visit) (Survey, error) {
	survey, err := n.visitAll(ctx, n.Map.Bridges, v)
	held := survey.behind(n.Map)
	if err != nil || held == nil {
		return survey, err
	}
	retired, err := n.visitAll(ctx, slices.DeleteFunc(slices.Clone(held.Bridges), func(b netmap.Bridge) bool { return n.Map.Named(b.Name) != nil }), v)
	return append(survey, retired...), err
}
