package main

import (
	"context"
	"time"

	"github.com/shardline/shardline/test/baselines/internal/player"
	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
)

// meshTime is enough heartbeats for every mesh to reach its degree.
const meshTime = 4 * time.Second

// play asks each node three things in turn: its part, answered by its address; whom to dial,
// answered when it has; and the schedule, answered by its record.
func play(ctx context.Context, script *trace.Trace, chosen settings) (*report.Report, error) {
	parts, err := plan(script, chosen)
	if err != nil {
		return nil, err
	}
	// One processor is cheapest when hundreds of nodes share a machine.
	nodes, stop, err := player.Start(ctx, nodeCommand, len(parts), 1)
	defer stop()
	if err != nil {
		return nil, err
	}
	addresses, err := player.AskAll[string](nodes, 32, func(node int) any { return parts[node] })
	if err != nil {
		return nil, err
	}
	if _, err := player.AskAll[bool](nodes, 16, func(node int) any {
		var targets []string
		for _, other := range parts[node].dials {
			targets = append(targets, addresses[other])
		}
		return targets
	}); err != nil {
		return nil, err
	}
	times := player.ScheduleAfter(meshTime, script)
	records, err := player.AskAll[player.Record](nodes, len(nodes), func(int) any { return times })
	return player.Summarize(times.Start, records), err
}
