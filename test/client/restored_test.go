package client_test

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/rig/testnet"
)

// hearAll runs a session until it falls quiet, and returns each channel's messages and resets.
func hearAll(t *testing.T, peer *shardline.Peer, s session) map[string][]string {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	story := map[string][]string{}
	_ = s(ctx, peer, func(e heard) bool {
		if e.kind == shardline.EventMessage || e.kind == shardline.EventReset {
			story[e.channel] = append(story[e.channel], fmt.Sprint(e.kind, " ", e.seq))
		}
		return true
	})
	return story
}

func streamOf(channels []string, after string) session {
	var from []httpapi.From
	for _, channel := range channels {
		from = append(from, httpapi.From{Channel: channel, After: &after})
	}
	return httpSessions(from)
}

// copyFolder copies a bridge's data folder while the bridge restarts. putBack restarts it on that copy.
func copyFolder(t *testing.T, n *testnet.Network, i int) (putBack func()) {
	copied := t.TempDir()
	n.Restart(t, i, func(c *bridge.Config) { must(0, os.CopyFS(copied, os.DirFS(c.Dir)))(t) })
	return func() {
		n.Restart(t, i, func(c *bridge.Config) {
			must(0, os.RemoveAll(c.Dir))(t)
			must(0, os.CopyFS(c.Dir, os.DirFS(copied)))(t)
		})
	}
}

func TestAReaderInAnEpochThatTheShardNeverHadKeepsWhatBothShare(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer, channels := n.Peer(t), []string{"club"}
		for i := range 39 {
			channels = append(channels, fmt.Sprint("quiet-", i))
		}
		for _, channel := range channels {
			post(t, peer, channel, 1, 3)
		}
		time.Sleep(time.Second)
		putBack := copyFolder(t, n, 0)
		n.AwaitReady(t)
		force(t, n, 0, "bridge-1")
		time.Sleep(15 * time.Second)
		lost := post(t, peer, "club", 4, 5)
		readers := map[string]session{
			"positions":              goSessions(map[string]shardline.Position{"club": shardline.Start()}),
			"positions from now":     goSessions(map[string]shardline.Position{"club": shardline.Now()}),
			"a stream":               streamOf(channels[:2], "start"),
			"a wide stream":          streamOf(channels, "start"),
			"a wide stream after ID": streamOf(channels, lost[1].ID.String()),
		}
		for message, err := range peer.History(t.Context(), shardline.Query{Channel: "club"}).Messages() {
			readers["a history's cursor"] = goSessions(map[string]shardline.Position{"club": shardline.At(must(message, err)(t).Cursor())})
		}
		names := slices.Sorted(maps.Keys(readers))
		for _, name := range names {
			hearAll(t, peer, readers[name])
		}
		isolate(n, "bridge-0")
		putBack()
		force(t, n, 0, "bridge-0")
		time.Sleep(15 * time.Second)
		post(t, peer, "club", 4, 4)
		for _, name := range names {
			story := hearAll(t, peer, readers[name])
			if !slices.Equal(story["club"], []string{"reset 3", "message 4"}) {
				t.Errorf("%s: got %v", name, story["club"])
			}
			for _, quiet := range channels[1:] {
				if got := story[quiet]; len(got) > 0 && !slices.Equal(got, []string{"reset 3"}) {
					t.Errorf("%s: %s lost nothing, and got %v", name, quiet, got)
					break
				}
			}
		}
	})
}
