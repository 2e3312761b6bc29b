package access

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A revocation is confirmed once two present holders of every shard have saved it, since no message is saved without one
// of those two, and bans go ahead of all else on every link between bridges. No shard is excused, since no error shows that
// a bridge is not running. One that a revocation has missed still gets it before it starts, if Most have saved it.

// Seatings says for each shard who holds its seats.
//
// A bridge names them after it has saved a ban, and leaves out a holder whose seat it has begun to vacate. The first
// of two holders to be vacated needs the other's log for that. So if both saved the ban and named each other, it
// reaches the third ahead of the change, and two holders have it from then on.
type Seatings []*wire.Seating

// SeatingsIn returns those of somebody who knows only a map.
func SeatingsIn(m *netmap.Map) (all Seatings) {
	for _, shard := range m.Shards {
		all = append(all, &wire.Seating{Epoch: shard.Epoch, Unknown: true})
	}
	return all
}

// With adds what another bridge knows. A shard's later seating wins, and of the same one, only the holders that both name.
func (s Seatings) With(others Seatings) Seatings {
	s = slices.Clone(s)
	for i, other := range others[:min(len(others), len(s))] {
		own := s[i]
		switch order := cmp.Or(cmp.Compare(other.Epoch, own.Epoch), cmp.Compare(other.Index, own.Index)); {
		case order > 0 || order == 0 && own.Unknown:
			s[i] = other
		case order == 0 && !other.Unknown:
			agreed := slices.DeleteFunc(slices.Clone(own.Holders), func(name string) bool { return !slices.Contains(other.Holders, name) })
			s[i] = &wire.Seating{Epoch: own.Epoch, Index: own.Index, MapVersion: max(own.MapVersion, other.MapVersion), Holders: agreed}
		}
	}
	return s
}

// OrMap takes the map's seats for each shard of whose epoch nobody has a record.
func (s Seatings) OrMap(m *netmap.Map) Seatings {
	s = slices.Clone(s)
	for i, shard := range m.Shards {
		if s[i].Epoch < shard.Epoch || s[i].Epoch == shard.Epoch && s[i].Unknown {
			s[i] = &wire.Seating{Epoch: shard.Epoch, Holders: shard.Seats[:]}
		}
	}
	return s
}

// Certain leaves out both bridges of a move, unless a seat in touch with a quorum has named the holders since. The map
// does not say whether a move has been carried out, and a bridge that was cut off or has gone back can have missed several.
func (s Seatings) Certain(m *netmap.Map) Seatings {
	s = s.OrMap(m)
	for i, shard := range m.Shards {
		if s[i].MapVersion >= slices.Max(shard.Since[:]) {
			continue
		}
		s[i] = &wire.Seating{Epoch: s[i].Epoch, Index: s[i].Index, Holders: slices.DeleteFunc(slices.Clone(s[i].Holders), func(name string) bool {
			seat := slices.Index(shard.Seats[:], name)
			return seat < 0 || shard.Since[seat] > max(shard.Seen, shard.Forced)
		})}
	}
	return s
}

// Unreached lists the shards that keep a revocation from being confirmed.
func (s Seatings) Unreached(m *netmap.Map, saved Bridges) []uint32 {
	return s.withoutQuorum(m, s.Certain(m), saved)
}

// withoutQuorum lists the shards in which fewer than two of the counted holders have saved a ban. A shard may have healed itself,
// which no map shows. So if no seat in touch with a quorum has named its holders, the bridges that have not had their say
// must be too few to run a shard.
func (s Seatings) withoutQuorum(m *netmap.Map, counted Seatings, saved Bridges) (shards []uint32) {
	heard := 0
	for _, bridge := range m.Bridges {
		if saved[bridge.Name] {
			heard++
		}
	}
	for i, shard := range counted {
		if !saved.Quorum(shard) || s[i].MapVersion == 0 && len(m.Bridges)-heard > netmap.Seats/2 {
			shards = append(shards, uint32(i))
		}
	}
	return shards
}

// Bridges is a set of them, by name.
type Bridges map[string]bool

func (b Bridges) in(shard *wire.Seating) (holders int) {
	for _, name := range shard.Holders {
		if b[name] {
			holders++
		}
	}
	return holders
}

// Quorum reports whether they hold most of a shard's seats, vacant ones included.
func (b Bridges) Quorum(shard *wire.Seating) bool { return b.in(shard) > netmap.Seats/2 }

// All reports whether they hold every seat that is not vacant.
func (b Bridges) All(s Seatings) bool {
	return !slices.ContainsFunc(s, func(shard *wire.Seating) bool { return b.in(shard) < len(shard.Holders) || !b.Quorum(shard) })
}

// Most reports whether they are over half of the seated bridges, or half with the first seat of shard 0 among them.
// As in a command's majority, a bridge counts while its seat is vacant, and no longer once healing has moved that.
func (b Bridges) Most(m *netmap.Map) bool {
	seated, in := Bridges{}, 0
	for _, shard := range m.Shards {
		for _, name := range shard.Seats {
			if !seated[name] && b[name] {
				in++
			}
			seated[name] = true
		}
	}
	return 2*in > len(seated) || 2*in == len(seated) && b[m.Shards[0].Seats[0]]
}
