package operate

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Rebalance moves seats one at a time: off bridges that are down, out of a zone that has two of a shard's, and from the busiest bridges.
func (n *Network) Rebalance(ctx context.Context, say func(string)) error {
	err := n.FinishMoves(ctx, say)
	pinned := slices.ContainsFunc(n.Map.Shards, netmap.Shard.MovedByHand)
	if err == nil && (pinned || len(n.Map.Leaving) > 0) {
		err = n.Change(ctx, forgetChoices, say)
	}
	for err == nil {
		var survey Survey
		if survey, err = n.Survey(ctx, ""); err != nil {
			return err
		}
		move, found := placement.Next(survey.InForce(n.Map), func(name string) bool { return survey.Of(name).Status != nil }, survey.keeps)
		if !found {
			return nil
		}
		err = n.Change(ctx, Move(move).Apply, say)
	}
	return err
}

// forgetChoices lets healing even out the seats that were moved by hand, and use a bridge whose replacement was not finished.
func forgetChoices(m *netmap.Map) error {
	m.Leaving = nil
	for number := range m.Shards {
		clear(m.Shards[number].Left[:])
		m.Shards[number].LeftEarlier = ""
	}
	return nil
}
