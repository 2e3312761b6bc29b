package netcli

import (
	"context"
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

func repeatErasures(ctx context.Context, network *operate.Network, survey operate.Survey) error {
	deleted, err := network.RepeatErasures(ctx, survey)
	if deleted > 0 {
		say(fmt.Sprintf("deleted %d messages of erased users again", deleted))
	}
	if err != nil {
		return fmt.Errorf("a force may have brought back messages of erased users, which `shardline network check` deletes again once the shards run: %w", err)
	}
	return nil
}
