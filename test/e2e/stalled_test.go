package e2e

import (
	"encoding/json"
	"errors"
	"net/url"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestAStreamOverAStalledShardServesTheRestAndMissesNothing(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 4})
	m, channels, healthy := c.Map(), c.Channels("talk"), uint32(1)
	seats := m.Shards[0].Seats
	for m.HasSeat(seats[0], healthy) && m.HasSeat(seats[1], healthy) {
		healthy++
	}
	peer := c.Peers[slices.IndexFunc(c.Peers, func(n *cluster.Node) bool { return cluster.Must(n.Client.Status(patient(t))).Shard == int(healthy) })]
	good, stalled, ledger := channels[healthy], channels[0], cluster.NewLedger(t)
	c.Node(seats[0]).Kill()
	c.Node(seats[1]).Kill()
	ledger.Post(peer, good)

	// A client that looks only for success must not take the stalled channel for an empty one.
	asked := cluster.Must(json.Marshal(httpapi.HeadsRequest{Channels: []string{stalled, good}}))
	heads := decoded[httpapi.Heads](newContract(t, peer).call(503, "POST /v1/heads", string(asked))).Heads
	if len(heads) != 2 || heads[0].Problem == nil || heads[0].Problem.Code != httpapi.CodeUnavailable || heads[1].Seq != 1 {
		t.Fatalf("the heads are %+v", heads)
	}
	again, err := peer.Client.Heads(patient(t), stalled, good)
	if problem, _ := errors.AsType[*httpapi.Problem](err); problem == nil || problem.Code != httpapi.CodeUnavailable ||
		len(again) != 2 || again[0].Problem == nil || again[0].Problem.Code != httpapi.CodeUnavailable || again[1] != heads[1] {
		t.Fatalf("the API's client gives %+v and %v", again, err)
	}
	reader := cluster.NewReader(t, peer, url.Values{"channel": {good, stalled}})
	ledger.Post(peer, good)
	awaitDeliveries(t, reader, 1)
	if notices := reader.Notices(httpapi.EventStalled); len(notices) != 1 || notices[0].Channel != stalled {
		t.Errorf("the stalled channels are %+v", notices)
	}
	reader.Leave()
	c.Node(seats[0]).Launch()
	c.Node(seats[1]).Start()
	ledger.Post(peer, stalled)
	reader.Resume(peer)
	awaitDeliveries(t, reader, 2)
	if got := reader.Deliveries(); len(got) != 2 || got[0].Seq != 2 || got[1].Channel != stalled {
		t.Errorf("the stream gave %+v", got)
	}
}
