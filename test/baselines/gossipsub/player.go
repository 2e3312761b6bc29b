package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/test/baselines/internal/child"
	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
)

const (
	promise = 5 * time.Second
	// meshTime is enough heartbeats for every mesh to reach its degree.
	meshTime = 4 * time.Second
)

// A node is asked three things in turn, over its standard input and output: its part, answered by
// its address; whom to dial, answered when it has; and the schedule, answered by its record.
type schedule struct{ Start, End time.Time }

type process struct {
	command   *exec.Cmd
	questions *gob.Encoder
	answers   *gob.Decoder
}

func startNode(ctx context.Context) (*process, error) {
	command := child.Command(ctx, "/proc/self/exe", nodeCommand)
	// One processor is cheapest when hundreds of nodes share a machine.
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &process{command, gob.NewEncoder(input), gob.NewDecoder(output)}, command.Start()
}

// askAll puts a question to every node, at most limit at a time.
func askAll[Answer any](nodes []*process, limit int, question func(node int) any) ([]Answer, error) {
	answers := make([]Answer, len(nodes))
	var group errgroup.Group
	group.SetLimit(limit)
	for number, node := range nodes {
		group.Go(func() error {
			if err := errors.Join(node.questions.Encode(question(number)), node.answers.Decode(&answers[number])); err != nil {
				return fmt.Errorf("peer %d: %w", number, err)
			}
			return nil
		})
	}
	return answers, group.Wait()
}

func play(ctx context.Context, script *trace.Trace, chosen settings) (*report.Report, error) {
	parts, err := plan(script, chosen)
	if err != nil {
		return nil, err
	}
	var nodes []*process
	ctx, stop := context.WithCancel(ctx)
	defer func() {
		stop()
		for _, node := range nodes {
			_ = node.command.Wait()
		}
	}()
	for range parts {
		node, err := startNode(ctx)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	addresses, err := askAll[string](nodes, 32, func(node int) any { return parts[node] })
	if err != nil {
		return nil, err
	}
	if _, err := askAll[bool](nodes, 16, func(node int) any {
		var targets []string
		for _, other := range parts[node].dials {
			targets = append(targets, addresses[other])
		}
		return targets
	}); err != nil {
		return nil, err
	}
	start := time.Now().Add(meshTime)
	end := start.Add(time.Duration(script.Network.DurationMS) * time.Millisecond)
	records, err := askAll[record](nodes, len(nodes), func(int) any { return schedule{start, end} })
	return summarize(start, records), err
}

func summarize(start time.Time, records []record) *report.Report {
	outcome := report.Report{StartedUnixMS: start.UnixMilli(), Broken: map[string]int{}}
	var waits []time.Duration
	copies := 0
	for _, own := range records {
		waits, copies = append(waits, own.Waits...), copies+own.Copies
		for kind, count := range own.Broken {
			outcome.Broken[kind] += count
		}
	}
	outcome.Deliveries, outcome.DeliveryMS = len(waits), report.SpreadOf(waits)
	outcome.Cost.CopiesPerDelivery = float64(copies) / float64(max(len(waits), 1))
	return &outcome
}
