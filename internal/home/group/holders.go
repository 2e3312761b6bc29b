package group

import (
	"slices"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Holding is a shard's seat record, by the bridges' names.
type Holding struct {
	Epoch uint32
	Index uint64
	// Names has "" for a vacant seat.
	Names [netmap.Seats]string
	// Current is set if the bridge's seat is in touch with a quorum.
	Current bool
}

// Holders returns the record under which this bridge runs a seat in the map's epoch, if it has one. A seat also shows as
// vacant while the bridge's log has a Vacate of it, from before that entry is sent or acknowledged.
func (h *Host) Holders(shard uint32) (_ Holding, known bool) {
	m, s := h.netmap.Load(), h.seat(shard)
	if s == nil {
		return Holding{}, false
	}
	status, seating := s.status(), s.seating.Load()
	if seating.Epoch != m.Shards[shard].Epoch || seating.Provisional() {
		return Holding{}, false
	}
	holding := Holding{seating.Epoch, seating.Entry.Index, namesOf(m, seating.Record), status.Cleared && !status.OutOfTouch}
	if seating.Vacating != replica.Nobody {
		holding.Names[seating.Vacating] = ""
	}
	return holding, true
}

// Heard returns the record that a bridge's map has of a shard which has healed itself, or the zero one.
func Heard(m *netmap.Map, shard uint32) Holding {
	record, _ := replica.ParseRecord([]byte(m.Shards[shard].Real.Record))
	return Holding{Epoch: record.Epoch, Index: record.Entry.Index, Names: namesOf(m, record)}
}

func namesOf(m *netmap.Map, record replica.Record) (names [netmap.Seats]string) {
	for seat, key := range record.Holders {
		names[seat] = nameOf(m, key)
	}
	return names
}

// nameOf gives a retired bridge's key for its name, and "" for the zero key.
func nameOf(m *netmap.Map, key identity.Key) string {
	if key == (identity.Key{}) {
		return ""
	} else if bridge := m.WithKey(key); bridge != nil {
		return bridge.Name
	}
	return key.String()
}

// followSeating belongs to the loop, and comes before the core's output is performed. It reports whether anything has changed.
func (s *seat) followSeating() bool {
	seating, before := s.core.Seating(), s.seating.Load()
	if seating == *before {
		return false
	}
	s.seating.Store(new(seating))
	s.nameHolders(before.Record)
	signal(s.host.reseated)
	if seating.Entry != before.Entry && seating.Entry.Index > 0 {
		s.logger.Info("the seats have changed", "holders", s.names, "index", seating.Entry.Index)
	}
	return true
}

// nameHolders keeps the name of a holder that the map has retired, since acks may still give it.
func (s *seat) nameHolders(before replica.Record) {
	for seat, key := range s.seating.Load().Holders {
		if key != before.Holders[seat] || s.netmap.WithKey(key) != nil {
			s.names[seat] = nameOf(s.netmap, key)
		}
	}
	s.desk.SetMap(s.names, s.netmap.Limits)
}

// reportRefusals belongs to the loop.
func (s *seat) reportRefusals() {
	for _, key := range s.seating.Load().Holders {
		if s.netmap.WithKey(key) == nil && slices.Contains(s.netmap.Retired, key) || s.host.links.refuses(key) {
			s.core.Refused(key)
		}
	}
}

// others returns the bridges that hold the shard's other seats.
func (s *seat) others() (others []*netmap.Bridge) {
	m := s.host.netmap.Load()
	holders := s.seating.Load().Record
	if holders.Epoch < m.Shards[s.shard].Epoch {
		holders = replica.FirstRecord(replica.LayoutOf(m, s.shard))
	}
	for _, key := range holders.Holders {
		if bridge := m.WithKey(key); bridge != nil && key != s.host.self {
			others = append(others, bridge)
		}
	}
	return others
}

// contacts returns the keys of those that have a part in the shard.
func (s *seat) contacts() []identity.Key {
	seating := s.seating.Load()
	return slices.Concat(seating.Holders[:], seating.Wanted[:], []identity.Key{seating.Away, seating.Invited})
}

// ShowRecord sets all that follows from a shard's seat record.
func (s *Status) ShowRecord(m *netmap.Map, shard uint32, record replica.Record) {
	s.Holders, s.HoldersSince, s.Away, s.Done = namesOf(m, record), record.Entry.Index, nameOf(m, record.Away), 0
	listed, unseated := m.Shards[shard].Listed(), func(name string) bool { return !record.Names(m.Named(name).Key) }
	if asked := m.Shards[shard].Asked(); !record.Heeds(asked) || !slices.ContainsFunc(listed[:], unseated) {
		s.Done = asked
	}
}

func (s *seat) showHolders(status *Status) {
	seating := s.seating.Load()
	status.ShowRecord(s.netmap, s.shard, seating.Record)
	status.Holders, status.Newcomer = s.names, nameOf(s.netmap, seating.Move.To)
	status.Leaving = !slices.Contains(seating.Wanted[:], s.host.self)
	status.Copying = s.copying()
	if seating.Vacating != replica.Nobody {
		status.Vacating = s.names[seating.Vacating]
	}
	if status.Waiting == replica.WaitingForInvited {
		status.Waiting += ", " + nameOf(s.netmap, seating.Invited)
	}
}
