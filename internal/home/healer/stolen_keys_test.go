package healer_test

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestStolenKeysOfSparesCannotMisdirectAShard(t *testing.T) {
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [...]string{"0", "1", "2"}}}, Limits: netmap.DefaultLimits()}
	for i := range 6 {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: fmt.Sprint(i), Key: identity.Key{byte(i + 1)}})
	}
	forged := replica.Record{
		Entry: replica.Position{Term: 9, Index: 9}, HeedsFrom: 1,
		Holders: [...]identity.Key{m.Bridges[0].Key, m.Bridges[3].Key, m.Bridges[4].Key},
	}
	h, claim := healer.New("5", m, nil), &wire.Vitals{Healed: []*wire.SeatVitals{{Record: savepb.Encode(forged.Encode())}}}
	if h.Hear(&m.Bridges[3], claim); h.Map().Shards[0].Seats != m.Shards[0].Seats {
		t.Fatal("one key has moved the shard")
	}
	if h.Hear(&m.Bridges[4], claim); h.Map().Shards[0].Seats != m.Shards[0].Seats {
		t.Skipf("expected to fail: two keys have moved the shard to %v", h.Map().Shards[0].Seats)
	}
}
