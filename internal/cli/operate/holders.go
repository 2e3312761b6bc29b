package operate

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/netmap"
)

// Holders returns the bridges in a shard's seats, with "" for a vacant one, by the newest record that any bridge reports.
func (s Survey) Holders(m *netmap.Map, shard uint32) [netmap.Seats]string {
	holders, since := m.Shards[shard].Seats, uint64(0)
	for _, report := range s {
		seat := report.Seat(shard)
		if seat == nil || seat.Epoch != m.Shards[shard].Epoch || seat.Holders == [netmap.Seats]string{} {
			continue
		}
		// A bridge that knows no record yet repeats the map.
		if seat.HoldersSince > since || seat.HoldersSince == since && seat.Applied > 0 {
			holders, since = seat.Holders, seat.HoldersSince
		}
	}
	return holders
}

// InForce returns a copy of the map whose seats are where the shards have put them, or are about to at the operator's request.
func (s Survey) InForce(m *netmap.Map) *netmap.Map {
	held := *m
	held.Shards = slices.Clone(m.Shards)
	for number := range uint32(len(m.Shards)) {
		if s.hasAnswered(m, number) {
			held.Shards[number] = s.asHeld(m, number)
		}
	}
	return &held
}

// hasAnswered reports whether a shard's holders, as the bridges tell them, are from after the operator's last request.
func (s Survey) hasAnswered(m *netmap.Map, number uint32) bool {
	shard := m.Shards[number]
	return shard.Asked() <= shard.Forced || shard.Settled() && s.runs(m, number)
}

// asHeld leaves each of the map's bridges in its place until a holder needs that. So a vacant seat still has a name.
func (s Survey) asHeld(m *netmap.Map, number uint32) netmap.Shard {
	shard, holders := m.Shards[number], s.Holders(m, number)
	for _, holder := range holders {
		if m.Named(holder) != nil && !slices.Contains(shard.Seats[:], holder) {
			seat := slices.IndexFunc(shard.Seats[:], func(name string) bool { return !slices.Contains(holders[:], name) })
			shard.Seats[seat], shard.Left[seat] = holder, ""
		}
	}
	return shard
}

// twoHolders reports whether two bridges that hold a seat have answered. A bridge that has lost its disk
// takes the word of the other holders for the map, and does not wait for a bridge that has been vacated.
func (s Survey) twoHolders(m *netmap.Map) bool {
	answering := map[string]bool{}
	for shard := range uint32(len(m.Shards)) {
		for _, name := range s.Holders(m, shard) {
			if s.Of(name).Status != nil {
				answering[name] = true
			}
		}
	}
	return len(answering) >= 2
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
