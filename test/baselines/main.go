// Command baselines measures Shardline side by side with GossipSub, Centrifuge and NATS JetStream, and prints the tables.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/baselines/internal/meter"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var b bench
	var rowNames []string
	long := "Measure Shardline side by side with GossipSub, Centrifuge and NATS JetStream. Run it in test/baselines.\n\nRows:"
	for _, listed := range rows {
		long += fmt.Sprintf("\n  %-11s %s", listed.name, listed.title)
		rowNames = append(rowNames, listed.name)
	}
	command := &cobra.Command{
		Use: "baselines", Long: long, Example: "  go -C test/baselines run . --rows cost,catch-up",
		Args: cobra.NoArgs, SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) error {
			b.log = command.ErrOrStderr()
			return b.compare(command.Context(), rowNames, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&rowNames, "rows", rowNames, "rows to measure")
	flags.StringVar(&b.only, "only", "", "run only the system of this name, or else those whose names contain it")
	flags.IntVar(&b.repeats, "repeats", 3, "runs of each system in each row, taken in turn")
	flags.Float64Var(&b.scale, "scale", 1, "multiplies peers, backlogs and durations, for a smaller machine")
	flags.BoolVar(&b.isolate, "isolate", true, "play traces in a network namespace; without one, bytes include all loopback traffic")
	command.AddCommand(&cobra.Command{
		Use: meter.EnterCommand, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, argv []string) error { return meter.Enter(argv) },
	})
	return command
}

func (b *bench) compare(ctx context.Context, rowNames []string, output io.Writer) (err error) {
	var chosen []*row
	for _, name := range rowNames {
		index := slices.IndexFunc(rows, func(known row) bool { return known.name == name })
		if index < 0 {
			return fmt.Errorf("unknown row %q: --help lists them", name)
		}
		chosen = append(chosen, &rows[index])
	}
	if b.repeats < 1 || !(b.scale > 0) {
		return errors.New("--repeats and --scale must be above zero")
	}
	if b.dir, err = os.MkdirTemp("", "baselines-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.dir)
	if err := b.build(ctx); err != nil {
		return err
	}
	if b.scale != 1 {
		fmt.Fprintf(output, "Sizes and durations are scaled by %g.\n\n", b.scale)
	}
	var lastLine string
	for _, measured := range chosen {
		results := b.measure(ctx, measured)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		printTable(output, measured, results)
		if measured.name == phonesRow {
			lastLine = phoneSummary(results)
		}
		for _, own := range results {
			err = errors.Join(err, errors.Join(own.failures...))
		}
	}
	fmt.Fprint(output, lastLine)
	return err
}

// measure runs a row's systems in turn, so that a disturbance on the machine falls on all alike.
func (b *bench) measure(ctx context.Context, measured *row) []result {
	systems := slices.DeleteFunc(slices.Clone(measured.systems), func(s system) bool { return !strings.Contains(s.name, b.only) })
	if i := slices.IndexFunc(systems, func(s system) bool { return s.name == b.only }); i >= 0 {
		systems = systems[i : i+1]
	}
	results := make([]result, len(systems))
	for repeat := 1; repeat <= b.repeats; repeat++ {
		for i := 0; i < len(systems) && ctx.Err() == nil; i++ {
			start, load := time.Now(), loadAverage()
			figures, err := measured.run(ctx, b, systems[i], int64(repeat))
			results[i].system = systems[i].name
			if figures != nil {
				results[i].runs = append(results[i].runs, figures)
			}
			label := fmt.Sprintf("%s, %s, run %d", measured.name, systems[i].name, repeat)
			fmt.Fprintf(b.log, "%s: %.4g in %.0f s, load %.1f before\n", label, figures, time.Since(start).Seconds(), load)
			if err != nil {
				results[i].failures = append(results[i].failures, fmt.Errorf("%s: %w", label, err))
				fmt.Fprintf(b.log, "%s failed: %v\n", label, err)
			}
		}
	}
	return results
}

func loadAverage() float64 {
	if machine, err := procfs.NewDefaultFS(); err == nil {
		if load, err := machine.LoadAvg(); err == nil {
			return load.Load1
		}
	}
	return math.NaN()
}
