package e2e

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAPrefixsRetentionTakesOnlyItsMessagesOffTheDisksThroughKills(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	peer, private := c.Peers[0], []string{"dm/ada", "dm/ben", "dm/eve"}
	var last httpapi.Ack
	for _, channel := range private {
		sendSurely(t, peer, "dm"+channel[3:], "a", "<public>")
		last = sendSurely(t, peer, channel, "a", "<private>")
	}
	limit := []string{"network", "limit", "dm/", "--prefix", "--dir", c.Dir, "--retention"}
	cluster.Eventually(t, func() error {
		return containing(cluster.Try(t, "", append(limit, "1s")...).Stderr, `would delete 3 messages from the channels under "dm/"`)
	})
	away := c.Bridges[2]
	away.Kill()
	cluster.Run(t, append(limit, "1s", "--yes")...)
	wantFailure(t, cluster.Try(t, "", "network", "limit", "dm/ada", "--retention", "1h", "--dir", c.Dir), "can only be shorter")
	away.Start()
	eachNode(c.Bridges, (*cluster.Node).Kill)
	eachNode(c.Bridges, (*cluster.Node).Launch)
	awaitOffTheDisks(t, c, "<private>")
	c.AwaitHealthy()

	reader := cluster.NewReader(t, peer, url.Values{"channel": {last.Channel, "dmada"}, "after": {"start"}})
	awaitDeliveries(t, reader, 1)
	cluster.Eventually(t, func() error {
		if told := reader.Notices(httpapi.EventExpired); len(told) != 1 || told[0].Channel != last.Channel {
			return fmt.Errorf("the reader is told %+v", told)
		}
		return nil
	})
	wantText(t, c.Operate("export"), `{"end":true,"messages":3}`)
	wantText(t, c.Operate("network", "show"), "RETENTION FOR")

	// A bridge that misses the lifting comes back with the old map.
	c.Bridges[0].Kill()
	cluster.Run(t, append(limit, "0")...)
	kept := sendSurely(t, peer, last.Channel, "a", "kept")
	c.Bridges[0].Start()
	cluster.Eventually(t, func() error {
		found, end := cluster.History(t, peer, url.Values{"channel": {last.Channel}})
		if len(found) != 1 || kept.Seq != 2 {
			t.Fatalf("after the lifting, #%d is saved and the channel has %+v", kept.Seq, found)
		} else if end.CompleteUntil.Before(kept.ID.Time().Add(3 * time.Second)) {
			return fmt.Errorf("the shard is at %v", end.CompleteUntil)
		}
		return nil
	})
}
