package serving

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAllOfAUsersDevicesJoinChannelsThatAreFedWithoutAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		srv, m := bareServer(t), &netmap.Map{Limits: netmap.DefaultLimits(), Shards: make([]netmap.Shard, 1)}
		srv.Maps.current.Store(m)
		srv.Feeds = feed.NewReader("bare", m, effects{srv.Hub, srv})
		s := &session{server: srv, ctx: t.Context(), budget: newUserBudgets().of("service")}
		fed, others := make([]*wire.Want, wire.MaxChannels), make([]*wire.Want, wire.MaxChannels)
		for i := range fed {
			fed[i], others[i] = &wire.Want{Channel: strconv.Itoa(i)}, &wire.Want{Channel: strconv.Itoa(-1 - i)}
			srv.Feeds.Follow(fed[i].Channel, false)
		}
		for range 64 {
			if wait, problem := s.payForJoins(wire.Wrap(&wire.Join{Wants: fed})); problem != nil || wait > 0 {
				t.Fatalf("after %v: %v", wait, problem)
			}
		}
		if wait, _ := s.payForJoins(wire.Wrap(&wire.Join{Wants: others})); wait < 900*time.Millisecond {
			t.Errorf("channels that need a feed waited only %v", wait)
		}
	})
}
