package group

import (
	"crypto/rand"
	"testing"

	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestNoSeatDeletesByARetentionThatItsMapDoesNotHave(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first := c.save("club", "first", nil)
	draft := *c.netmap
	draft.Version, draft.Limits.RetentionSeconds = draft.Version+1, 1
	leader := c.leader(0)
	leader.host.Load().SetMap(must(netmap.Sign(draft, c.network)))
	c.await("the first message to be due", func() bool {
		return c.save("other", rand.Text(), nil).Stamp().UnixMilli() > first.Stamp().UnixMilli()+2000
	})
	for _, n := range c.nodes {
		if cutoff := n.host.Load().seat(0).disk.Cutoff().All; cutoff > first.Stamp() {
			t.Errorf("%s deletes what is from before %v", n.name, cutoff.Time())
		}
	}
	c.netmap = &draft
	c.publish(func(*netmap.Map) {})
	c.await("it to expire once all agree", func() bool { return c.locate(leader, &wire.Query{Channel: "club"}).ExpiredThrough == 1 })
}

func TestAChannelsOwnRetentionWaitsUntilTheSeatsHaveTheSame(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	first := c.save("club", "first", nil)
	c.save("other", "first", nil)
	draft := *c.netmap
	draft.Version, draft.Retentions = draft.Version+1, netmap.Retentions{{Scope: expiry.Scope{Name: "club"}, Seconds: 1}}
	leader := c.leader(0)
	leader.host.Load().SetMap(must(netmap.Sign(draft, c.network)))
	c.await("the first message to be due", func() bool {
		return c.save("other", rand.Text(), nil).Stamp().UnixMilli() > first.Stamp().UnixMilli()+2000
	})
	if cutoff := leader.host.Load().seat(0).disk.Cutoff(); !cutoff.IsZero() {
		t.Errorf("the leader alone has logged the cutoff %+v", cutoff)
	}
	c.netmap = &draft
	c.publish(func(*netmap.Map) {})
	c.await("it to expire once all agree", func() bool { return c.locate(leader, &wire.Query{Channel: "club"}).ExpiredThrough == 1 })
	if span := c.locate(leader, &wire.Query{Channel: "other"}); span.ExpiredThrough != 0 {
		t.Errorf("another channel has expired: %v", span)
	}
}
