package netcli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func afterChange(ctx context.Context, network *operate.Network, failure error) error {
	if failure != nil {
		return failure
	}
	warn(operate.Weaknesses(network.Map))
	return settleMoves(ctx, network)
}

// withSeats is withNetwork for a command that may move seats. Scripts may still pass it --yes.
func withSeats(cmd *cobra.Command, run func(network *operate.Network, args []string) error) *cobra.Command {
	cmd.Flags().Bool("yes", false, "")
	_ = cmd.Flags().MarkDeprecated("yes", "since no move can lose a message")
	return withNetwork(cmd, run)
}

// settleMoves lets the bridges that have lost seats delete their copies.
func settleMoves(ctx context.Context, network *operate.Network) error {
	if !slices.ContainsFunc(network.Map.Shards, func(s netmap.Shard) bool { return !s.Settled() }) {
		return nil
	}
	survey, err := network.Survey(ctx, "")
	if err == nil {
		settle(ctx, network, survey)
	}
	return err
}

// settle only warns of a failure, since the network works without the record, and the next check makes it.
func settle(ctx context.Context, network *operate.Network, survey operate.Survey) {
	if err := network.Settle(ctx, survey, say); err != nil {
		say(fmt.Sprintf("warning: that is not recorded; run `shardline network check` again, in a folder with %s: %v", operate.NetworkKeyFile, err))
	}
}

func addCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add HOSTS",
		Short: "Add bridges without seats, or change where known ones are",
		Long:  "Add bridges without seats. Start them with the new map, then seat them with replace, move or rebalance.\n" + hostsForm,
		Args:  cli.Arguments(1, 1),
	}
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		hosts, _, err := readHosts(args[0])
		if err != nil {
			return err
		}
		return afterChange(cmd.Context(), network, network.List(cmd.Context(), func(draft *netmap.Map) error {
			bridges, err := hosts.over(draft.Bridges)
			return cmp.Or(err, operate.Add(bridges)(draft))
		}, say))
	})
}

func removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove BRIDGE",
		Short: "Retire a bridge that has no seats",
		Long:  "Retire a bridge that has no seats. That is refused while the bridge runs and has stranded posts: see network recover.",
		Args:  cli.Arguments(1, 1),
	}
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		return afterChange(cmd.Context(), network, network.RemoveBridge(cmd.Context(), args[0], say))
	})
}

func replaceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Give a bridge's seats to an added one, and retire its key",
		Long: "Give all of OLD's seats to NEW, wait until NEW has recovered each shard, and retire OLD's key.\n" +
			"If OLD answers, it deletes its copy of the messages before it is retired. If not, it is retired at once.",
		Args: cli.Arguments(2, 2),
	}
	return withSeats(cmd, func(network *operate.Network, args []string) error {
		return afterChange(cmd.Context(), network, network.ReplaceBridge(cmd.Context(), args[0], args[1], say))
	})
}

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "move SHARD FROM TO", Short: "Move one seat, and wait until it is cleared", Args: cli.Arguments(3, 3)}
	discard := cmd.Flags().Bool("discard-copy", false, "give up the copy from before a force that TO keeps, which may have lost messages")
	return withSeats(cmd, func(network *operate.Network, args []string) error {
		shard, err := parseShard(args[0])
		if err != nil {
			return err
		}
		network.DiscardsCopies = *discard
		move := operate.Move{Shard: shard, From: args[1], To: args[2]}
		return afterChange(cmd.Context(), network, network.Change(cmd.Context(), move.ByHand, say))
	})
}

func parseShard(text string) (uint32, error) {
	shard, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a shard's number", text)
	}
	return uint32(shard), nil
}

func rebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rebalance", Short: "Move seats, one at a time, until the bridges' loads are even", Args: cli.Arguments(0, 0)}
	return withSeats(cmd, func(network *operate.Network, _ []string) error {
		if err := network.Rebalance(cmd.Context(), say); err != nil {
			return err
		}
		say("the seats are as even as the zones allow")
		return settleMoves(cmd.Context(), network)
	})
}
