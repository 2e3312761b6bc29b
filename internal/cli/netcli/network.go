package netcli

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/base/keyfile"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	hostsForm = "HOSTS is a file with a line for each bridge: NAME HOST:PORT KEY [zone=ZONE] [web=URL]"
	checkGap  = 250 * time.Millisecond
)

func networkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "network",
		Short: "Create, check and change a network's signed map",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(createCommand(), showCommand(), checkCommand(), publishCommand(), setCommand(), limitCommand(),
		addCommand(), removeCommand(), replaceCommand(), moveCommand(), rebalanceCommand(), forceCommand(), recoverCommand(),
		addGatewaysCommand(), revokeGatewaysCommand())
	return cmd
}

func say(line string) { cli.Say(line) }

func warn(warnings []string) {
	for _, warning := range warnings {
		say("warning: " + warning)
	}
}

// hostsFile is read only once, since it may be a pipe.
type hostsFile struct{ path, text string }

// readHosts takes no more than a map can hold.
func readHosts(path string) (hostsFile, []netmap.Bridge, error) {
	text, err := keyfile.ReadSmall(path, wire.MaxFrameBytes)
	if err != nil {
		return hostsFile{}, nil, err
	}
	file := hostsFile{path, string(text)}
	bridges, err := file.over(nil)
	return file, bridges, err
}

func (f hostsFile) over(known []netmap.Bridge) ([]netmap.Bridge, error) {
	bridges, err := operate.ParseHosts(f.text, known...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return bridges, nil
}

func createCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create HOSTS --shards N --dial-range CIDR",
		Short: "Make a network's keys and its first map",
		Long:  "Make a network's keys and its first map, with each shard's seats spread over zones.\n" + hostsForm,
		Args:  cli.Arguments(1, 1),
	}
	dir := dirFlag(cmd)
	name := cmd.Flags().String("name", "shardline", "the network's name")
	shards := cmd.Flags().Int("shards", 0, "the number of shards, which can never change")
	settings := settingFlags(cmd, netmap.DefaultLimits())
	cli.Require(cmd, "shards", "dial-range")
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		if *shards < 1 || *shards > chain.MaxShards {
			return fmt.Errorf("--shards must be 1 to %d", chain.MaxShards)
		}
		draft := netmap.Map{Name: *name, Limits: netmap.DefaultLimits(), DialRanges: []netip.Prefix{}}
		if _, draft.Bridges, err = readHosts(args[0]); err != nil {
			return err
		}
		if draft.Shards, err = netmap.Layout(draft.Bridges, *shards); err != nil {
			return err
		}
		if err := settings(&draft); err != nil {
			return err
		}
		// A cap under half of the usual one is the operator's to choose.
		if limit, roomy := draft.Limits.ShardPeers, draft.RoomyShardPeers(); !cmd.Flags().Changed("shard-peers") && roomy >= limit/2 {
			draft.Limits.ShardPeers = min(limit, roomy)
		}
		network, err := operate.Create(*dir, draft)
		if err != nil {
			return err
		}
		showMap(network.Map)
		say("")
		say("Copy " + filepath.Join(*dir, operate.MapFile) + " to each bridge. Keep the two .pem files beside it secret.")
		warn(operate.Weaknesses(network.Map))
		return nil
	}
	return cmd
}

func showCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Print the folder's map", Args: cli.Arguments(0, 0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return withNetwork(cmd, func(network *operate.Network, _ []string) error {
		if *asJSON {
			return cli.PrintJSON(os.Stdout, map[string]any{"network": network.Map.Network, "map": network.Map})
		}
		showMap(network.Map)
		return nil
	})
}

func showMap(m *netmap.Map) {
	t := cli.NewTable(cli.Stdout)
	t.Row("network", m.Network)
	t.Row("name", m.Name)
	t.Row("version", m.Version)
	t.Row("issuers", m.Issuers)
	t.Row("dial-ranges", m.DialRanges)
	for _, limit := range limitsOf(new(m.Limits)) {
		t.Row(limit.flag, *limit.value)
	}
	for _, budget := range budgetsOf(new(m.Limits.Filled().Budgets)) {
		t.Row(budget.flag, *budget.value)
	}
	t.Row("tick-ms", m.Limits.Tick().Milliseconds())
	t.Row("retention", describeRetention(m.Limits))
	t.Row("heal-after", describeHealing(m.Limits))
	showChannelLimits(t, m.OwnLimits)
	showRetentions(t, m.Retentions)
	t.Row()
	t.Row("BRIDGE", "ADDRESS", "ZONE", "KEY", "SHARDS", "WEB")
	for _, bridge := range m.Bridges {
		t.Row(bridge.Name, bridge.Address, bridge.Zone, bridge.Key, m.ShardsOf(bridge.Name), bridge.Web)
	}
	if len(m.Credentials) > 0 {
		t.Row()
		t.Row("GATEWAYS", "KEY", "WEB")
	}
	for _, credential := range m.Credentials {
		t.Row(credential.Name, credential.Key, credential.Web)
	}
	t.Row()
	t.Row("SHARD", "EPOCH", "SEATS")
	for i, shard := range m.Shards {
		t.Row(i, shard.Epoch, strings.Join(shard.Seats[:], " "))
	}
	_ = t.Flush()
}

func publishCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "publish", Short: "Hand the folder's map to every bridge", Args: cli.Arguments(0, 0)}
	return withSeats(cmd, func(network *operate.Network, _ []string) error {
		survey, err := network.Publish(cmd.Context())
		if err != nil {
			return err
		}
		for _, report := range survey {
			if absent := survey.Unkept(network.Map, report.Name); absent != "" {
				err = errors.Join(err, errors.New(absent))
			} else {
				say(fmt.Sprintf("%s holds map version %d", report.Name, network.Map.Version))
			}
		}
		return err
	})
}
