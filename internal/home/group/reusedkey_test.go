package group

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAShorterRetentionFreesALastingKeyForNoEarlierAttempt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "a", []byte("one"))
	lost := made("a", 1, 0)
	c.await("the key to last", func() bool {
		ack := c.send(made("a", 1, 0))
		return ack.Problem.GetKeyLasts() && ack.TimeMs > lost.Content.MadeMs
	})
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	wantTurnedAway := func(by string) {
		var ack *wire.Ack
		c.await("the key to be free", func() bool {
			ack = c.send(lost)
			return ack.Problem.GetCode() != wire.Code_CODE_KEY_REUSED
		})
		if ack.Problem.GetCode() != wire.Code_CODE_EXPIRED {
			t.Fatalf("%s answered %v", by, ack)
		}
	}
	wantTurnedAway("the leader")
	c.stop(c.awaitLeader())
	wantTurnedAway("the next leader")
}

func TestAKeyThatIsAboutToExpireDoesNotLast(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 32 })
	c.save("club", "a", []byte("one"))
	c.await("an answer with a time, and no promise", func() bool {
		ack := c.send(made("a", 1, 0))
		if ack.Problem == nil {
			t.Fatal("the key was said to last until it was free")
		}
		return ack.Problem.Code == wire.Code_CODE_KEY_REUSED && ack.TimeMs != 0 && !ack.Problem.KeyLasts
	})
}
