package group

import (
	"context"
	"fmt"
	"net"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
)

// shipTo runs a seat's side of a snapshot against a receiver that holds nothing, and returns the packets with runs.
func shipTo(t *testing.T, s *seat, takesParcels bool) (parcels []*savepb.Packet) {
	near, far := linkPair(t)
	sender, receiver := s.over(near), s.over(far)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		sh := must(sender.beginShipment(nil))
		must(0, sh.finish(0, func() bool { return true }))
	}()
	must(0, receiver.send(&savepb.Packet{Kind: &savepb.Packet_End{End: &savepb.Progress{}}, TakesParcels: takesParcels}))
	must(receiver.readTurn(func(packet *savepb.Packet) error {
		parcels = append(parcels, proto.CloneOf(packet))
		return nil
	}))
	<-sent // The sender has a view open until then.
	return parcels
}

func linkPair(t *testing.T) (near, far *link.Link) {
	key, listener, accepted := identity.Generate(), must(net.Listen("tcp", "127.0.0.1:0")), make(chan *link.Link)
	defer listener.Close()
	endpoint := must(link.NewEndpoint(key, func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
	go func() { accepted <- must(endpoint.Accept(t.Context(), must(listener.Accept()))) }()
	near = must(endpoint.Dial(t.Context(), listener.Addr().String(), identity.Of(key)))
	far = <-accepted
	t.Cleanup(near.Close)
	t.Cleanup(far.Close)
	return near, far
}

func TestParcelsFitTheReceiverAndShareOnePage(t *testing.T) {
	t.Parallel()
	const posts, postBytes = 60, 10 << 10
	c := startCluster(t, 1)
	for i := range posts {
		c.save(fmt.Sprint("club", max(i-20, 0)), fmt.Sprint(i), make([]byte, postBytes))
	}
	leader := c.awaitLeader()
	c.history(leader, "club0")
	h := leader.host.Load()
	for _, each := range []struct {
		takesParcels                     bool
		others                           int32
		mostRuns, mostBytes, mostPackets int
	}{
		{true, 0, posts, chain.RunBytes, 3},
		{false, 0, 1, chain.RunBytes, 40},
		{true, 7, posts, chain.RunBytes / 8, posts / 3},
	} {
		// The last sender may still be counted.
		c.await("no transfer", func() bool { return h.shipments.CompareAndSwap(0, each.others) })
		parcels, records := shipTo(t, h.seat(0), each.takesParcels), 0
		h.shipments.Add(-each.others)
		for _, parcel := range parcels {
			runs := must(unpack(parcel))
			for _, next := range runs {
				records += next.Run.Len()
			}
			if len(runs) > each.mostRuns || parcel.SizeVT() > each.mostBytes+2*postBytes {
				t.Errorf("%+v: a packet has %d runs in %d bytes", each, len(runs), parcel.SizeVT())
			}
		}
		if records != posts || len(parcels) > each.mostPackets {
			t.Errorf("%+v: %d records came in %d packets", each, records, len(parcels))
		}
	}
}
