package netcli

import (
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func reconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile",
		Short: "End a fork of the map, or drop a change that reached no bridge",
		Long: "End a fork of the map. If only this folder has its map, it drops that and takes the bridges'.\n" +
			"Otherwise this signs a map that follows every side. Without --yes it only says what it would do.",
		Args: cli.Arguments(0, 0),
	}
	keep := cmd.Flags().String("keep", "", "prefer the side that this `bridge` holds (default: the latest settings and seats)")
	yes := cmd.Flags().Bool("yes", false, "do it")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		return network.Reconcile(cmd.Context(), *keep, *yes, say)
	})
}
