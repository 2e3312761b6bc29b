package group

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// acceptAsOldRelease passes a link on, but tells no heads until the seat is cleared.
func acceptAsOldRelease(h *Host, outer *link.Link) {
	inner, served := link.Pipe(outer.Remote)
	go h.Accept(served, nil)
	pass := func(from, to *link.Link) {
		defer to.Close()
		_ = from.Serve(func(frame *wire.Frame) error {
			var packet savepb.Packet
			switch kind := frame.Kind.(type) {
			case *wire.Frame_Ping:
				to.Send(kind.Ping)
			case *wire.Frame_Beat:
				to.Send(kind.Beat)
			case *wire.Frame_Group:
				if must(0, packet.UnmarshalVTUnsafe(kind.Group)); packet.GetMend() != nil && !h.Status()[0].Cleared {
					return os.ErrClosed
				}
				to.Send(wire.Group(slices.Clone(kind.Group)))
			}
			return nil
		})
	}
	go pass(inner, outer)
	pass(outer, inner)
}

func TestTwoSeatsThatAreUpgradedBesideAnOldEmptyOneAnswer(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 3)
	ids, empty := []chain.ID{c.save("club", "a", nil)}, c.nodes[2]
	c.wantHistory("club", ids, c.nodes...)
	for _, n := range c.nodes[:2] {
		c.await(n.name+" to drop its log", func() bool { return n.host.Load().seat(0).forgetLog(1) })
	}
	c.stop(c.nodes...)
	c.nodes[0].spoil()
	c.nodes[1].spoil()
	must(0, os.RemoveAll(empty.dir))
	empty.old.Store(true)
	c.start(c.nodes...)
	c.wantHistory("club", ids, c.nodes...)
}

// This is expected to fail. Only the stall is excused, and the third bridge's upgrade must end it.
func TestTwoSeatsThatAreUpgradedBesideAnOldLaggingOneAnswer(t *testing.T) {
	t.Parallel()
	const entry = "journal/bugs/leaders-double-upgrade-beside-lagging.md"
	c := startOnDisk(t, 3)
	ids, lagging := []chain.ID{c.save("club", "a", nil)}, c.nodes[2]
	c.wantHistory("club", ids, c.nodes...)
	c.stop(lagging)
	ids = append(ids, c.save("club", "b", nil), c.save("club", "c", nil))
	c.wantHistory("club", ids, c.nodes[:2]...)
	for _, n := range c.nodes[:2] {
		applied := n.host.Load().Status()[0].Applied
		c.await(n.name+" to drop its log", func() bool { return n.host.Load().seat(0).forgetLog(applied) })
	}
	c.stop(c.nodes[:2]...)
	c.nodes[0].spoil()
	c.nodes[1].spoil()
	lagging.old.Store(true)
	c.start(c.nodes...)
	time.Sleep(3 * mendRest)
	stalled := !slices.ContainsFunc(c.nodes, func(n *node) bool { return n.host.Load().Status()[0].Cleared })

	c.stop(lagging)
	lagging.old.Store(false)
	c.start(lagging)
	c.wantHistory("club", ids, c.nodes...)
	if !stalled {
		t.Fatal("the bug of " + entry + " has not shown")
	}
	t.Skip("expected to fail, see " + entry + ": no seat was cleared")
}
