package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardline/shardline/test/baselines/internal/meter"
	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/launch"
)

// warmUp is the start of a trace that the meter leaves out. Waits and losses count from zero.
const warmUp = 2 * time.Second

type playback struct {
	report.Report
	script  *trace.Trace
	samples meter.Log
	// verdict is the player's own complaint about the run.
	verdict error
}

func (b *bench) play(ctx context.Context, under system, spec trace.Spec, changes ...func(*trace.Trace)) (*playback, error) {
	ctx, cancel := context.WithTimeout(ctx, runLimit)
	defer cancel()
	script, err := b.generate(spec)
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		change(script)
	}
	tracePath, reportPath := filepath.Join(b.dir, "trace.jsonl"), filepath.Join(b.dir, "report.json")
	var text, output bytes.Buffer
	if err := errors.Join(trace.Write(&text, script), os.WriteFile(tracePath, text.Bytes(), 0o600), os.RemoveAll(reportPath)); err != nil {
		return nil, err
	}
	player := launch.Command(ctx, b.program(under.player[0]), slices.Concat(under.player[1:], []string{tracePath, "--report", reportPath})...)
	player.Dir, player.Stdout, player.Stderr = b.dir, &output, &output
	if b.isolate {
		meter.Isolate(player)
	}
	played := playback{script: script}
	if played.samples, err = meter.Run(player); err != nil {
		played.verdict = fmt.Errorf("%w\n%s", err, output.Bytes()[max(output.Len()-2000, 0):])
	}
	written, err := os.ReadFile(reportPath)
	if err != nil {
		return nil, errors.Join(played.verdict, err)
	}
	return &played, json.Unmarshal(written, &played.Report)
}

func (p *playback) at(traceMS int64) time.Time { return time.UnixMilli(p.StartedUnixMS + traceMS) }

func (p *playback) usage() (meter.Usage, error) {
	return p.samples.Between(p.at(0).Add(warmUp), p.at(p.script.Network.DurationMS))
}

// deliveriesDue counts the deliveries that the trace asks for between two times.
func (p *playback) deliveriesDue(from, to time.Time) (deliveries float64) {
	members := map[string]float64{}
	for _, peer := range p.script.Peers {
		for _, channel := range peer.Channels {
			members[channel]++
		}
	}
	for _, event := range p.script.Events {
		if due := p.at(event.AtMS); !due.Before(from) && due.Before(to) {
			deliveries += members[event.Channel]
		}
	}
	return deliveries
}

func (p *playback) lostOrLate() int { return p.Broken["lost"] + p.Broken["late"] }

func cost(spec trace.Spec) runFunc {
	return func(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
		spec.Seed = seed
		played, err := b.play(ctx, under, spec)
		if err != nil {
			return nil, err
		}
		used, err := played.usage()
		if err != nil {
			return nil, errors.Join(played.verdict, err)
		}
		deliveries := played.deliveriesDue(used.From, used.To)
		return []float64{
			float64(used.CPU.Microseconds()) / deliveries, float64(used.WireBytes) / deliveries, played.Cost.CopiesPerDelivery,
			played.DeliveryMS.P99, played.DeliveryMS.Max, float64(played.lostOrLate()), float64(played.Broken["misordered"]),
		}, played.verdict
	}
}

func serverCost(changes ...func(*trace.Trace)) runFunc {
	return func(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
		played, err := b.play(ctx, under, trace.Spec{Peers: 10_000, Shards: 1, Bridges: 3, Duration: 30 * time.Second, Seed: seed}, changes...)
		if err != nil {
			return nil, err
		}
		return []float64{
			played.Rates.ServerCPUUS, played.Rates.ServerBytes, played.DeliveryMS.P50, played.DeliveryMS.P99, played.DeliveryMS.Max, float64(played.lostOrLate()),
		}, played.verdict
	}
}

func onlyLeaves(script *trace.Trace) {
	for i := range script.Peers {
		script.Peers[i].Reachable = false
	}
}

func idle(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
	played, err := b.play(ctx, under, trace.Spec{Scenario: "idle", Peers: 100, Duration: 25 * time.Second, Seed: seed})
	if err != nil {
		return nil, err
	}
	used, err := played.usage()
	if err != nil {
		return nil, errors.Join(played.verdict, err)
	}
	return []float64{float64(used.MedianResidentBytes) / 1e6, float64(used.MedianCPU.Microseconds()) / used.To.Sub(used.From).Seconds()}, played.verdict
}

func peakRate(ctx context.Context, b *bench, under system, seed int64) ([]float64, error) {
	// Starting near the answer only saves runs.
	first := 100.0
	if under.name == shardlineName {
		first = 1600
	}
	rate, err := highestPassing(first, func(rate float64) (bool, error) {
		spec := oneChannel
		spec.Seed, spec.Rate = seed, rate
		played, err := b.play(ctx, under, spec)
		if err != nil {
			return false, err
		}
		fmt.Fprintf(b.log, "  %.0f posts/s: max %.0f ms, %d lost, %d late, %d refusals\n",
			rate, played.DeliveryMS.Max, played.Broken["lost"], played.Broken["late"], played.Sends.Refusals)
		return played.verdict == nil && played.lostOrLate()+played.Sends.Refusals == 0, nil
	})
	if err != nil {
		return nil, err
	}
	return []float64{rate}, nil
}

// highestPassing doubles or halves a rate until the answer changes, then narrows the gap to 19%.
func highestPassing(rate float64, passes func(rate float64) (bool, error)) (float64, error) {
	passed, failed := 0.0, math.Inf(1)
	for failed > 1.2*passed && rate >= 1 {
		ok, err := passes(rate)
		if err != nil {
			return 0, err
		}
		if ok {
			passed = rate
		} else {
			failed = rate
		}
		rate = min(max(math.Sqrt(passed*failed), failed/2), 2*rate)
	}
	return passed, nil
}
