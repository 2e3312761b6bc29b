// Package cli is the shardline command.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/netmap"
	"github.com/shardline/shardline/internal/wire"
)

// defaultDir is where `up` keeps its network, and where the other commands look for one.
const defaultDir = ".shardline"

// release is set by the linker in release archives.
var release string

// The causes with which a signal ends a command's context.
var (
	errInterrupted = errors.New("interrupted")
	errTerminated  = errors.New("terminated")
)

// Run runs the command line and returns the exit status.
func Run(args []string) int {
	root := newRoot()
	root.SetArgs(args)
	if err := root.ExecuteContext(untilSignal()); err != nil {
		fmt.Fprintln(os.Stderr, "shardline:", printableLines(err.Error()))
		return 1
	}
	return 0
}

// untilSignal ends at the first SIGINT or SIGTERM. A second one ends the process.
func untilSignal() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		cause := errInterrupted
		if <-signals == syscall.SIGTERM {
			cause = errTerminated
		}
		signal.Stop(signals)
		cancel(cause)
	}()
	return ctx
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:           "shardline",
		Short:         "A sharded gossip network for community chat",
		Version:       version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, cmd.CommandPath())
	})
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	group("Run nodes", upCommand(), bridgeCommand(), peerCommand())
	group("Use a peer", sendCommand(), tailCommand(), historyCommand())
	group("Operate a network", statusCommand(), networkCommand(), keyCommand(), grantCommand(), backupCommand())
	return root
}

func version() string {
	build, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("%s (protocol %d, map format %d, %s)",
		cmp.Or(release, build.Main.Version), wire.Version, netmap.Format, build.GoVersion)
}

// arguments checks their number, and shows the usage line if it is wrong. A negative most is no limit.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("wrong number of arguments: the form is `%s`", cmd.UseLine())
		}
		return nil
	}
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

// ifSet returns a flag's value only if the user gave one.
func ifSet[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}
