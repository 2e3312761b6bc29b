package netcli

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/cli"
	"github.com/shardline/shardline/internal/cli/operate"
)

const shownIncidents = 30

func showUser(t cli.Table, survey operate.Survey, gateways []operate.GatewayReport, user string) {
	for _, gateway := range gateways {
		if gateway.Status != nil {
			survey = append(slices.Clip(survey), operate.Report{Name: gateway.Name, User: gateway.Status.User})
		}
	}
	type incidentAt struct {
		serving.Incident
		at string
	}
	var links [][]any
	var incidents []incidentAt
	var revocations []string
	for _, report := range survey {
		if report.User == nil {
			continue
		}
		for _, link := range report.User.Links {
			var shard any = link.Shard
			if atGateway := report.Status == nil; atGateway {
				shard = "-"
			}
			links = append(links, []any{
				link.Device, report.Name, map[bool]string{true: "primary", false: "standby"}[link.Primary], shard, link.Address, link.Channels,
				(time.Duration(link.SilentMs) * time.Millisecond).Round(time.Second), timeOr(link.GrantsEnd, "void"),
			})
		}
		for _, incident := range report.User.Incidents {
			incidents = append(incidents, incidentAt{incident, report.Name})
		}
		for _, revocation := range report.User.Revocations {
			where := cmp.Or(revocation.Channel, "all channels")
			if revocation.Prefix {
				where = "the channels under " + where
			}
			revocations = append(revocations, fmt.Sprintf("grants issued until %s are revoked in %s", timeOr(revocation.IssuedUntil, ""), where))
		}
	}
	t.Row(fmt.Sprintf("user %s has %d links, and %d denials or refusals that the bridges remember", user, len(links), len(incidents)))
	for _, revocation := range slices.Compact(slices.Sorted(slices.Values(revocations))) {
		t.Row(revocation)
	}
	if len(links) > 0 {
		t.Row()
		t.Row("DEVICE", "BRIDGE", "ROLE", "SHARD", "FROM", "CHANNELS", "SILENT FOR", "GRANTS END")
	}
	for _, link := range links {
		t.Row(link...)
	}
	if len(incidents) > 0 {
		t.Row()
		t.Row("LAST", "TIMES", "DEVICE", "BRIDGE", "ACTION", "CHANNEL", "CODE", "REASON")
	}
	slices.SortFunc(incidents, func(a, b incidentAt) int { return b.Last.Compare(a.Last) })
	for _, i := range incidents[:min(len(incidents), shownIncidents)] {
		t.Row(timeOr(i.Last, ""), i.Times, i.Device.String()[:8], i.at, i.Action, cmp.Or(i.Channel, "-"), i.Code, i.Reason)
	}
}

func timeOr(at time.Time, none string) string {
	if at.IsZero() {
		return none
	}
	return at.UTC().Format(time.RFC3339)
}
