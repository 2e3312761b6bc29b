package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

// Command returns the command that runs one simulation and prints its report.
func Command() *cobra.Command {
	var config Config
	var timeline bool
	var seeds int
	var names []string
	for _, scenario := range Scenarios {
		names = append(names, scenario.Name)
	}
	command := &cobra.Command{
		Use:     "simulate",
		Short:   "Run the delivery cores in a simulated network, and check the promises",
		Long:    "Run the delivery cores in a simulated network, and check the promises.\n\nScenarios:\n  " + strings.Join(names, "\n  "),
		Example: "  shardline-lab simulate --scenario bridge-frozen --peers 2000 --seed 7 --timeline",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if config.Frames = command.ErrOrStderr(); seeds > 1 {
				return sweep(command.Context(), config, seeds, command.OutOrStdout())
			}
			report, err := Run(command.Context(), config)
			if err != nil {
				return err
			}
			if timeline {
				fmt.Fprintln(command.OutOrStdout(), report.Timeline())
			}
			if fmt.Fprint(command.OutOrStdout(), report); len(report.Violations) > 0 {
				return errors.New("the run broke a promise or missed a target")
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Scenario, "scenario", "steady", "what happens, from the list above")
	flags.Int64Var(&config.Seed, "seed", 1, "fixes every random choice")
	flags.IntVar(&seeds, "seeds", 1, "play this many seeds from --seed on, and print a line for each")
	flags.IntVar(&config.Peers, "peers", 2000, "number of peers")
	flags.IntVar(&config.Shards, "shards", 0, "number of shards (default: by the number of peers)")
	flags.IntVar(&config.Bridges, "bridges", 0, "number of bridges (default: by the number of peers)")
	flags.DurationVar(&config.RoundTrip, "round-trip", 2*time.Millisecond, "round trip between any two nodes")
	flags.DurationVar(&config.Warmup, "warmup", 20*time.Second, "time from the cold start to the first post")
	flags.DurationVar(&config.Duration, "duration", time.Minute, "how long the posting lasts")
	flags.IntVar(&config.Regions, "regions", 1, "goroutines that share the nodes; a replay needs the same number")
	flags.IntVar(&config.Sidebar, "sidebar", 0, "how many channels each peer watches, besides those that it joins")
	flags.BoolVar(&config.Full, "full", false, "lower the cap to the size of the largest shard as the posting begins")
	flags.StringSliceVar(&config.Watch, "watch", nil, "print the faults, the leaders and every frame of these `NODES`, such as peer-17, on standard error")
	flags.BoolVar(&timeline, "timeline", false, "also print a row for each second")
	return command
}

// sweep plays many seeds side by side.
func sweep(ctx context.Context, config Config, seeds int, out io.Writer) error {
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	failed := 0
	for next := range int64(seeds) {
		own := config
		own.Seed += next
		runs.Go(func() error {
			report, err := Run(ctx, own)
			if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			failed += min(len(report.Violations), 1)
			slowest := max(report.seconds.slowest.wait, report.seconds.slowestHeld.wait)
			_, err = fmt.Fprintf(out, "%d\t%d ms\t%s\t%s\n", own.Seed, slowest.Milliseconds(), report.Name, strings.Join(report.Violations, "; "))
			return err
		})
	}
	if err := runs.Wait(); err != nil || failed == 0 {
		return err
	}
	return fmt.Errorf("%d of %d seeds broke a promise or missed a target", failed, seeds)
}
