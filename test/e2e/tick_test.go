package e2e

import (
	"regexp"
	"testing"
	"time"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestTheTickCanBeChangedOnARunningNetwork(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2})
	wantShown := func(ms string) {
		t.Helper()
		if shown := c.Operate("network", "show"); !regexp.MustCompile(`(?m)^tick-ms +` + ms + `$`).MatchString(shown) {
			t.Fatalf("want a tick of %s ms in:\n%s", ms, shown)
		}
	}
	wantShown("400")
	ledger := cluster.NewLedger(t)
	ledger.Subscribe(c.Peers[1], "general")

	c.Operate("network", "set", "--tick-ms", "100")
	c.Operate("network", "set", "--user-message-rate", "100")
	for _, outOfRange := range []string{"49", "1001", "-1"} {
		wantFailure(t, cluster.Try(t, "", "network", "set", "--tick-ms", outOfRange, "--dir", c.Dir), "--tick-ms must be from 50 to 1000")
	}
	wantShown("100")
	if tick := c.Map().Limits.Tick(); tick != 100*time.Millisecond {
		t.Errorf("the map's tick is %s", tick)
	}
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "general")
	ledger.Check(c.Peers...)
}
