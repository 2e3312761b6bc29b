package healsim

import (
	"slices"

	"github.com/shardline/shardline/internal/home/healer"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
)

const (
	copyBytesASecond = 128 << 20
	// rivalSeconds is how long two leaders may copy to one bridge, before one of them has heard of the other.
	rivalSeconds = 5
)

// shard does what a real one would, once a second.
type shard struct {
	*world
	number        uint32
	record        replica.Record
	move          replica.Move
	leader        *bridge
	bytes, copied uint64
}

func (s *shard) copying() bool {
	for seat, key := range s.record.Holders {
		if holder := s.withKey(key); seat != s.move.Seat && holder.up() && holder.behind {
			return false
		}
	}
	to := s.withKey(s.move.To)
	return s.leader != nil && to.up() && (s.apart == nil || !s.apart(s.leader, to))
}

func (s *shard) step() {
	if s.elect(); s.leader == nil {
		return
	}
	vacancy, dead := s.record.Vacancy(), slices.IndexFunc(s.record.Holders[:], func(key identity.Key) bool { return !s.withKey(key).up() })
	switch {
	case vacancy == replica.Nobody && dead >= 0:
		s.change(dead, identity.Key{}, s.record.Holders[dead])
	case vacancy != replica.Nobody && s.withKey(s.record.Away).up() && !s.withKey(s.record.Away).refilling:
		s.change(vacancy, s.record.Away, identity.Key{})
	case !s.copying():
	case s.copied < s.bytes:
		s.copied += copyBytesASecond
		s.checkNoRival()
	case vacancy == replica.Nobody || vacancy == s.move.Seat:
		s.change(s.move.Seat, s.move.To, identity.Key{})
		s.record.HeedsFrom, s.move = s.netmap.Shards[s.number].Asked()+1, replica.Move{}
		s.done++
	}
}

func (s *shard) checkNoRival() {
	for _, other := range s.shards {
		if other != s && other.move.To == s.move.To && other.copying() && min(s.copied, other.copied) > rivalSeconds*copyBytesASecond {
			s.t.Fatalf("%s copies shards %d and %d at once", s.withKey(s.move.To).Name, s.number, other.number)
		}
	}
}

func (s *shard) elect() {
	var running []*bridge
	for _, key := range s.record.Holders {
		if s.withKey(key).up() {
			running = append(running, s.withKey(key))
		}
	}
	if len(running) < 2 {
		s.leader, s.move = nil, replica.Move{}
		return
	}
	running = slices.DeleteFunc(running, func(b *bridge) bool { return b.Key == s.move.From })
	if !slices.Contains(running, s.leader) {
		s.leader = running[s.rand.IntN(len(running))]
	}
	preferred := s.leader.healer.Map().Shards[s.number].Real.Leader
	if i := slices.IndexFunc(running, func(b *bridge) bool { return b.Name == preferred }); i >= 0 {
		s.leader = running[i]
	}
}

func (s *shard) change(seat int, holder, away identity.Key) {
	s.record.Holders[seat], s.record.Away = holder, away
	s.record.Entry.Index++
}

func (s *shard) obey(order healer.Order) {
	seat := s.record.SeatOf(order.From)
	if seat == replica.Nobody {
		seat = s.record.Vacancy()
	}
	if !order.Begins() {
		s.move = replica.Move{}
	} else if seat != replica.Nobody && !s.move.UnderWay() && !s.record.Names(order.To) {
		s.move, s.copied = replica.Move{Seat: seat, From: s.record.Members()[seat], To: order.To}, 0
		s.begun++
	}
}
