package netcli

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

// dirFlag adds --dir to a command that works on a network's folder.
func dirFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("dir", cmp.Or(os.Getenv("SHARDLINE_DIR"), cli.DefaultDir), "the network's folder; $SHARDLINE_DIR sets the default")
}

func withNetwork(cmd *cobra.Command, run func(network *operate.Network, args []string) error) *cobra.Command {
	dir := dirFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		network, err := operate.Open(*dir)
		if err != nil {
			return err
		}
		err = run(network, args)
		if network.Unstored != nil {
			fmt.Fprintf(os.Stderr, "warning: this folder's %s stays behind the bridges': %v\n", operate.MapFile, network.Unstored)
		}
		if network.Unnoted != nil {
			fmt.Fprintf(os.Stderr, "warning: this folder cannot keep a note for a restore, so repeat the command in one that can, or after a restore: %v\n", network.Unnoted)
		}
		return err
	}
	return cmd
}
