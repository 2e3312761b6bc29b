package netcli

import (
	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func reconcileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reconcile",
		Short: "End a fork of the map",
		Long: "End a fork of the map. If only this folder has gone its own way, it takes the bridges' map.\n" +
			"Otherwise this signs a map that follows every side. Without --yes it only says what that map would do.",
		Args: cli.Arguments(0, 0),
	}
	keep := cmd.Flags().String("keep", "", "prefer the side that this `bridge` holds (default: the side that most hold)")
	yes := cmd.Flags().Bool("yes", false, "sign the map")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		return network.Reconcile(cmd.Context(), *keep, *yes, say)
	})
}
