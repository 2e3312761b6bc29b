package e2e

import (
	"bytes"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func numberedText(seq uint64) string { return fmt.Sprintf("<post %d>%12000s", seq, "") }

// spoilPost flips a bit of a post in a stopped bridge's table of records, and perhaps in that of its log too.
func spoilPost(bridge *cluster.Node, id shardline.ID, inLog bool) {
	for _, name := range cluster.Must(filepath.Glob(bridge.Dir + "/db/*.sst")) {
		data := cluster.Must(os.ReadFile(name))
		if at := bytes.Index(data, []byte(numberedText(id.Seq()))); at >= 0 && (inLog || bytes.Contains(data, id[:])) {
			data[at] ^= 1
			must(os.WriteFile(name, data, 0o600))
		}
	}
}

// wantLostBlock checks that the posts are whole but for a few around the tenth, and returns how many those are.
func wantLostBlock(t *testing.T, messages []httpapi.Message, ids []shardline.ID, costly bool) (lost int) {
	t.Helper()
	for i, id := range ids {
		if m := messages[i]; m.Lost && m.Deleted && m.Seq == id.Seq() {
			lost++
		} else if m.ID != id || cluster.Payload(m) != numberedText(m.Seq) {
			t.Errorf("post %d has become %v, %.20q", id.Seq(), m.ID, cluster.Payload(m))
		}
	}
	if messages[9].Lost != costly || lost > 3 || lost > 0 && !costly {
		t.Errorf("a block of three posts has cost %d", lost)
	}
	return lost
}

func TestEveryReaderIsToldOfThePostsThatABadBlockInAnOnlyCopyHasCost(t *testing.T) {
	for name, harm := range map[string]struct{ logDropped, inLog bool }{
		"in the records": {logDropped: true}, "in the log too": {inLog: true}, "beside a sound log": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
			peer, survivor, talk := c.Peers[0], c.Leader(0), url.Values{"channel": {"talk"}}
			live := cluster.NewReader(t, peer, talk)
			var ids []shardline.ID
			for seq := range uint64(20) {
				ids = append(ids, sendSurely(t, peer, "talk", fmt.Sprint(seq), numberedText(seq+1)).ID)
			}
			awaitDeliveries(t, live, len(ids))
			if harm.logDropped {
				// A purge drops the log.
				purged := sendSurely(t, peer, "aside", "key", "purged text")
				cluster.Eventually(t, func() error { return peer.Client.Delete(patient(t), "aside", purged.ID) })
				awaitOffTheDisks(t, c, "purged text")
			}
			survivor.Terminate()
			survivor.Start() // Opening turns the write-ahead log into tables.
			survivor.Terminate()
			for _, bridge := range c.Bridges {
				if bridge != survivor {
					bridge.Kill()
					bridge.Wipe()
				}
			}
			spoilPost(survivor, ids[9], harm.inLog)
			for _, bridge := range c.Bridges {
				bridge.Launch()
				bridge.AwaitAnswer()
			}
			t.Log(c.Operate("network", "force", "0", "--survivor", survivor.Name, "--empty", "--yes"))
			ids = append(ids, sendSurely(t, peer, "talk", "next", numberedText(21)).ID)

			history, _ := cluster.History(t, peer, talk)
			costly := harm.logDropped || harm.inLog
			lost := wantLostBlock(t, history, ids, costly)
			awaitDeliveries(t, live, len(ids))
			late := cluster.NewReader(t, peer, url.Values{"channel": {"talk"}, "after": {"start"}})
			awaitDeliveries(t, late, len(ids))
			if resets := live.Notices(httpapi.EventReset); len(resets) > 0 || live.Deliveries()[20].ID != ids[20] || late.Deliveries()[9].Lost != costly {
				t.Errorf("a reader that had it all got %v, and a new one %+v", resets, late.Deliveries()[9])
			}
			export := cluster.Try(t, "", "export", "--dir", c.Dir)
			if costly {
				wantText(t, export.Stderr, fmt.Sprint(lost, " messages, of unknown users, were lost"))
			}
			if export.Err != nil || strings.Count(export.Stdout, `"lost":true`) != lost || strings.Count(export.Stdout, "<post") != len(ids)-lost {
				t.Errorf("the export ended with %v, and has %d posts", export.Err, strings.Count(export.Stdout, "<post"))
			}
		})
	}
}
