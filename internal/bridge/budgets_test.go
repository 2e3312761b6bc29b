package bridge

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAllOfAUsersDevicesJoinChannelsThatAreFedWithoutAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, m := bareBridge(t), &netmap.Map{Limits: netmap.DefaultLimits(), Shards: make([]netmap.Shard, 1)}
		b.netmap.Store(m)
		b.feeds = feed.NewReader("bare", m, effects{b.hub, b})
		s := &session{Bridge: b, ctx: t.Context(), budget: newUserBudgets().of("service")}
		fed, others := make([]*wire.Want, wire.MaxChannels), make([]*wire.Want, wire.MaxChannels)
		for i := range fed {
			fed[i], others[i] = &wire.Want{Channel: strconv.Itoa(i)}, &wire.Want{Channel: strconv.Itoa(-1 - i)}
			b.feeds.Follow(fed[i].Channel, false)
		}
		began := time.Now()
		for range 64 {
			if problem := s.payForJoins(fed); problem != nil || time.Since(began) > 0 {
				t.Fatalf("after %v: %v", time.Since(began), problem)
			}
		}
		if _ = s.payForJoins(others); time.Since(began) < 900*time.Millisecond {
			t.Errorf("channels that need a feed waited only %v", time.Since(began))
		}
	})
}

// This is expected to fail.
func TestAJoinThatWaitsForItsBudgetHoldsUpNoSend(t *testing.T) {
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		b, m := bareBridge(t), &netmap.Map{Limits: netmap.DefaultLimits(), Shards: make([]netmap.Shard, 1)}
		b.netmap.Store(m)
		b.feeds = feed.NewReader("bare", m, effects{b.hub, b})
		near, far := link.Pipe(identity.Key{})
		defer far.Close()
		s := &session{Bridge: b, link: near, ctx: t.Context(), budget: newUserBudgets().of("service")}
		wants := make([]*wire.Want, wire.MaxChannels)
		for i := range wants {
			wants[i] = &wire.Want{Channel: strconv.Itoa(i)}
		}
		// The user's other devices have spent the burst.
		s.budget.joins.AllowN(time.Now(), joinBurst)
		taken := make(chan time.Time)
		go func() {
			_ = near.Serve(func(frame *wire.Frame) error {
				if frame.GetSend() != nil {
					taken <- time.Now()
					return nil
				}
				return s.receive(1, frame)
			})
		}()
		began := time.Now()
		far.Send(&wire.Join{Wants: wants})
		far.Send(&wire.Send{Channel: "club"})
		waited = (<-taken).Sub(began)
	})
	if waited == 0 {
		t.Fatal("the bug of journal/bugs/joins-over-budget-block-link.md has not shown")
	}
	t.Skipf("expected to fail, see journal/bugs/joins-over-budget-block-link.md: the send waited %v", waited)
}
