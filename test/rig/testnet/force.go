package testnet

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Visit is an operator's link to a bridge.
type Visit struct{ *link.Link }

// Visit opens one, and hands the bridge the network's map.
func (n *Network) Visit(t T, name string) Visit {
	t.Helper()
	key, to := identity.Generate(), n.Map.Named(name)
	grant, err := access.Issue(n.Issuer, "operator", access.Grant{Identity: identity.Of(key), Operator: true}, n.clock(), time.Hour)
	check(t, err)
	endpoint, err := link.NewEndpoint(key, n.dial("operator"))
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), Patience)
	defer cancel()
	l, err := endpoint.Dial(ctx, to.Address, to.Key)
	check(t, err)
	t.Cleanup(l.Close)
	l.Send(&wire.Hello{Version: wire.Version, Network: n.Map.Network[:], Role: wire.Role_ROLE_GUEST, Grants: []string{access.SignPresence(n.Issuer, identity.Of(key)), grant}})
	l.Send(wire.SignedMap(n.Map.Signed))
	return Visit{l}
}

// Inspect asks the bridge how it is, and gives it a signed order unless that is empty.
func (v Visit) Inspect(t T, order string) (answer bridge.Inspection) {
	t.Helper()
	v.Send(&wire.Inspect{Order: order})
	for {
		frame, err := v.ReadWithin(Patience)
		check(t, err)
		if report := frame.GetReport(); report != nil {
			check(t, json.Unmarshal(report, &answer))
			return answer
		}
	}
}

// StopEpoch is the first half of a force: it hands every bridge a map that raises a shard's epoch.
func (n *Network) StopEpoch(t T, shard uint32, survivor string) {
	t.Helper()
	draft := *n.Map
	draft.Version, draft.Shards = draft.Version+1, slices.Clone(draft.Shards)
	forced := &draft.Shards[shard]
	forced.Epoch, forced.Survivor, forced.Forced, forced.Seen = forced.Epoch+1, survivor, draft.Version, 0
	var err error
	n.Map, err = netmap.Sign(draft, n.Key)
	check(t, err)
	for _, listed := range draft.Bridges {
		n.Visit(t, listed.Name)
	}
}

// Order returns the second half, for the survivor as it is now.
func (n *Network) Order(t T, shard uint32) bridge.Order {
	t.Helper()
	forced := n.Map.Shards[shard]
	// With an order, even one that it refuses, a bridge answers without first probing the others.
	survivor := n.Visit(t, forced.Survivor).Inspect(t, "none")
	return bridge.Order{
		Processes: map[string]string{forced.Survivor: survivor.Process}, Forced: forced.Forced,
		Shards: map[uint32]replica.Order{shard: {Epoch: forced.Epoch, LogEnd: survivor.Copies[shard]}},
	}
}

// BeginEpoch gives the survivor that order, over a link that stays open.
func (n *Network) BeginEpoch(t T, shard uint32) Visit {
	t.Helper()
	signed, err := n.Order(t, shard).Sign(n.Key)
	check(t, err)
	visit := n.Visit(t, n.Map.Shards[shard].Survivor)
	if refusal := visit.Inspect(t, signed).Refusal; refusal != "" {
		t.Fatal(refusal)
	}
	return visit
}
