package operate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// A command stores a map before it hands it out, so one that is interrupted leaves the folder ahead
// of the bridges. That change is pending until the operator publishes or drops it. A force is never pending.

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
// they are most.
func (s Survey) InForce(m *netmap.Map) *netmap.Map {
	if held := s.behind(m); held != nil && s.majority(held) {
		return held
	}
	return m
}

// forcesBeyond describes the forces that m has and held lacks. The bridges that they unseated may be the only ones that answer.
func forcesBeyond(m, held *netmap.Map) (doubts []string) {
	for number, shard := range m.Shards[:min(len(m.Shards), len(held.Shards))] {
		if held.Shards[number].ClashesWith(shard) {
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

// checkPending judges the moves that the folder has signed and not handed out, as they are in next.
func (n *Network) checkPending(survey Survey, next *netmap.Map) (moves []Move, err error) {
	held := survey.InForce(n.Map)
	if held == n.Map {
		return nil, nil
	}
	moves = pendingMoves(held, next)
	if err := checkMoves(held, survey, moves); err != nil {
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
