package group

import (
	"context"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// An inquiry has a link of its own, since its two ends need share no shard. When a whole network starts, a bridge
// dials and accepts about three for each of the network's shards.

// inquire belongs to the loop.
func (s *seat) inquire(inquiry replica.Inquiry) {
	bridge := s.netmap.WithKey(inquiry.To)
	if bridge == nil {
		s.core.InquiryEnded(inquiry, nil)
		return
	}
	s.running.Go(func() {
		var answer *savepb.Packet
		err := s.consult(bridge, func(t transfer) (err error) {
			t.link.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: s.shard, Kind: &savepb.Packet_Inquiry{Inquiry: true}})))
			answer, err = readPacket(t.link, deadTime)
			return err
		})
		if err != nil {
			answer = nil
			s.logger.Debug("a bridge does not say how far the shard had come", "other", bridge.Name, "error", err)
		}
		s.do(func() { s.core.InquiryEnded(inquiry, answer.GetRecollection()) })
	})
}

func (h *Host) answerInquiry(l *link.Link, shard uint32) {
	defer context.AfterFunc(h.ctx, l.Close)()
	answer := &savepb.Recollection{Mark: h.config.Mark(shard).Encode(), SeatRecord: h.recordOf(shard), Wall: uint64(chain.StampAt(h.config.Clock()))}
	answer.RolledBack = h.config.RolledBack != nil && h.config.RolledBack(shard)
	for _, term := range h.termsOf(shard) {
		answer.Terms = append(answer.Terms, term.Encode())
	}
	l.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: shard, Kind: &savepb.Packet_Recollection{Recollection: answer}})))
	// The asker closes the link, once it has that.
	_, _ = readPacket(l, deadTime)
}

func (h *Host) termsOf(shard uint32) []marks.Mark {
	if h.config.Terms == nil {
		return nil
	}
	return h.config.Terms(shard)
}

// recordOf returns the newest seat record that this bridge has of a shard, or nil.
func (h *Host) recordOf(shard uint32) *savepb.SeatRecord {
	if s := h.seat(shard); s != nil {
		return s.seating.Load().Encode()
	}
	h.storeMu.RLock()
	defer h.storeMu.RUnlock()
	if h.store == nil {
		return nil
	}
	record, err := h.store.Record(shard)
	if err != nil {
		return nil
	}
	return record.Encode()
}
