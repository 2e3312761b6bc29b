package e2e

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAForceSaysWhatItsSurvivorHasExpiredUnderARetentionThatIsOver(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	preview := func() string { return networkIn(t, c.Dir, "force", "0", "--survivor", "bridge-0").Stdout }
	cluster.NewLedger(t).Post(c.Peers[0], "talk")
	before := preview()
	wantText(t, before, "would start epoch 1")
	wantNoText(t, before, "expired")
	c.Operate("network", "set", "--retention", "1s", "--yes")
	cluster.Eventually(t, func() error {
		_, end := cluster.History(t, c.Peers[0], url.Values{"channel": {"talk"}})
		return containing(fmt.Sprint(end.ExpiredThrough), "1")
	})
	c.Operate("network", "set", "--retention", "0")
	cluster.Eventually(t, func() error { return containing(preview(), "have already expired") })
}
