package group

import (
	"maps"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A bridge runs a seat of a shard while the map wants it there or the shard's record names it. It also starts one when
// another bridge takes it for a holder: see replica.NeedsSeat.

// arrangeSeats starts and stops seats accordingly.
func (h *Host) arrangeSeats() error {
	h.seating.Lock()
	defer h.seating.Unlock()
	m, seats := h.netmap.Load(), maps.Clone(*h.seats.Load())
	if err := h.keepMap(m); err != nil {
		return err
	}
	defer h.links.follow()
	defer h.seats.Store(&seats)
	for shard := range uint32(len(m.Shards)) {
		s := seats[shard]
		needed, err := h.needsSeat(m, shard, s)
		if err != nil {
			return err
		}
		if s != nil && needed && !s.outdated.Load() {
			s.do(func() { s.setMap(m) })
			continue
		}
		if s != nil {
			s.stop()
			delete(seats, shard)
		}
		if needed {
			started, err := startSeat(h, m, shard)
			if err != nil {
				return err
			}
			seats[shard] = started
		}
	}
	return h.findLeftovers(m, seats)
}

func (h *Host) needsSeat(m *netmap.Map, shard uint32, running *seat) (bool, error) {
	layout := replica.LayoutOf(m, shard)
	_, called := h.called.LoadAndDelete(shard)
	if called || layout.Wants(h.self) {
		return true, nil
	} else if running != nil {
		return !running.finished.Load() && running.seating.Load().Epoch >= layout.Epoch, nil
	}
	record, err := h.store.Record(shard)
	return record.Epoch == layout.Epoch && record.Names(h.self), err
}

// summon starts a seat for another bridge, which will repeat what it has sent.
func (h *Host) summon(shard uint32) {
	if int(shard) < len(h.netmap.Load().Shards) {
		h.called.Store(shard, true)
		signal(h.newMap)
	}
}

// answerStranger takes an envelope from a bridge with which this one shares no shard, as far as it knows. One of the
// two has an old record, or none. It reports whether there was anything to do.
func (h *Host) answerStranger(l *link.Link, packet *savepb.Packet) bool {
	switch s := h.seat(packet.Shard); {
	case s != nil:
		if e := packet.GetEnvelope(); e != nil && e.Kind == nil {
			// A bare record brings no message, so it need not wait for the sender's bans.
			h.deliver(l.Remote, packet)
		}
		l.Send(s.frame(&savepb.Envelope{SeatRecord: s.seating.Load().Encode()}))
	case replica.NeedsSeat(packet.GetEnvelope()):
		h.summon(packet.Shard)
	default:
		return false
	}
	return true
}

// noteFinished belongs to the loop. It has the supervisor stop a seat that has no more part in its shard.
func (s *seat) noteFinished() {
	finished := s.core.Finished()
	s.finished.Store(finished)
	if finished {
		signal(s.host.newMap)
	}
}
