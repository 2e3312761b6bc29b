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
		Short: "Delete all of a user's messages and state",
		Long: "Delete all of a user's messages and entries of state, in every channel. The count that it prints includes both.\n" +
			"Revoke the user first, or what is posted meanwhile may stay.\n" +
			"With --lost-values in place of a user, clear the entries of state whose values `network check` reports as lost.",
	}
	yes := cmd.Flags().Bool("yes", false, "accept that this cannot be undone")
	lost := cmd.Flags().Bool("lost-values", false, "give up the values of state that no bridge has")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if *lost {
			return cli.Arguments(0, 0)(cmd, args)
		}
		return cli.Arguments(1, 1)(cmd, args)
	}
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		if !*yes {
			return errors.New("nothing was deleted: this cannot be undone, so repeat it with --yes")
		}
		if *lost {
			cleared, err := network.EraseLostValues(cmd.Context())
			if err != nil {
				return fmt.Errorf("cleared only %d entries, so run this again: %w", cleared, err)
			}
			say(fmt.Sprintf("cleared %d entries whose values were lost", cleared))
			return nil
		}
		deleted, err := network.Erase(cmd.Context(), args[0])
		if err != nil {
			return fmt.Errorf("deleted only %d messages, so run this again: %w", deleted, err)
		}
		say(fmt.Sprintf("deleted %d messages of %q", deleted, args[0]))
		return nil
	})
}
