package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func bridgeLogs(c *cluster.Cluster) (all string) {
	for _, bridge := range c.Bridges {
		all += string(cluster.Must(os.ReadFile(bridge.Log)))
	}
	return all
}

func TestAnOperatorCanFindOutWhyAMessageDidNotArrive(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	club := access.Scope{Channels: []string{"club"}}
	ada := c.Open(c.OptionsWith("ada", access.Grant{Read: club, Post: club}, time.Hour))
	cluster.Must(ada.Send(patient(t), "club", []byte("one"), shardline.WithKey("k")))
	_, _ = ada.Send(patient(t), "club", []byte("two"), shardline.WithKey("k"))
	_, _ = ada.Heads(patient(t), []string{"vault\n\x1b[2J"})
	_, _ = shardline.Open(patient(t), c.OptionsWith("ada", access.Grant{Read: club}, -time.Hour))
	for i := range 300 {
		_, _ = ada.Send(patient(t), fmt.Sprint("closed-", i%3), nil)
	}
	device := ada.Status().Identity.String()
	status := c.Operate("status", "--user", "ada")
	wantText(t, status, device, "primary", time.Now().Add(time.Hour).UTC().Format("2006-01-02T"), "key_reused", "it expired at", `posting to "closed-2"`, `vault\n`)
	cluster.Eventually(t, func() error {
		return containing(bridgeLogs(c), "user=ada device="+device+" action=post channel=closed-2 code=denied")
	})
	wantText(t, bridgeLogs(c), "action=post channel=club code=key_reused", "action=read", "action=connect")

	for i := range 500 {
		_, _ = ada.Send(patient(t), fmt.Sprint("other-", i), nil)
	}
	if logs := bridgeLogs(c); strings.Count(logs, "user=ada") > 150 || strings.Contains(logs+status, "\x1b") {
		t.Errorf("800 denials gave %d lines, or a control character got through", strings.Count(logs, "user=ada"))
	}
}

func TestAFullNetworkSaysSoAndWhatHelps(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3})
	c.Operate("network", "set", "--shard-peers", "10")
	for i := range 9 {
		c.Open(c.Options(fmt.Sprint("early-", i)))
	}
	cluster.Eventually(t, func() error {
		return containing(cluster.Try(t, "", "network", "check", "--dir", c.Dir).Stdout, "9 of its 10 places")
	})
	var late []*shardline.Peer
	for i := range 8 {
		options := c.Options(fmt.Sprint("late-", i))
		options.NoWait = true
		late = append(late, c.Open(options))
	}
	cluster.Eventually(t, func() error {
		return containing(cluster.Try(t, "", "network", "check", "--dir", c.Dir).Stderr, "locked out")
	})
	wantFailure(t, cluster.Try(t, "", "network", "check", "--dir", c.Dir), "network set --shard-peers")
	var metrics string
	for _, bridge := range c.Bridges {
		metrics += cluster.Must(bridge.Get("/metrics"))
	}
	if strings.Count(metrics, `shardline_shard_turned_away_total{shard="0"} 0`) == 3 || !strings.Contains(bridgeLogs(c), "code=shard_full") {
		t.Errorf("no counter or log line has moved:\n%s", metrics)
	}
	wantText(t, metrics, "shardline_shard_places_limit 10")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := shardline.Open(ctx, c.Options("latest"))
	wantText(t, fmt.Sprint(err), "--shard-peers")

	c.Operate("network", "set", "--shard-peers", "100")
	c.AwaitHealthy()
	for _, peer := range late {
		cluster.Eventually(t, func() error { _, err := peer.Send(patient(t), "club", nil); return err })
	}
}
