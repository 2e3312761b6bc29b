package group

import (
	"context"
	"sync"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A force can unseat bridges that were given up for dead, and have since come back and saved messages. So the survivor
// asks each once for its copy, just before it begins the epoch. It cannot wait for one that does not answer.

// askUnseated belongs to the loop.
func (s *seat) askUnseated() {
	take := s.core.WantedCopies()
	if take == nil || s.asking {
		return
	}
	s.asking = true
	m, names := s.netmap, s.layout.Unseated
	s.running.Go(func() {
		copies := make([]*savepb.Copy, len(names))
		var all sync.WaitGroup
		for i, name := range names {
			if bridge := m.Named(name); bridge != nil {
				all.Go(func() { copies[i] = s.copyAt(bridge, m.Shards[s.shard].Epoch) })
			}
		}
		all.Wait()
		s.do(func() {
			s.asking = false
			take(copies)
		})
	})
}

// copyAt returns nil if a bridge does not say.
func (s *seat) copyAt(bridge *netmap.Bridge, epoch uint32) (held *savepb.Copy) {
	err := s.consult(bridge, func(t transfer) error {
		t.link.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: s.shard, Kind: &savepb.Packet_Mend{Mend: &savepb.Mend{Epoch: epoch, OnlyCopy: true}}})))
		answer, err := readPacket(t.link, deadTime)
		held = answer.GetCopy()
		return err
	})
	if err != nil {
		s.logger.Info("a bridge that the force has unseated does not say what it holds", "bridge", bridge.Name, "error", err)
	}
	return held
}

// serveOutsider takes the first packet of a link whose two ends need share no shard. It reports false for any other.
func (h *Host) serveOutsider(l *link.Link, packet *savepb.Packet) bool {
	switch mend := packet.GetMend(); {
	case packet.GetMerge() != nil:
		h.serveMerges(l, packet)
	case mend.GetOnlyCopy():
		defer context.AfterFunc(h.ctx, l.Close)()
		if copies, _ := h.Copies(); copies != nil {
			l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: packet.Shard, Kind: &savepb.Packet_Copy{Copy: replica.EncodeCopy(copies[packet.Shard])}})))
			// The asker closes the link, once it has that.
			_, _ = readPacket(l, deadTime)
		}
	default:
		return false
	}
	return true
}
