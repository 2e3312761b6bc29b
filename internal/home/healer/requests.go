package healer

import (
	"slices"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// heedOperator keeps seats from the bridges that an operator has said should have none, or fewer.
func (h *Healer) heedOperator() {
	relieved := h.netmap.Relieved()
	for i, listed := range h.netmap.Bridges {
		if bridge := &h.fleet.Bridges[i]; h.netmap.IsLeaving(listed.Key) {
			bridge.Standing = placement.Unfit
		} else if relieved[listed.Name] {
			bridge.Standing = min(bridge.Standing, placement.Fit)
		}
	}
}

// surveyRequest completes the picture of a shard that has yet to seat the successor whom an operator has asked for.
// The request holds while that bridge copies, and it gets as long to begin as healing's own newcomer. After that, healing may mend the seat.
func (h *Healer) surveyRequest(number uint32) {
	m, shard, c := h.netmap, &h.fleet.Shards[number], &h.shards[number]
	if asked := m.Shards[number].Asked(); asked != c.asked {
		c.asked, c.requestHopefulAt = asked, h.now
	}
	if shard.Leader == placement.Nobody || c.asked == 0 {
		return
	}
	record := h.fellows[m.Bridges[shard.Leader].Name].seat(h.now, m, number).record
	seat := slices.IndexFunc(shard.Members[:], func(member int) bool { return !record.Names(m.Bridges[member].Key) })
	if seat == placement.Nobody || !record.Heeds(c.asked) {
		return
	}
	successor := h.fellows[m.Bridges[shard.Members[seat]].Name]
	if successor.seat(h.now, m, number).copying {
		c.requestHopefulAt = h.now
	}
	idle := h.now - c.requestHopefulAt
	hopeful := idle < missedReports*reportInterval(m) || idle < stallTime && successor.up(h.now, m)
	if hopeful && shard.Lost == seat {
		shard.Lost = placement.Nobody
	}
	for _, key := range record.Members() {
		leaving := placeOf(m, nameOf(m.WithKey(key)))
		if leaving == placement.Nobody || slices.Contains(shard.Members[:], leaving) {
			continue
		}
		// No leader begins a move to a bridge that its record names.
		shard.Barred = append(shard.Barred, leaving)
		if !hopeful && h.fleet.Bridges[leaving].Full && record.Vacancy() == replica.Nobody {
			cleared := h.clearedSeats(number)
			shard.Members[seat], shard.Movable[seat] = leaving, cleared[(seat+1)%netmap.Seats] && cleared[(seat+2)%netmap.Seats]
		}
	}
}
