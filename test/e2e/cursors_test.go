package e2e

import (
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestIDsOfACatchUpOfManyChannelsAreShortAndResumeExactly(t *testing.T) {
	t.Parallel()
	const channels, each = 500, 40
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 2})
	query, began := url.Values{"after": {"start"}}, time.Now().Add(-time.Minute)
	for i := range channels {
		query.Add("channel", fmt.Sprint("club-", i))
	}
	for round := range each / 2 {
		writer := c.Open(c.Options(fmt.Sprint("writer-", round)))
		var sends []*shardline.Pending
		for i := range 2 * channels {
			sends = append(sends, writer.SendAsync(query["channel"][i%channels], []byte(strings.Repeat("chat ", 40))))
		}
		for i, send := range sends {
			cluster.Eventually(t, func() error {
				_, err := send.Wait(patient(t))
				if err != nil {
					send = writer.SendAsync(query["channel"][i%channels], []byte(strings.Repeat("chat ", 40)), shardline.WithKey(send.Key()))
				}
				return err
			})
		}
		must(writer.Close())
	}
	catchUpInLegs(t, c, query, channels*each)
	query.Set("after", chain.FirstIDAt(began).String())
	catchUpInLegs(t, c, query, channels*each)
}

// catchUpInLegs resumes on alternate peers, and gives the query's after only the first time.
func catchUpInLegs(t *testing.T, c *cluster.Cluster, query url.Values, total int) {
	seen, place, got, idBytes, dataBytes := map[string]uint64{}, "", 0, 0, 0
	for leg := 0; got < total; leg++ {
		events := cluster.Must(c.Peers[leg%2].Client.Events(patient(t), query, place))
		for end := min(got+3001, total); got < end; {
			event := cluster.Must(events.Next())
			if event.Kind != httpapi.EventMessage {
				continue
			}
			var message httpapi.Message
			must(json.Unmarshal(event.Data, &message))
			if seen[message.Channel]++; seen[message.Channel] != message.Seq {
				t.Fatalf("leg %d gave %s #%d in place of #%d", leg, message.Channel, message.Seq, seen[message.Channel])
			}
			place, got, idBytes, dataBytes = event.ID, got+1, idBytes+len(event.ID), dataBytes+len(event.Data)
		}
		must(events.Close())
		query.Del("after")
	}
	t.Logf("an event has %d bytes of id and %d of data", idBytes/got, dataBytes/got)
	if idBytes > dataBytes {
		t.Error("the ids are most of the stream")
	}
}

func TestAWideStreamThatBeganAheadOfItsHomesResumesExactly(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, query := c.Peers[0], wideQuery(time.Now().Add(time.Hour))
	sendSurely(t, peer, "club-0", "old", "old")
	events := cluster.Must(peer.Client.Events(patient(t), query, ""))
	ready := cluster.Must(events.Next())
	must(events.Close())
	for _, channel := range []string{"club-0", "club-1"} {
		sendSurely(t, peer, channel, "missed", "missed")
	}
	events = cluster.Must(peer.Client.Events(patient(t), query, ready.ID))
	defer events.Close()
	var got []string
	for caughtUp := 0; caughtUp < len(query["channel"]); {
		switch event := cluster.Must(events.Next()); event.Kind {
		case httpapi.EventCaughtUp:
			caughtUp++
		case httpapi.EventMessage:
			var message httpapi.Message
			must(json.Unmarshal(event.Data, &message))
			got = append(got, fmt.Sprint(message.Channel, " #", message.Seq))
		}
	}
	if slices.Sort(got); !slices.Equal(got, []string{"club-0 #2", "club-1 #1"}) {
		t.Errorf("it resumed with %q", got)
	}
}

func TestAWideStreamOfAStalledShardIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	eachNode(c.Bridges, (*cluster.Node).Kill)
	began := time.Now()
	if _, err := c.Peers[0].Client.Events(patient(t), wideQuery(began), ""); err == nil || time.Since(began) > 15*time.Second {
		t.Errorf("it gave %v after %v", err, time.Since(began))
	}
}

func wideQuery(after time.Time) url.Values {
	query := url.Values{"after": {chain.FirstIDAt(after).String()}}
	for i := range 40 {
		query.Add("channel", fmt.Sprint("club-", i))
	}
	return query
}
