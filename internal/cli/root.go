// Package cli is the commands that a peer's machine needs, and what all commands share. It imports
// nothing of a bridge, so that a program of these alone stays small.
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

// DefaultDir is where `up` keeps its network, and where the other commands look for one.
const DefaultDir = ".shardline"

// release is set by the linker in release archives.
var release string

// The causes with which a signal ends a command's context.
var (
	errInterrupted = errors.New("interrupted")
	ErrTerminated  = errors.New("terminated")
)

// Group is a heading in the help, and its commands.
type Group struct {
	Title    string
	Commands []*cobra.Command
}

// Main runs a program that has a peer's commands and the given ones.
func Main(name string, groups ...Group) {
	if err := newRoot(name, groups).ExecuteContext(untilSignal()); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %s\n", name, printableLines(err.Error()))
		os.Exit(1)
	}
}

// untilSignal ends at the first SIGINT or SIGTERM. A second one ends the process.
func untilSignal() context.Context {
	ctx, cancel := context.WithCancelCause(context.Background())
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		cause := errInterrupted
		if <-signals == syscall.SIGTERM {
			cause = ErrTerminated
		}
		signal.Stop(signals)
		cancel(cause)
	}()
	return ctx
}

func newRoot(name string, groups []Group) *cobra.Command {
	root := &cobra.Command{
		Use:           name,
		Short:         "A sharded gossip network for community chat",
		Version:       Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, cmd.CommandPath())
	})
	use := Group{"Run and use a peer", []*cobra.Command{peerCommand(), sendCommand(), tailCommand(), historyCommand(), keyCommand()}}
	for _, group := range append(groups, use) {
		root.AddGroup(&cobra.Group{ID: group.Title, Title: group.Title + ":"})
		for _, command := range group.Commands {
			command.GroupID = group.Title
			root.AddCommand(command)
		}
	}
	return root
}

// Version names the release, and the formats that it speaks.
func Version() string {
	build, _ := debug.ReadBuildInfo()
	return fmt.Sprintf("%s (protocol %d, map format %d, %s)",
		cmp.Or(release, build.Main.Version), wire.Version, netmap.Format, build.GoVersion)
}

// Arguments checks their number, and shows the usage line if it is wrong. A negative most is no limit.
func Arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("wrong number of arguments: the form is `%s`", cmd.UseLine())
		}
		return nil
	}
}

// Require makes flags mandatory.
func Require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

// IfSet returns a flag's value only if the user gave one.
func IfSet[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

// UnlessSignalled drops the error of a command that runs until it is told to stop, and has been.
func UnlessSignalled(cmd *cobra.Command, err error) error {
	select {
	case <-cmd.Context().Done():
		return nil
	default:
		return err
	}
}
