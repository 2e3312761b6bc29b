// Package cli is the commands that a peer's machine needs, and what all commands share. It imports
// nothing of a bridge, so that a program of these alone stays small.
package cli

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// DefaultDir is where `up` keeps its network, and where the other commands look for one.
const DefaultDir = ".shardline"

const lastWordsTime = 5 * time.Second

// release is set by the linker in release archives.
var release string

// Group is a heading in the help, and its commands.
type Group struct {
	Title    string
	Commands []*cobra.Command
}

// Main runs a program that has a peer's commands and the given ones.
func Main(name string, groups ...Group) {
	err := newRoot(name, groups).ExecuteContext(untilSignal())
	if failure := outputFailure.Load(); err == nil && failure != nil {
		err = fmt.Errorf("the command has been carried out, but its output is lost: %w", *failure)
	}
	if err != nil {
		// Standard error may be a pipe that nobody reads.
		time.AfterFunc(lastWordsTime, func() { os.Exit(1) })
		fmt.Fprintf(os.Stderr, "%s: %s\n", name, printableLines(err.Error()))
		os.Exit(1)
	}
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
