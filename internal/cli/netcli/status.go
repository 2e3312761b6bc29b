package netcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show how a network, one of its channels, a user or a peer is", Args: cli.Arguments(0, 0)}
	dir := dirFlag(cmd)
	channel := cmd.Flags().String("channel", "", "show this channel")
	user := cmd.Flags().String("user", "", "show this user's links, and latest denials and refusals")
	peer := cmd.Flags().String("peer", "", "show the peer that runs in this folder")
	asJSON := cmd.Flags().Bool("json", false, "print all that the nodes report, as JSON")
	cmd.MarkFlagsMutuallyExclusive("channel", "user", "peer")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("peer") {
			return showPeer(cmd.Context(), *peer, *asJSON)
		}
		if err := chain.CheckChannel(*channel); err != nil && cmd.Flags().Changed("channel") {
			return err
		}
		if err := chain.CheckName("user name", *user); err != nil && cmd.Flags().Changed("user") {
			return err
		}
		return showSurvey(cmd.Context(), *dir, *channel, *user, *asJSON)
	}
	return cmd
}

func showSurvey(ctx context.Context, dir, channel, user string, asJSON bool) error {
	network, err := operate.Open(dir)
	if err != nil {
		return err
	}
	var survey operate.Survey
	if user != "" {
		survey, err = network.SurveyUser(ctx, user)
	} else {
		survey, err = network.Survey(ctx, channel)
	}
	if err != nil {
		return err
	}
	gateways, err := network.SurveyGateways(ctx, survey, channel, user)
	if err != nil {
		return err
	}
	m, t := survey.InForce(network.Map), cli.NewTable(os.Stdout)
	switch {
	case asJSON:
		err = cli.PrintJSON(os.Stdout, map[string]any{"network": m.Network, "map_version": m.Version, "bridges": survey, "gateways": gateways})
	case user != "":
		showUser(t, survey, gateways, user)
	case channel != "":
		showChannel(t, m, survey, channel)
		showChannelAtGateways(t, gateways, m.Home(channel))
	default:
		showNetwork(t, m, survey)
		showGateways(t, gateways)
		showHealing(t, survey)
		showBusiest(t, survey)
	}
	if faults := slices.Concat(survey.Faults(network.Map), survey.Importing(), survey.Stranded(), survey.LostValues(), survey.Doubtful(), survey.SlowSeats(), gatewayFaults(gateways)); len(faults) > 0 && !asJSON {
		t.Row()
		for _, fault := range faults {
			t.Row(fault)
		}
	}
	if !slices.ContainsFunc(survey, func(r operate.Report) bool { return r.Status != nil }) {
		err = errors.New("no bridge answers")
	}
	return errors.Join(t.Flush(), err)
}

func showNetwork(t cli.Table, m *netmap.Map, survey operate.Survey) {
	t.Row(fmt.Sprintf("network %s (%s), map version %d", m.Name, m.Network, m.Version))
	t.Row()
	t.Row("BRIDGE", "STATE", "SHARDS", "LINKS", "CATCH-UPS", "FEED LAG", "SAVED", "REFUSED")
	for _, report := range survey {
		status := report.Status
		if status == nil {
			t.Row(report.Name, "down", m.ShardsOf(report.Name), "-", "-", "-", "-", "-")
			continue
		}
		t.Row(report.Name, map[bool]string{true: "ready", false: "not ready"}[status.Ready], m.ShardsOf(report.Name),
			status.Links, status.CatchUps, describeLag(status.Feeds), status.Counters.Saved, status.Counters.Refused)
	}
	t.Row()
	t.Row("SHARD", "EPOCH", "LEADER", "SOUND", "PEERS", "MARK", "SEATS")
	for i, shard := range m.Shards {
		sound, peers := 0, 0
		for _, name := range shard.Seats {
			if survey.Sound(m, name, uint32(i)) {
				sound++
			}
			if seat := survey.Of(name).Seat(uint32(i)); seat != nil {
				peers += seat.Members
			}
		}
		t.Row(i, shard.Epoch, cmp.Or(survey.Leader(m, uint32(i)), "none"), fmt.Sprint(sound, " of ", netmap.Seats), peers, describeMark(survey, i, shard.Epoch), describeSeats(shard, survey.Holders(m, uint32(i))))
	}
}

// describeMark gives the index and the term of the latest entry that any bridge knows a shard to have committed.
func describeMark(survey operate.Survey, shard int, epoch uint32) string {
	var latest marks.Mark
	for _, report := range survey {
		if report.Status != nil && shard < len(report.Status.Marks) {
			latest = marks.Later(latest, report.Status.Marks[shard])
		}
	}
	if latest.Index == 0 || latest.Epoch != epoch {
		return "none"
	}
	return fmt.Sprintf("%d (term %d)", latest.Index, latest.Term)
}

// describeSeats lists the holders, and then the bridges that the map wants and that have no seat yet.
func describeSeats(shard netmap.Shard, holders [netmap.Seats]string) string {
	var words []string
	for _, name := range holders {
		words = append(words, cmp.Or(name, "(vacant)"))
	}
	awaited := slices.DeleteFunc(shard.Seats[:], func(name string) bool { return slices.Contains(holders[:], name) })
	if len(awaited) == 0 {
		return strings.Join(words, " ")
	}
	return strings.Join(words, " ") + ", to be seated: " + strings.Join(awaited, " ")
}

func showChannel(t cli.Table, m *netmap.Map, survey operate.Survey, channel string) {
	home := m.Home(channel)
	// Only the home's seats know the head.
	headAt := func(name string) any {
		if status := survey.Of(name).Status; status != nil && m.HasSeat(name, home) {
			return status.Channel.Head
		}
		return "-"
	}
	leader := survey.Leader(m, home)
	t.Row("channel", channel)
	t.Row("home", fmt.Sprintf("shard %d, epoch %d", home, m.Shards[home].Epoch))
	t.Row("leader", cmp.Or(leader, "none"))
	t.Row("head", headAt(leader))
	t.Row()
	t.Row("BRIDGE", "HEAD", "SUBSCRIBERS", "FEED FROM", "FEED LAG", "ATTEMPTS NOT SAVED, IN ANY CHANNEL")
	for _, report := range survey {
		if status := report.Status; status != nil {
			t.Row(report.Name, headAt(report.Name), status.Channel.Subscribers, cmp.Or(status.Feeds[home].Source, "-"),
				fmt.Sprint(status.Channel.FeedLagMs, " ms"), describeProblems(status.Counters))
		}
	}
}

func describeProblems(counters serving.Counters) string {
	var parts []string
	for _, code := range slices.Sorted(maps.Keys(counters.Problems)) {
		parts = append(parts, fmt.Sprint(counters.Problems[code], " ", code))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func showPeer(ctx context.Context, dir string, asJSON bool) error {
	peer, err := apiclient.Load(dir)
	if err != nil {
		return err
	}
	status, err := peer.Status(ctx)
	if err != nil {
		return err
	}
	if asJSON {
		return cli.PrintJSON(os.Stdout, status)
	}
	t := cli.NewTable(os.Stdout)
	t.Row("identity", status.Identity)
	t.Row("user", status.User)
	t.Row("state", status.State)
	if status.Warning != "" {
		t.Row("warning", status.Warning)
	}
	t.Row("shard", status.Shard)
	t.Row("bridge", cmp.Or(status.Bridge, "none"))
	t.Row("standby", cmp.Or(status.Standby, "none"))
	if relay := status.Relay; relay.State == shardline.RelayOn {
		t.Row("relays", "yes, at "+relay.Address)
	} else if relay.Reason != "" {
		t.Row("relays", "no: "+relay.Reason)
	}
	t.Row("neighbours", len(status.Neighbours))
	counters := status.Counters
	t.Row("messages", fmt.Sprintf("%d from peers, %d from the bridge, %d from history", counters.FromPeers, counters.FromBridge, counters.FromHistory))
	if len(status.Channels) > 0 {
		t.Row()
		t.Row("CHANNEL", "HEAD", "DEPTH", "CHILDREN", "PARENT")
	}
	for _, channel := range status.Channels {
		t.Row(channel.Channel, channel.Head, channel.Depth, channel.Children, cmp.Or(channel.Parent, "the bridge"))
	}
	return t.Flush()
}
