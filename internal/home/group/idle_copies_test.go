package group

import (
	"context"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// beforeEachDial lets a test hold up or fail a node's new connections, from its next start.
func (n *node) beforeEachDial(before func(address string) error) {
	n.endpoint = must(link.NewEndpoint(n.key, func(ctx context.Context, address string) (net.Conn, error) {
		if err := before(address); err != nil {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
}

func TestAnEmptyNewcomerEndsNoDoubt(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	short, best, newcomer := c.nodes[:2], c.nodes[2], c.nodes[3]
	quiet := []chain.ID{c.save("quiet", "a", nil)}
	c.wantHistory("club", []chain.ID{c.save("club", "b", nil)}, c.nodes[:3]...)
	c.stop(c.nodes...)
	for _, n := range short {
		n.spoil("quiet")
		// The port of a stopped bridge refuses. A starved leader rightly takes minutes to give up on one that is only silent.
		n.beforeEachDial(func(address string) error {
			if address == best.listener.Addr().String() && best.host.Load() == nil {
				return syscall.ECONNREFUSED
			}
			return nil
		})
	}
	c.start(c.nodes...)
	c.awaitOperator(short...)
	c.stop(best)
	c.publish(func(m *netmap.Map) { m.Shards[0].Seats[2], m.Shards[0].Since[2] = newcomer.name, m.Version })
	third := func() string {
		holding, _ := short[0].host.Load().Holders(0)
		return holding.Names[2]
	}
	c.await("the seat to be vacated", func() bool { return third() != best.name })
	c.await("the newcomer to ask for the seat", func() bool {
		return slices.ContainsFunc(newcomer.host.Load().Status(), func(s Status) bool { return strings.Contains(s.Waiting, "to seat it") })
	})
	if time.Sleep(2 * mendRest); third() != "" {
		t.Fatalf("%s has the seat of the bridge that caused the doubt", third())
	}
	c.awaitOperator(short...)
	c.stop(short...)
	c.forceOnto(best, short[0], short[1])
	c.wantHistory("quiet", quiet, c.nodes[:3]...)
}

func TestADoubtOutlastsTheDiskThatCausedIt(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	short, best := c.nodes[:2], c.nodes[2]
	c.wantHistory("quiet", []chain.ID{c.save("quiet", "a", nil)}, c.nodes...)
	for _, n := range short {
		applied := n.host.Load().Status()[0].Applied
		c.await(n.name+" to drop its log", func() bool { return n.host.Load().seat(0).forgetLog(applied) })
	}
	c.stop(c.nodes...)
	for _, n := range short {
		n.spoil("quiet")
	}
	c.start(c.nodes...)
	c.awaitOperator(short...)
	c.stop(c.nodes...)
	// As when its volume is not mounted.
	must(0, os.Rename(best.dir, best.dir+".away"))
	c.start(c.nodes...)
	c.awaitLeader()
	time.Sleep(mendRest)
	for _, n := range short {
		if n.host.Load().Status()[0].Cleared {
			t.Errorf("an empty seat has ended the doubt of %s", n.name)
		}
	}
}

func TestARestoredCopyDoesNotExpireByARetentionThatWasUndone(t *testing.T) {
	t.Parallel()
	const wanted = "a post that the restore is for"
	c := startOnDisk(t, 4)
	former, backup := c.nodes[2], t.TempDir()+"/backup"
	ids := []chain.ID{c.save("club", "a", []byte(wanted))}
	c.wantHistory("club", ids, former)
	must(0, former.host.Load().Backup(t.Context(), backup))
	c.publish(func(m *netmap.Map) { m.Shards[0].Seats[2], m.Shards[0].Since[2] = c.nodes[3].name, m.Version })
	c.await("the seat to move", func() bool { return former.host.Load().seat(0) == nil })
	c.stop(former)
	former.dir = backup
	c.start(former)
	h := former.host.Load()
	c.await("the restored seat to stop", func() bool { return h.seat(0) == nil })
	// The holders keep the cutoff of a retention that the map no longer has.
	h.cutoffs.Store(uint32(0), toldCutoff{cutoff: expiry.Cutoff{All: ids[0].Stamp() + 1}})
	purge := func(retention time.Duration) {
		c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = int64(retention.Seconds()) })
		p := newStrayPurge(h, h.store)
		must(0, p.run(t.Context()))
	}
	purge(time.Hour)
	purge(0)
	c.stop(c.nodes...)
	c.forceOnto(former, c.nodes[0], c.nodes[1])
	if got := c.history(c.nodes[0], "club"); len(got) != 1 || string(got[0].Payload()) != wanted {
		t.Errorf("the channel has %q", got)
	}
}
