package netcli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func eraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase USER --yes",
		Short: "Delete all of a user's messages",
		Long:  "Delete all of a user's messages, in every channel. Revoke the user first, or what is posted meanwhile may stay.",
		Args:  cli.Arguments(1, 1),
	}
	yes := cmd.Flags().Bool("yes", false, "accept that this cannot be undone")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		if !*yes {
			return errors.New("nothing was deleted: this cannot be undone, so repeat it with --yes")
		}
		deleted, err := network.Erase(cmd.Context(), args[0])
		if err != nil {
			return fmt.Errorf("deleted only %d messages, so run this again: %w", deleted, err)
		}
		say(fmt.Sprintf("deleted %d messages of %q", deleted, args[0]))
		return nil
	})
}
