package healer

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/placement"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// stallTime without any copying ends a move. Its newcomer is then passed over for barTime.
	stallTime = 30 * time.Second
	barTime   = 10 * time.Minute
)

// care is what the healer remembers of a shard.
type care struct {
	vacant bool
	// absentee is the last bridge to have been away from a seat.
	absentee string
	awayFor  time.Duration
	// leaving and newcomer are the two bridges of the move that is under way.
	leaving, newcomer string
	// asked is the serial of the operator's last request, which was heard of, or whose successor last copied, at requestHopefulAt.
	asked            uint64
	requestHopefulAt time.Duration

	// The rest counts only while this bridge leads. tried is the newcomer that was last seen copying, or chosen, at triedAt.
	tried       string
	triedAt     time.Duration
	barredUntil map[string]time.Duration
	// excused is set if a holder that would stay has been behind since triedAt. The leader offers no copy meanwhile.
	excused bool
}

func (c *care) lost(m *netmap.Map) bool {
	return c.vacant && m.Limits.HealAfter() > 0 && c.awayFor >= m.Limits.HealAfter()
}

func (c *care) barredNames() []string { return slices.Sorted(maps.Keys(c.barredUntil)) }

// try notes that a move to a bridge is being tried, and reports whether that has come to nothing for too long.
func (c *care) try(now time.Duration, newcomer string, copying bool) (stalled bool) {
	if c.tried != newcomer || copying {
		c.tried, c.triedAt, c.excused = newcomer, now, false
	}
	if now-c.triedAt < stallTime {
		return false
	}
	if c.tried = ""; c.excused {
		return true
	}
	if c.barredUntil == nil {
		c.barredUntil = map[string]time.Duration{}
	}
	c.barredUntil[newcomer] = now + barTime
	return true
}

func (h *Healer) decide(passed time.Duration, own Condition) (orders []Order) {
	underWay := h.survey(passed)
	h.plan = placement.Plan{}
	if wait := h.netmap.Limits.HealAfter(); wait > 0 && !h.paused {
		// An operator who has just changed the map may not have finished.
		h.plan = h.fleet.Plan(underWay, h.now-h.disturbedAt >= wait)
	}
	h.cramped = nil
	for _, bridge := range h.plan.Cramped {
		h.cramped = append(h.cramped, h.netmap.Bridges[bridge].Name)
	}
	for _, seat := range own.Seats {
		c := &h.shards[seat.Shard]
		maps.DeleteFunc(c.barredUntil, func(_ string, until time.Duration) bool { return h.now >= until })
		planned := slices.IndexFunc(h.plan.Steps, func(step placement.Step) bool { return step.Shard == int(seat.Shard) })
		switch {
		case seat.Leads && seat.Move.UnderWay():
			if why := h.review(seat, underWay); why != "" {
				orders = append(orders, Order{Shard: seat.Shard, Asked: c.asked, Why: why})
			}
		case seat.Leads && planned >= 0:
			step := h.plan.Steps[planned]
			from, to := &h.netmap.Bridges[h.fleet.Shards[step.Shard].Members[step.Seat]], &h.netmap.Bridges[step.To]
			if stalled := c.try(h.now, to.Name, false); !stalled {
				orders = append(orders, Order{Shard: seat.Shard, From: from.Key, To: to.Key, Asked: c.asked, Why: string(step.Reason)})
			}
		default:
			c.tried = ""
		}
	}
	return orders
}

// stayersKeepUp reports whether the two holders that a move leaves in place could carry it out.
func (h *Healer) stayersKeepUp(seat Seat) bool {
	for place, holder := range seat.Holders {
		if place != seat.Move.Seat && !h.fellows[nameOf(h.netmap.WithKey(holder))].seat(h.now, h.netmap, seat.Shard).cleared {
			return false
		}
	}
	return true
}

// review returns why a leader should give its move up, or "". A holder that returns is no reason: if it keeps doing that,
// no copy would ever end.
func (h *Healer) review(seat Seat, underWay []placement.Step) string {
	m := h.netmap
	name := nameOf(m.WithKey(seat.Move.To))
	newcomer, place := h.fellows[name], placeOf(m, name)
	c := &h.shards[seat.Shard]
	c.excused = c.excused || !h.stayersKeepUp(seat)
	stalled := c.try(h.now, name, newcomer.seat(h.now, m, seat.Shard).copying)
	switch {
	case m.Limits.HealAfter() == 0:
		return "healing has been turned off"
	case !newcomer.open(h.now, m):
		return "the newcomer is down, full or stopping"
	case m.IsLeaving(seat.Move.To):
		return "the newcomer is being replaced"
	case stalled && c.excused:
		return "a holder that would stay does not keep up"
	case stalled:
		return "the newcomer does not copy"
	case seat.Vacancy() != replica.Nobody && seat.Vacancy() != seat.Move.Seat:
		return "another of the shard's seats is vacant"
	case slices.ContainsFunc(underWay, func(step placement.Step) bool { return step.To == place && step.Shard < int(seat.Shard) }):
		return "another shard has chosen the same newcomer"
	}
	return ""
}
