package group

import (
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Summary returns what a watcher is told of a channel, as far as this seat has applied an epoch's log.
func (h *Host) Summary(channel string, epoch uint32, preview bool) (summary follow.Summary, problem *wire.Problem) {
	shard := h.netmap.Load().Home(channel)
	s := h.seat(shard)
	if s == nil {
		return summary, notSeated(shard)
	}
	problem = s.readForClient(epoch, func() (err error) {
		summary, err = s.disk.Summary(channel, preview)
		return err
	})
	return summary, problem
}

// Breaks returns a shard's, as far as this seat has applied an epoch's log.
func (h *Host) Breaks(shard, epoch uint32) (breaks follow.Breaks, problem *wire.Problem) {
	s := h.seat(shard)
	if s == nil {
		return breaks, notSeated(shard)
	}
	problem = s.read(epoch, func() (err error) {
		breaks, err = s.disk.Breaks()
		return err
	})
	return breaks, problem
}
