package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAnOperatorDrainsInspectsAndRevokesGateways(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Gateways: 3, Peers: 2})
	phone := c.Peers[0]
	restartOnWeb(phone, []string{c.Gateways[0].Web, c.Gateways[1].Web, c.Gateways[2].Web})
	awaitGateways := func() (primary *cluster.Node) {
		name, _, _ := strings.Cut(awaitBothBridges(t, func() shardline.Status { return statusOf(t, phone) }).Bridge, "#")
		if primary = c.Node(name); !slices.Contains(c.Gateways, primary) {
			t.Fatalf("the phone is served by %q", name)
		}
		return primary
	}
	drained := awaitGateways()
	cluster.Eventually(t, func() error { return containing(c.Operate("status", "--user", phone.Name), drained.Name) })
	wantText(t, c.Operate("status"), "GATEWAY", "gateway-2#")
	wantText(t, cluster.Must(drained.Get("/metrics")), "shardline_gateway_ready 1", "shardline_feed_lag_seconds")

	ledger := cluster.NewLedger(t)
	subscribeAll(ledger, c.Peers, "club")
	stop := ledger.Load(c.Peers, []string{"club"}, 20*time.Millisecond)
	ledger.AwaitPosts(20)
	drained.Terminate()
	ledger.AwaitPosts(20)
	stop()
	ledger.Check(c.Peers...)
	for _, post := range ledger.Posts() {
		if post.Retries > 0 {
			t.Errorf("%s had to be repeated", post.Key)
		}
	}

	misled := slices.DeleteFunc(slices.Clone(c.Gateways), func(g *cluster.Node) bool { return g == drained })[0]
	drained.Argv = append(drained.Argv, "--web-url="+misled.Web)
	drained.Start()
	cluster.Eventually(t, func() error {
		return containing(cluster.Try(t, "", "network", "check", "--dir", c.Dir).Stdout, `the gateway "`+misled.Name)
	})

	c.Operate("network", "revoke-gateways", "up")
	for _, gateway := range c.Gateways {
		cluster.Eventually(t, func() error {
			if _, err := gateway.Get("/livez"); err == nil {
				return fmt.Errorf("%s still runs", gateway.Name)
			}
			return containing(string(cluster.Must(os.ReadFile(gateway.Log))), "has revoked the credential")
		})
	}
	wantFailure(t, cluster.TryProgram(t, "", drained.Argv...), "has revoked the credential")
	ledger.Post(phone, "club")
	revoked := cluster.Must(os.ReadFile(c.Network().CredentialFile("up")))
	c.Operate("network", "add-gateways", "up")
	if slices.Equal(revoked, cluster.Must(os.ReadFile(c.Network().CredentialFile("up")))) {
		t.Error("the revoked key has been listed again")
	}
}
