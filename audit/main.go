// Command audit records what clients send and get back while nodes fail under load, and checks
// that record against Shardline's promises. See docs/audit.md.
package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/audit/fault"
)

var errBroken = errors.New("the audit failed")

func main() {
	root := &cobra.Command{Use: "audit", Short: "Check a network against its promises", SilenceUsage: true}
	root.AddCommand(runCommand(), loadCommand(), checkCommand(), bridgeCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func bridgeCommand() *cobra.Command {
	var b fault.Bridge
	cmd := &cobra.Command{
		Use: "bridge", Short: "Run a bridge whose network, disk and clock can be made to fail", Hidden: true,
		RunE: func(*cobra.Command, []string) error { return b.Run() },
	}
	for name, value := range map[string]*string{
		"dir": &b.Dir, "key": &b.Key, "map": &b.Map, "listen": &b.Listen, "admin": &b.Admin, "conditions": &b.Conditions,
	} {
		cmd.Flags().StringVar(value, name, "", "")
	}
	return cmd
}
