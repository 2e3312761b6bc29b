package operate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Holders returns the bridges in a shard's seats, with "" for a vacant one, by the newest record that any bridge reports.
func (s Survey) Holders(m *netmap.Map, shard uint32) [netmap.Seats]string {
	return s.newestRecord(m, shard).Holders
}

func (s Survey) newestRecord(m *netmap.Map, shard uint32) group.Status {
	newest := group.Status{Holders: m.Shards[shard].Seats}
	for _, report := range s {
		seat := report.Seat(shard)
		if seat == nil || seat.Epoch != m.Shards[shard].Epoch || seat.Holders == [netmap.Seats]string{} {
			continue
		}
		// A bridge that knows no record yet repeats the map.
		if seat.HoldersSince > newest.HoldersSince || seat.HoldersSince == newest.HoldersSince && seat.Applied > 0 {
			newest = seat.Status
		}
	}
	// The holders may all be down, and every bridge hears of a healing.
	for _, report := range s {
		if heard := report.heard[shard]; heard.Epoch == m.Shards[shard].Epoch && heard.Entry.Index > newest.HoldersSince {
			newest.ShowRecord(m, shard, heard)
		}
	}
	return newest
}

// InForce returns a copy of the map whose seats are where the shards have put them, or are about to at the operator's request.
func (s Survey) InForce(m *netmap.Map) *netmap.Map {
	held := *m
	held.Shards = slices.Clone(m.Shards)
	for number, shard := range m.Shards {
		if record := s.newestRecord(m, uint32(number)); shard.Asked() <= max(shard.Forced, record.Done) {
			held.Shards[number] = withMembers(m, shard, append(record.Holders[:], record.Away))
		}
	}
	return &held
}

// withMembers leaves each of the map's bridges in its place until a member needs that. So every seat keeps a name.
func withMembers(m *netmap.Map, shard netmap.Shard, members []string) netmap.Shard {
	for _, member := range members {
		seat := slices.IndexFunc(shard.Seats[:], func(name string) bool { return !slices.Contains(members, name) })
		if seat >= 0 && m.Named(member) != nil && !slices.Contains(shard.Seats[:], member) {
			shard.Reseat(m, seat, member)
		}
	}
	return shard
}

// Involved returns the bridges that the map wants in a shard, and then those that have yet to leave it.
func (s Survey) Involved(m *netmap.Map, shard uint32) []string {
	names := slices.Clone(m.Shards[shard].Seats[:])
	for _, holder := range s.Holders(m, shard) {
		if holder != "" && !slices.Contains(names, holder) {
			names = append(names, holder)
		}
	}
	return names
}

// stall names the bridges that a shard without a quorum waits for, or returns "".
func (s Survey) stall(m *netmap.Map, shard uint32) string {
	holders := s.Holders(m, shard)
	down := slices.DeleteFunc(slices.Clone(holders[:]), func(name string) bool { return name == "" || s.Of(name).Status != nil })
	if len(down) == 0 || s.runs(m, shard) {
		return ""
	}
	cause := ""
	if slices.Contains(holders[:], "") {
		cause = ", since its third seat is vacant"
	}
	for _, name := range holders {
		if seat := s.Of(name).Seat(shard); seat != nil && seat.Vacating != "" && !slices.Contains(down, seat.Vacating) {
			cause = ", since it had begun to vacate the seat of " + seat.Vacating
		}
	}
	return fmt.Sprintf("shard %d waits for %s%s: start what is down, or force the shard", shard, strings.Join(down, " and "), cause)
}
