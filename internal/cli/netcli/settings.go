package netcli

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
)

type limit struct {
	flag, usage string
	value       *int
}

func limitsOf(l *netmap.Limits) []limit {
	return []limit{
		{"shard-peers", "peers in one shard", &l.ShardPeers},
		{"bridge-links", "peers' links to one bridge", &l.BridgeLinks},
		{"user-message-rate", "messages a second from one user", &l.UserMessageRate},
		{"user-message-burst", "messages at once from one user", &l.UserMessageBurst},
		{"channel-message-rate", "messages a second in one channel", &l.ChannelMessageRate},
		{"channel-message-burst", "messages at once in one channel", &l.ChannelMessageBurst},
		{"channel-byte-rate", "payload bytes a second in one channel", &l.ChannelByteRate},
		{"channel-byte-burst", "payload bytes at once in one channel", &l.ChannelByteBurst},
	}
}

type budget struct {
	flag, usage string
	value       *int64
}

func budgetsOf(b *netmap.Budgets) []budget {
	return []budget{
		{"user-byte-rate", "payload bytes a second from one user (0: twice a channel's)", &b.UserByteRate},
		{"user-byte-burst", "payload bytes at once from one user (0: four times a channel's)", &b.UserByteBurst},
		{"user-join-rate", "channels that one user joins a second at a bridge (0: the default)", &b.UserJoinRate},
		{"user-read-rate", "channels that one user reads a second at a bridge (0: the default)", &b.UserReadRate},
		{"user-places", "one user's devices in a shard (0: 64, or a tenth of a small shard)", &b.UserPlaces},
		{"channel-delivery-rate", "a channel's bytes a second times its audience (0: the default)", &b.ChannelDeliveryRate},
		{"peer-delivery-rate", "bytes a second for the mean peer from all channels, with 32 KiB for a packet (0: the default)", &b.PeerDeliveryRate},
	}
}

func describeRetention(l netmap.Limits) string {
	if l.RetentionSeconds == 0 {
		return "off"
	}
	return (time.Duration(l.RetentionSeconds) * time.Second).String()
}

func describeHealing(l netmap.Limits) string {
	if l.HealAfter() == 0 {
		return "off"
	}
	return l.HealAfter().String()
}

// settingFlags adds a flag for each of a map's settings, and returns the edit that applies those
// that the user gave.
func settingFlags(cmd *cobra.Command, given netmap.Limits) operate.Edit {
	flags := cmd.Flags()
	for _, limit := range limitsOf(&given) {
		flags.IntVar(limit.value, limit.flag, *limit.value, "the limit on "+limit.usage)
	}
	for _, budget := range budgetsOf(&given.Budgets) {
		flags.Int64Var(budget.value, budget.flag, 0, "the limit on "+budget.usage)
	}
	tickMs := flags.Int("tick-ms", int(netmap.DefaultTick.Milliseconds()),
		"milliseconds between a bridge's rounds: more costs fewer packets, and makes busy channels wait longer")
	retention := flags.Duration("retention", 0, "delete messages older than this, such as 720h; 0 keeps them for ever")
	healAfter := flags.Duration("heal-after", netmap.DefaultHealAfter,
		"how long a seat stays vacant before another bridge gets it: at least 10s, or 0 to turn healing off")
	ranges := flags.StringSlice("dial-range", nil, "every `CIDR` range in which nodes may dial peers")
	return func(m *netmap.Map) (err error) {
		for i, limit := range limitsOf(&m.Limits) {
			if flags.Changed(limit.flag) {
				*limit.value = *limitsOf(&given)[i].value
			}
		}
		for i, budget := range budgetsOf(&m.Limits.Budgets) {
			if flags.Changed(budget.flag) {
				*budget.value = *budgetsOf(&given.Budgets)[i].value
			}
		}
		if flags.Changed("tick-ms") {
			m.Limits.TickMs = *tickMs
		}
		if flags.Changed("retention") {
			if *retention != 0 && *retention < time.Second {
				return errors.New("--retention must be 0, or at least 1s")
			}
			m.Limits.RetentionSeconds, m.RestatesRetention = int64(retention.Seconds()), true
		}
		if flags.Changed("heal-after") {
			if err := m.Limits.SetHealAfter(*healAfter); err != nil {
				return err
			}
		}
		if flags.Changed("dial-range") {
			m.DialRanges, err = parseEach("dial-range", *ranges, netip.ParsePrefix)
		}
		return err
	}
}

func parseEach[T any](flag string, texts []string, parse func(string) (T, error)) ([]T, error) {
	values := make([]T, len(texts))
	for i, text := range texts {
		var err error
		if values[i], err = parse(text); err != nil {
			return nil, fmt.Errorf("--%s: %w", flag, err)
		}
	}
	return values, nil
}
