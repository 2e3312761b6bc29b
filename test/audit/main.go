// Command audit records what clients send and get back while nodes fail under load, and checks
// that record against Shardline's promises. See docs/testing.md.
package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/test/audit/fault"
	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/rig"
)

var errBroken = errors.New("the audit failed")

func main() {
	root := &cobra.Command{Use: "audit", Short: "Check a network against its promises", SilenceUsage: true}
	root.AddCommand(runCommand(), buildCommand(), loadCommand(), checkCommand(), bridgeCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func buildCommand() *cobra.Command {
	return &cobra.Command{
		Use: "build FOLDER", Short: "Build all that a run on other machines needs", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return errors.Join(rig.Build(args[0]), phone.Build(args[0]))
		},
	}
}

func bridgeCommand() *cobra.Command {
	var b fault.Bridge
	cmd := &cobra.Command{
		Use: "bridge", Short: "Run a bridge whose network, disk and clock can be made to fail", Hidden: true,
		RunE: func(*cobra.Command, []string) error { return b.Run() },
	}
	for name, value := range map[string]*string{
		"dir": &b.Dir, "key": &b.Key, "map": &b.Map, "listen": &b.Listen, "admin": &b.Admin, "web": &b.Web,
		"conditions": &b.Conditions,
	} {
		cmd.Flags().StringVar(value, name, "", "")
	}
	cmd.Flags().BoolVar(&b.Hold, "hold", false, "")
	return cmd
}
