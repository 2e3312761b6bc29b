package netcli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// editCommand is a command that makes one change to the map.
func editCommand(cmd *cobra.Command, edit func(args []string) (operate.Edit, error)) *cobra.Command {
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		change, err := edit(args)
		if err == nil {
			err = network.Change(cmd.Context(), change, say)
		}
		if err != nil {
			return err
		}
		warn(operate.Weaknesses(network.Map))
		return settleMoves(cmd.Context(), network)
	})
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
	reinstated := cmd.Flags().StringSlice("reinstate", nil, "trust this listed `bridge` again, though its key has been retired")
	return editCommand(cmd, func(args []string) (operate.Edit, error) {
		bridges, err := readHosts(args[0])
		return operate.Reinstate(*reinstated, bridges), err
	})
}

func removeCommand() *cobra.Command {
	return editCommand(&cobra.Command{Use: "remove BRIDGE", Short: "Retire a bridge that has no seats", Args: cli.Arguments(1, 1)},
		func(args []string) (operate.Edit, error) { return operate.Remove(args[0]), nil })
}

func replaceCommand() *cobra.Command {
	return editCommand(&cobra.Command{
		Use:   "replace OLD NEW",
		Short: "Give a bridge's seats to an added one, and retire its key",
		Long:  "Give all of OLD's seats to NEW, retire OLD's key, and wait until NEW has recovered each shard. OLD may be dead.",
		Args:  cli.Arguments(2, 2),
	}, func(args []string) (operate.Edit, error) { return operate.Replace(args[0], args[1]), nil })
}

func moveCommand() *cobra.Command {
	return editCommand(&cobra.Command{Use: "move SHARD FROM TO", Short: "Move one seat, and wait until it is cleared", Args: cli.Arguments(3, 3)},
		func(args []string) (operate.Edit, error) {
			shard, err := parseShard(args[0])
			return operate.Move{Shard: shard, From: args[1], To: args[2]}.Apply, err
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
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		if _, err := network.Survey(cmd.Context(), ""); err != nil {
			return err
		}
		for move, found := operate.NextMove(network.Map); found; move, found = operate.NextMove(network.Map) {
			if err := network.Change(cmd.Context(), move.Apply, say); err != nil {
				return err
			}
		}
		say("the seats are as even as the zones allow")
		return settleMoves(cmd.Context(), network)
	})
}

func forceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "force SHARD... --survivor BRIDGE",
		Short: "Restart stalled shards from one bridge's disk; this can lose saved messages",
		Long: "Start a new epoch in each SHARD (or \"all\") from one bridge's disk, and discard what the other seats hold.\n" +
			"Without --yes it only says what may be lost.",
		Args: cli.Arguments(1, -1),
	}
	flags := cmd.Flags()
	survivors := flags.StringSlice("survivor", nil, "the `bridge` whose disk counts; of several, each shard takes the first seated in it")
	replacements := flags.StringToString("replace", nil, "also give a bridge's seats in these shards to another, as `OLD=NEW`")
	empty := flags.Bool("empty", false, "begin a shard with no messages if its survivor holds nothing of it")
	yes := flags.Bool("yes", false, "accept the loss")
	cli.Require(cmd, "survivor")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		survey, err := network.Survey(cmd.Context(), "")
		if err != nil {
			return err
		}
		shards, err := parseShards(network.Map, args)
		if err != nil {
			return err
		}
		edit := forceEdit(shards, *survivors, *replacements, *empty)
		draft, err := network.Preview(edit)
		if err == nil {
			err = survey.CheckSurvivors(draft, shards)
		}
		if err != nil {
			return err
		}
		for _, shard := range shards {
			describeLoss(network.Map, survey, shard, draft.Shards[shard])
		}
		if !*yes {
			return errors.New("nothing was changed: if the other bridges can come back, start them instead; if not, repeat this with --yes")
		}
		if err := network.Impose(cmd.Context(), edit, say); err != nil {
			return err
		}
		say("each forced shard goes on once all three of its bridges run with this map")
		return nil
	})
}

func parseShards(m *netmap.Map, args []string) (shards []uint32, err error) {
	if slices.Equal(args, []string{"all"}) {
		for shard := range uint32(len(m.Shards)) {
			shards = append(shards, shard)
		}
		return shards, nil
	}
	for _, arg := range args {
		shard, err := parseShard(arg)
		if err != nil {
			return nil, err
		}
		shards = append(shards, shard)
	}
	return shards, nil
}

// forceEdit moves seats first, so that a survivor can be given back the seat that its backup is from.
func forceEdit(shards []uint32, survivors []string, replacements map[string]string, empty bool) operate.Edit {
	return func(m *netmap.Map) error {
		for _, old := range slices.Sorted(maps.Keys(replacements)) {
			seats := slices.DeleteFunc(m.ShardsOf(old), func(shard uint32) bool { return !slices.Contains(shards, shard) })
			if len(seats) == 0 || slices.Contains(survivors, old) {
				return fmt.Errorf("--replace: %q is a survivor, or has no seat in these shards", old)
			}
			for _, shard := range seats {
				if err := (operate.Move{Shard: shard, From: old, To: replacements[old]}).Apply(m); err != nil {
					return err
				}
			}
		}
		if err := operate.Force(shards, survivors)(m); err != nil {
			return err
		}
		for _, shard := range shards {
			m.Shards[shard].Empty = empty
		}
		return nil
	}
}

func describeLoss(m *netmap.Map, survey operate.Survey, shard uint32, next netmap.Shard) {
	say(fmt.Sprintf("shard %d would start epoch %d from the disk of %s.", shard, next.Epoch, next.Survivor))
	say("  Every saved message that is not on that disk is lost for good, and subscribers that had one get a reset.")
	if next.Empty {
		say("  If that disk holds nothing of the shard, it begins with no messages.")
	}
	for _, name := range m.Shards[shard].Seats {
		if seat := survey.Of(name).Seat(shard); seat != nil {
			say(fmt.Sprintf("  %s has applied the log up to entry %d.", name, seat.Applied))
		} else {
			say(fmt.Sprintf("  %s does not answer, so what it holds is not known.", name))
		}
	}
	if leader := survey.Leader(m, shard); leader != "" {
		say(fmt.Sprintf("  This shard is not stalled: %s leads it.", leader))
	}
}
