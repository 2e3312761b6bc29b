// Command centrifuge plays a fault-free trace on Centrifuge, the plain fan-out that a chat team
// might pick instead: one server, and a WebSocket from each client.
package main

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/baselines/internal/player"
	"github.com/shardline/shardline/test/baselines/internal/report"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/rig/launch"
)

const (
	serverCommand, clientsCommand = "server", "clients"
	clientsPerProcess             = 250
	settleTime                    = 3 * time.Second
)

func main() {
	var batch time.Duration
	run := player.Command(func(ctx context.Context, script *trace.Trace) (*report.Report, error) {
		return play(ctx, script, batch)
	})
	run.Flags().DurationVar(&batch, "batch", netmap.DefaultTick, "how long the server gathers what it writes to a client")
	root := &cobra.Command{Use: "centrifuge", SilenceUsage: true}
	root.AddCommand(run,
		&cobra.Command{Use: serverCommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return serve(os.Stdin, os.Stdout) }},
		&cobra.Command{Use: clientsCommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return runClients(os.Stdin, os.Stdout) }})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func play(ctx context.Context, script *trace.Trace, batch time.Duration) (*report.Report, error) {
	parts, err := player.Parts(script)
	if err != nil {
		return nil, err
	}
	casts := slices.Collect(slices.Chunk(parts, clientsPerProcess))
	server, stopServer, serverErr := player.Start(ctx, serverCommand, 1, 0)
	defer stopServer()
	clients, stopClients, clientsErr := player.Start(ctx, clientsCommand, len(casts), 1)
	defer stopClients()
	if err := errors.Join(serverErr, clientsErr); err != nil {
		return nil, err
	}
	doors, err := player.AskAll[door](server, 1, func(int) any { return batch })
	if err != nil {
		return nil, err
	}
	empty := usageAt(time.Now(), server[0].Process.Pid)
	if _, err := player.AskAll[bool](clients, 8, func(number int) any { return cast{doors[0], casts[number]} }); err != nil {
		return nil, err
	}
	times, spent := player.ScheduleAfter(settleTime, script), make(chan usage, 1)
	go func() {
		before, after := usageAt(times.Start, server[0].Process.Pid), usageAt(times.End, server[0].Process.Pid)
		spent <- usage{after.cpu - before.cpu, after.written - before.written, after.privateBytes - empty.privateBytes}
	}()
	records, err := player.AskAll[[]player.Record](clients, len(clients), func(int) any { return times })
	if err != nil {
		return nil, err
	}
	outcome, used := player.Summarize(times.Start, slices.Concat(records...)), <-spent
	deliveries := float64(max(outcome.Deliveries, 1))
	outcome.Rates.ServerCPUUS, outcome.Rates.ServerBytes = float64(used.cpu.Microseconds())/deliveries, float64(used.written)/deliveries
	outcome.Cost.ServerKBPerLink = float64(used.privateBytes) / 1000 / float64(len(parts))
	return outcome, nil
}

type usage struct {
	cpu          time.Duration
	written      uint64
	privateBytes int64
}

// usageAt reads a process's totals from the kernel. A server that has died shows in the losses.
func usageAt(when time.Time, pid int) (used usage) {
	time.Sleep(time.Until(when))
	used.cpu, _ = launch.CPU(pid)
	if process, err := procfs.NewProc(pid); err == nil {
		counts, _ := process.IO()
		status, _ := process.NewStatus()
		used.written, used.privateBytes = counts.WChar, int64(status.RssAnon)
	}
	return used
}
