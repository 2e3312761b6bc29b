package netcli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

func showGateways(t cli.Table, gateways []operate.GatewayReport) {
	if len(gateways) > 0 {
		t.Row()
		t.Row("GATEWAY", "STATE", "ZONE", "PEERS", "LINKS", "FEED LAG", "SAVED", "REFUSED", "PARTNERS")
	}
	for _, report := range gateways {
		s := report.Status
		if s == nil {
			t.Row(report.Name, "down", "-", "-", "-", "-", "-", "-", "-")
			continue
		}
		t.Row(report.Name, map[bool]string{true: "ready", false: "not ready"}[s.Ready], cmp.Or(s.Zone, "-"), s.Peers, s.Links,
			describeLag(s.Feeds), s.Counters.Saved, s.Counters.Refused, cmp.Or(strings.Join(s.Partners, " "), "none"))
	}
}

func describeLag(feeds []serving.FeedStatus) string {
	var lagMs int64
	for _, feed := range feeds {
		lagMs = max(lagMs, feed.LagMs)
	}
	return fmt.Sprint(lagMs, " ms")
}

// showChannelAtGateways adds rows to the bridges' table.
func showChannelAtGateways(t cli.Table, gateways []operate.GatewayReport, home uint32) {
	for _, report := range gateways {
		if s := report.Status; s != nil && int(home) < len(s.Feeds) {
			t.Row(report.Name, "-", s.Subscribers, cmp.Or(s.Feeds[home].Source, "-"), describeLag(s.Feeds[home:home+1]), describeProblems(s.Counters))
		}
	}
}

func gatewayFaults(gateways []operate.GatewayReport) (faults []string) {
	for _, report := range gateways {
		if report.Status == nil {
			faults = append(faults, fmt.Sprintf("%s does not answer: %s", report.Name, report.Error))
		} else if !report.Status.Ready {
			faults = append(faults, fmt.Sprintf("%s is not ready: %s", report.Name, strings.Join(report.Status.NotReady, "; ")))
		} else if unheard := report.Status.Unheard; len(unheard) > 0 {
			faults = append(faults, fmt.Sprintf("%s hears nothing from its partner %s: see that each reaches the other's --advertise", report.Name, strings.Join(unheard, " and ")))
		}
	}
	return faults
}
