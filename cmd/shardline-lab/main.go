//go:build linux

// Command shardline-lab plays traces on real nodes and checks Shardline's promises.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/slack"
	"github.com/shardline/shardline/test/lab/bridgenode"
	"github.com/shardline/shardline/test/lab/floors"
	"github.com/shardline/shardline/test/lab/node"
	"github.com/shardline/shardline/test/lab/rig"
	"github.com/shardline/shardline/test/lab/trace"
	"github.com/shardline/shardline/test/sim"
)

// nodeArgument makes the program one of a run's child processes.
const nodeArgument = "node"

func init() {
	if slices.Equal(os.Args[1:], []string{nodeArgument, "bridge"}) {
		slack.Loosen()
	}
}

func main() {
	if err := execute(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "shardline-lab:", err)
		os.Exit(1)
	}
}

func execute(args []string) error {
	// A child skips the signal handler, whose threads would count against it thousands of times.
	if len(args) > 0 && args[0] == nodeArgument {
		return node.Main(bridgenode.Run)
	}
	if len(args) == 1 && args[0] == floors.RelayArgument {
		return floors.RunRelays()
	}
	if len(args) == 1 && args[0] == rig.HostArgument {
		return rig.RunHost()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	root := &cobra.Command{
		Use:           "shardline-lab",
		Short:         "Play traces on real nodes and check Shardline's promises",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(trace.Command(), runCommand(), reportCommand(), sim.Command(), floors.Command(), rig.Command())
	root.SetArgs(args)
	err := root.ExecuteContext(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
