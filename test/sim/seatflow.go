package sim

import (
	"github.com/shardline/shardline/internal/link/schedule"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

var groupFrame = &wire.Frame{Kind: &wire.Frame_Group{}}

// seatLink leads from a seat to another of its shard.
type seatLink struct {
	from *home
	to   identity.Key
}

// seatFlow is what a bridge keeps for one.
type seatFlow struct {
	schedule.Flow
	queued []func(other *home)
}

// tellSeat is home.tell for a message of so many bytes. As in the product, those of a full bridge share their writes.
func (s *scheduler) tellSeat(from *home, to identity.Key, bytes int, take func(other *home)) {
	f := s.seatFlows[seatLink{from, to}]
	if f == nil {
		f = &seatFlow{Flow: schedule.NewTrunk()}
		s.seatFlows[seatLink{from, to}] = f
	}
	write := func() {
		queued := f.queued
		_, overtaken := f.Wrote(s.host.clock(), s.Holding())
		s.Cancel(overtaken)
		f.queued = nil
		from.tell(to, func(other *home) {
			for _, take := range queued {
				take(other)
			}
		})
	}
	f.queued = append(f.queued, take)
	f.Queued(groupFrame, bytes)
	switch job, waits := f.Plan(s.host.clock(), s.Holding(), s.Delay()); {
	case !waits:
		write()
	case job != nil:
		job.Run = write
		s.Add(s.host.clock(), job)
		s.arm()
	}
}
