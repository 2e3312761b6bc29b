package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A bridge that a force has unseated can come back with deletions that the survivor lacked. It has the leader
// save them again, once in each epoch and run, and takes turns with it over a link of its own:
//
//	former seat: the epoch of its copy, and some deletions, at first none
//	leader:      end, once they are saved, with the stamp at which that epoch was cut off
const returnInterval = time.Second

func (h *Host) keepReturningDeletions(ctx context.Context, s *store.Store) {
	done := map[uint32]uint32{}
	for pause := time.Duration(0); rest(ctx, pause); {
		m := h.netmap.Load()
		pause = returnInterval
		for shard := range uint32(len(m.Shards)) {
			epoch := m.Shards[shard].Epoch
			if done[shard] == epoch || m.WithKey(h.self) == nil || m.HasSeat(m.WithKey(h.self).Name, shard) || !h.config.Served(shard) {
				continue
			}
			if err := h.returnDeletions(ctx, s, m, shard); err == nil {
				done[shard] = epoch
			} else if pause = mendRest; ctx.Err() == nil {
				h.config.Logger.Info("the deletions in a former seat's data have yet to be saved again", "shard", shard, "error", err)
			}
		}
	}
}

func (h *Host) returnDeletions(ctx context.Context, s *store.Store, m *netmap.Map, shard uint32) (failures error) {
	epoch, held, err := s.Holds(shard)
	if err != nil || !held || epoch >= m.Shards[shard].Epoch {
		return err
	}
	for _, seat := range m.Seated(shard) {
		l, err := h.links.dial(ctx, seat.Address, seat.Key)
		if err == nil {
			stop := context.AfterFunc(ctx, l.Close)
			err = returning{l, shard, m.Shards[shard].Epoch, epoch}.passAll(s)
			stop()
			l.Close()
		}
		if errors.Is(err, store.ErrRotten) {
			h.config.Logger.Warn("a former seat's data is damaged, so the force may have undone some of its deletions", "shard", shard, "error", err)
			return nil
		} else if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", seat.Name, err))
	}
	return failures
}

// returning is a former seat's end of the link.
type returning struct {
	link                    *link.Link
	shard, epoch, copyEpoch uint32
}

func (r returning) passAll(s *store.Store) error {
	after, err := r.pass(nil)
	if err != nil {
		return err
	}
	pass := func(some []replica.Deletion) error {
		_, err := r.pass(some)
		return err
	}
	if err := s.EachDeletion(r.shard, after, deletionsPerPacket, pass); err != nil {
		return err
	}
	// Its last ones may be only in the log, which nothing applies here.
	disk, _, err := s.Load(r.shard)
	if err != nil {
		return err
	}
	logged, err := disk.LoggedDeletions()
	for some := range slices.Chunk(logged, deletionsPerPacket) {
		if err == nil {
			err = pass(some)
		}
	}
	return err
}

func (r returning) pass(deletions []replica.Deletion) (cutOffAt chain.Stamp, err error) {
	mend := &savepb.Mend{Epoch: r.epoch, Returned: &savepb.Returned{Epoch: r.copyEpoch, Deletions: encodeDeletions(deletions)}}
	r.link.Send(wire.Group(savepb.Encode(&savepb.Packet{Shard: r.shard, Kind: &savepb.Packet_Mend{Mend: mend}})))
	answer, err := readPacket(r.link, stallTime)
	if err == nil && answer.GetEnd() == nil {
		err = errors.New("its answer is of another kind")
	}
	return chain.Stamp(answer.GetEnd().GetStamp()), err
}

// takeReturned serves a link that has begun with a packet. It closes that unless this bridge leads the shard.
func (h *Host) takeReturned(l *link.Link, packet *savepb.Packet) {
	s := h.seat(packet.Shard)
	if s == nil {
		return
	}
	defer context.AfterFunc(s.ctx, l.Close)()
	var err error
	for err == nil && packet.GetMend().GetReturned() != nil && s.status().leads && h.netmap.Load().WithKey(l.Remote) != nil {
		var end chain.Stamp
		if end, err = s.saveReturned(packet.GetMend()); err != nil {
			s.logger.Info("cannot save a former seat's deletions yet", "error", err)
		} else if err = (transfer{s, l}).endTurn(nil, &savepb.Progress{Stamp: uint64(end)}); err == nil {
			packet, err = readPacket(l, stallTime)
		}
	}
}

func (s *seat) saveReturned(mend *savepb.Mend) (cutOffAt chain.Stamp, err error) {
	deletions, err := decodeDeletions(mend.Returned.Deletions)
	if err != nil {
		return 0, err
	}
	now, problem := s.await(s.ctx, 0, confirmTime)
	if problem == nil {
		problem = s.read(mend.Epoch, func() error { cutOffAt = s.disk.EndOf(mend.Returned.Epoch); return nil })
	}
	if problem != nil {
		return 0, problem
	}
	problems := make(chan *wire.Problem, len(deletions))
	for _, d := range deletions {
		send := d.Again(now.groupMs + eraseLife.Milliseconds())
		s.host.Save(s.shard, &wire.Send{Content: send, Epoch: mend.Epoch}, func(ack *wire.Ack) {
			if !ack.Held {
				problems <- ack.Problem
			}
		})
	}
	// With these the message is not here, or the key has since been used for another.
	moot := []wire.Code{wire.Code_CODE_INVALID, wire.Code_CODE_KEY_REUSED}
	for range deletions {
		if problem := <-problems; problem != nil && !slices.Contains(moot, problem.Code) {
			err = problem
		}
	}
	return cutOffAt, err
}
