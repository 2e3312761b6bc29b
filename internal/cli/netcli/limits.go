package netcli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func limitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "limit CHANNEL", Short: "Give one channel, or each under a prefix, limits of its own", Args: cli.Arguments(1, 1),
		Long: "Give one channel, or each under a prefix, rates and a slow mode of its own, in place of any that it had.\n" +
			"What is left out is as for the network. A channel's own limits go before its longest prefix's.\n" +
			"A retention is set apart from those, and stays until you lift it. The shortest that covers a channel counts.",
		Example: "  shardline network limit dm/ --prefix --retention 720h",
	}
	var given netmap.ChannelLimits
	flags := cmd.Flags()
	flags.BoolVar(&given.Prefix, "prefix", false, "apply them to each channel whose name begins so")
	flags.IntVar(&given.MessageRate, "message-rate", 0, "the limit on messages a second")
	flags.IntVar(&given.MessageBurst, "message-burst", 0, "the limit on messages at once")
	flags.IntVar(&given.ByteRate, "byte-rate", 0, "the limit on payload bytes a second, whatever the audience")
	flags.IntVar(&given.ByteBurst, "byte-burst", 0, "the limit on payload bytes at once")
	slow := flags.Duration("slow", 0, "slow mode: how long each user must wait between posts, such as 30s")
	retention := flags.Duration("retention", 0, "delete its messages after this time, which is shorter than the network's; 0 lifts it")
	remove := flags.Bool("remove", false, "take its limits and its retention away")
	yes := flags.Bool("yes", false, "accept that a shorter retention deletes messages for good")
	return withNetwork(cmd, func(network *operate.Network, args []string) error {
		if *slow%time.Second != 0 || *slow > 24*time.Hour {
			return errors.New("--slow must be whole seconds, and 24h at most")
		}
		if strings.HasSuffix(args[0], "*") && !*remove {
			return errors.New("nothing was changed: to limit each channel under a prefix, leave out the final * and give --prefix")
		}
		given.Name, given.SlowSeconds = args[0], int(slow.Seconds())
		hasRates, retains := given != (netmap.ChannelLimits{Name: given.Name, Prefix: given.Prefix}), flags.Changed("retention")
		if (hasRates || retains) == *remove {
			return errors.New("give either some limits or --remove (see `shardline network limit --help`)")
		}
		change := retentionChange{Scope: expiry.Scope{Name: given.Name, Prefix: given.Prefix}, keep: *retention, accepted: *yes}
		if err := change.prepare(cmd.Context(), network); err != nil {
			return err
		}
		return network.Change(cmd.Context(), func(m *netmap.Map) error {
			before := len(m.OwnLimits) + len(m.Retentions)
			if hasRates || *remove {
				m.OwnLimits = slices.DeleteFunc(slices.Clone(m.OwnLimits), func(c netmap.ChannelLimits) bool {
					return c.Name == given.Name && c.Prefix == given.Prefix
				})
			}
			if hasRates {
				m.OwnLimits = append(m.OwnLimits, given)
			}
			if retains || *remove {
				if err := change.edit(m); err != nil {
					return err
				}
			}
			if (*remove || retains && !hasRates && *retention == 0) && len(m.OwnLimits)+len(m.Retentions) == before {
				return fmt.Errorf("%q has no limits to remove (`shardline network show` lists them)", given.Name)
			}
			return nil
		}, say)
	})
}

func showChannelLimits(t cli.Table, all []netmap.ChannelLimits) {
	if len(all) > 0 {
		t.Row()
		t.Row("LIMITS FOR", "NAME", "MESSAGE RATE", "MESSAGE BURST", "BYTE RATE", "BYTE BURST", "SLOW SECONDS")
	}
	for _, c := range all {
		row := []any{map[bool]string{true: "prefix", false: "channel"}[c.Prefix], c.Name}
		for _, limit := range []int{c.MessageRate, c.MessageBurst, c.ByteRate, c.ByteBurst, c.SlowSeconds} {
			row = append(row, map[bool]any{true: limit, false: "-"}[limit > 0])
		}
		t.Row(row...)
	}
}

// showBusiest adds up what the shards' leaders report of each user and channel.
func showBusiest(t cli.Table, survey operate.Survey) {
	var users, channels []admit.Load
	for _, report := range survey {
		if report.Status != nil {
			users, channels = append(users, report.Status.Busiest.Users...), append(channels, report.Status.Busiest.Channels...)
		}
	}
	showLoads(t, "USER", users)
	showLoads(t, "CHANNEL", channels)
}

func showLoads(t cli.Table, kind string, loads []admit.Load) {
	var sums []admit.Load
	for _, load := range slices.SortedFunc(slices.Values(loads), func(a, b admit.Load) int { return cmp.Compare(a.Name, b.Name) }) {
		if len(sums) == 0 || sums[len(sums)-1].Name != load.Name {
			sums = append(sums, admit.Load{Name: load.Name})
		}
		sum := &sums[len(sums)-1]
		sum.BytesPerSecond, sum.RefusalsPerSecond = sum.BytesPerSecond+load.BytesPerSecond, sum.RefusalsPerSecond+load.RefusalsPerSecond
	}
	if len(sums) > 0 {
		t.Row()
		t.Row("BUSIEST OR MOST REFUSED "+kind, "KB A SECOND", "REFUSALS A SECOND")
	}
	for _, load := range admit.Heaviest(sums) {
		t.Row(load.Name, fmt.Sprintf("%.1f", load.BytesPerSecond/1000), fmt.Sprintf("%.1f", load.RefusalsPerSecond))
	}
}
