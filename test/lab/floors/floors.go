//go:build linux

// Package floors measures the least that this machine can spend on each part of delivering a
// message. It uses none of the product, so that a change to the product cannot move its own floor.
package floors

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// RelayArgument makes the lab's program a process of bare relays, which calls RunRelays.
const RelayArgument = "relay"

// Command returns the command that prints the floors.
func Command() *cobra.Command {
	var each time.Duration
	packed, alone := relayTree{}, relayTree{}
	command := &cobra.Command{
		Use:   "floors",
		Short: "Measure the least that this machine can spend on a delivery",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if each <= 0 || packed.Peers < 1 || packed.Processes < 1 || alone.Peers < 1 {
				return errors.New("every flag must be above zero")
			}
			alone.Processes, packed.Processes = alone.Peers, (packed.Peers+packed.Processes-1)/packed.Processes
			return measure(command.Context(), command.OutOrStdout(), each, packed, alone)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&each, "time", 6*time.Second, "how long to measure each kind of relay; an operation gets a twentieth of it")
	flags.IntVar(&packed.Peers, "peers", 3_000, "how many packed relays to run")
	flags.IntVar(&packed.Processes, "peers-per-process", 250, "how many of them share a process")
	flags.IntVar(&alone.Peers, "processes", 100, "how many relays to run as processes of their own")
	return command
}

func measure(ctx context.Context, out io.Writer, each time.Duration, packed, alone relayTree) error {
	// More threads would add their wake-ups to each operation.
	runtime.GOMAXPROCS(1)
	const row = "%-52s %9.2f µs\n"
	fmt.Fprintln(out, "Processor time of one operation, with hot caches:")
	for _, op := range operations {
		cost, err := op.time(ctx, each/20)
		if err != nil {
			return fmt.Errorf("%s: %w", op.name, err)
		}
		fmt.Fprintf(out, row, op.name, cost)
	}
	fmt.Fprintf(out, "\nA bare relay's second. It decrypts, hashes, verifies and forwards %d frames of %d bytes:\n", framesPerS, frameBytes)
	for _, kind := range []struct {
		name string
		tree relayTree
	}{{"packed", packed}, {"as its own process", alone}} {
		cost, err := kind.tree.time(ctx, each)
		if err != nil {
			return fmt.Errorf("relays %s: %w", kind.name, err)
		}
		fmt.Fprintf(out, row, kind.name, cost)
	}
	return nil
}

// cpuOf returns the processor time that a process has used. Process 0 is this one.
func cpuOf(pid int) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &used)
	return time.Duration(used.Nano())
}

func microseconds(total time.Duration, count float64) float64 { return total.Seconds() * 1e6 / count }
