package healer

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// survey brings the picture of the fleet up to date, and returns the moves that are under way in it.
func (h *Healer) survey(passed time.Duration) (underWay []placement.Step) {
	h.fleet = placement.FleetOf(h.Map())
	h.surveyBridges()
	h.heedOperator()
	for number := range h.fleet.Shards {
		h.timeVacancy(uint32(number), passed)
		if step, moving := h.surveyShard(uint32(number)); moving {
			underWay = append(underWay, step)
		}
	}
	return underWay
}

func (h *Healer) surveyBridges() {
	m, loads := h.netmap, make([]int, len(h.fleet.Bridges))
	distrusted := map[string]bool{}
	for _, shard := range h.fleet.Shards {
		for _, member := range shard.Members {
			loads[member]++
		}
	}
	up := 0
	for _, f := range h.fellows {
		if f.up(h.now, m) {
			up++
			for _, name := range f.distrusts {
				distrusted[name] = true
			}
		}
	}
	h.down = nil
	for i := range m.Bridges {
		name, bridge := m.Bridges[i].Name, &h.fleet.Bridges[i]
		f := h.fellows[name]
		if !f.up(h.now, m) && loads[i] > 0 {
			h.down = append(h.down, name)
		}
		if f == nil {
			continue
		}
		for _, shard := range f.kept {
			if int(shard) < len(h.fleet.Shards) {
				h.fleet.Shards[shard].Barred = append(h.fleet.Shards[shard].Barred, i)
			}
		}
		f.noteLoad(h.now, m, loads[i])
		bridge.Standing, bridge.RoomBytes = f.standing(h.now, m), f.roomBytes
		bridge.IdleBytes, bridge.PeerLinks = f.idleBytes, f.peerLinks
		bridge.Full = f.full && f.up(h.now, m) && h.now-f.fullSince >= m.Limits.HealAfter()
		if distrusted[name] {
			bridge.Standing = min(bridge.Standing, placement.Fit)
		}
	}
	// So many are more likely cut off than dead, and their seats would crowd the rest.
	h.paused = len(h.down) > 1 && 4*len(h.down) > len(h.down)+up
}

// missingSeat returns the place in the map's seats of the bridge that a vacant seat waits for, or Nobody.
func (h *Healer) missingSeat(shard uint32) int {
	record := h.directory.of(h.netmap, shard)
	if record.Entry.Index == 0 || record.Vacancy() == replica.Nobody {
		return placement.Nobody
	}
	seated := h.netmap.Seated(shard)
	return slices.IndexFunc(seated[:], func(bridge *netmap.Bridge) bool { return record.SeatOf(bridge.Key) == replica.Nobody })
}

// timeVacancy lets the time that a bridge is back only count against the time that it was away. So one that keeps
// crashing loses its seat in the end. A bridge that is copying the shard counts as back.
func (h *Healer) timeVacancy(shard uint32, passed time.Duration) {
	c, seat := &h.shards[shard], h.missingSeat(shard)
	if c.vacant = seat != placement.Nobody; !c.vacant {
		c.awayFor = max(c.awayFor-passed, 0)
		return
	}
	if name := h.netmap.Shards[shard].Seats[seat]; name != c.absentee {
		c.absentee, c.awayFor = name, 0
	} else if h.fellows[name].seat(h.now, h.netmap, shard).copying {
		c.awayFor = max(c.awayFor-passed, 0)
	} else if !h.paused {
		c.awayFor = min(c.awayFor+passed, h.netmap.Limits.HealAfter())
	}
}

func (h *Healer) surveyShard(number uint32) (step placement.Step, moving bool) {
	m, shard, c := h.netmap, &h.fleet.Shards[number], &h.shards[number]
	names, cleared := m.Shards[number].Seats, h.clearedSeats(number)
	c.leaving, c.newcomer = "", ""
	for seat, name := range names {
		report := h.fellows[name].seat(h.now, m, number)
		shard.Bytes = max(shard.Bytes, report.bytes)
		// Between two leaders, only the followers know of a move.
		if report.leads || report.moveTo != "" && shard.Leader == placement.Nobody {
			c.leaving, c.newcomer = report.moveFrom, report.moveTo
		}
		if report.leads {
			shard.Leader = shard.Members[seat]
		}
		if report.copying && m.Shards[number].Asked() > m.Shards[number].Seen {
			// It may be the newcomer of a command that is emptying a bridge, and has yet to retire it.
			h.disturbedAt = h.now
		}
		holds := report.record.SeatOf(m.Bridges[shard.Members[seat]].Key) != replica.Nobody
		shard.Movable[seat] = holds && cleared[(seat+1)%netmap.Seats] && cleared[(seat+2)%netmap.Seats]
		// Its own report is from before it knew whom the seat now waits for. Only the leader's word begins a move.
		if report.lost && (name != h.name || c.lost(m)) {
			shard.Lost = h.missingSeat(number)
		}
		for _, barred := range report.barred {
			shard.Barred = append(shard.Barred, placeOf(m, barred))
		}
	}
	h.surveyRequest(number)
	if c.newcomer == "" || m.HasSeat(c.newcomer, number) {
		c.newcomer = ""
		return step, false
	}
	step = placement.Step{Shard: int(number), Seat: slices.Index(shard.Members[:], placeOf(m, c.leaving)), To: placeOf(m, c.newcomer)}
	if c.leaving == "" {
		step.Seat = h.missingSeat(number)
	}
	return step, step.Seat != placement.Nobody
}

// Whole reports whether the shard's three holders have lately said that they are cleared under its newest record.
func (h *Healer) Whole(shard uint32) bool {
	cleared := h.clearedSeats(shard)
	return !slices.Contains(cleared[:], false)
}

func (h *Healer) clearedSeats(shard uint32) (cleared [netmap.Seats]bool) {
	m := h.Map()
	for seat, name := range m.Shards[shard].Seats {
		report := h.fellows[name].seat(h.now, m, shard)
		cleared[seat] = report.cleared && report.record.Entry == h.directory.of(m, shard).Entry
	}
	return cleared
}

func placeOf(m *netmap.Map, name string) int {
	return slices.IndexFunc(m.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
}
