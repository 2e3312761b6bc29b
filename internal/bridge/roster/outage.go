package roster

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A home that elects a leader is stale on every bridge at once. If each of its subscribers then looked for
// a better seat, the looking would make more homes stale (journal/million.md). So the seats of a shard compare
// notes, and their peers are only stirred up where another seat may have what this one lacks.
const (
	// clearTime is how long another seat must have had a home.
	clearTime = 2 * censusEvery
	// electionTime bounds the trust in their notes, since a seat that is often a little late never looks clear.
	electionTime = 2 * time.Second
	// A peer gets urgentBurst beats out of turn, and then one in each urgentEvery.
	urgentBurst = 3
	urgentEvery = 3 * time.Second
)

// outage lasts from when a home turns stale until its feed has all that was saved by then.
type outage struct {
	home  uint32
	began time.Duration
}

// outages are the homes of which the bridge has no news.
type outages struct {
	// stale are those at the last slot.
	stale []uint32
	open  []outage
}

func (other *report) noteDoubts(homes []uint32) {
	if other.doubtedAt == nil {
		other.doubtedAt = map[uint32]time.Duration{}
	}
	for _, home := range homes {
		other.doubtedAt[home] = other.at
	}
}

// has reports whether the seat has had a home for some time.
func (other *report) has(home uint32, since time.Duration) bool {
	listedAt, listed := other.doubtedAt[home]
	return !listed || other.at-listedAt >= since
}

// staleEverywhere returns those of the homes that no other seat of the shard may have. A seat that is silent, and
// not dead, may be beyond a cut. But a bridge that is strained expects homes and counts to come and go.
func (r *Roster) staleEverywhere(now time.Duration, shard uint32, homes []uint32) (everywhere []uint32) {
	for _, home := range homes {
		long := slices.ContainsFunc(r.open, func(o outage) bool { return o.home == home && now-o.began >= electionTime })
		heard, elsewhere := false, long && r.slack == 0
		for seat := range r.count(shard).others {
			if other := &r.count(shard).others[seat]; r.hears(now, other) {
				heard, elsewhere = true, elsewhere || other.has(home, clearTime+r.slack) || long && other.has(home, censusEvery)
			} else if other.known && !other.cutOff && r.slack == 0 {
				elsewhere = true
			}
		}
		if heard && !elsewhere {
			everywhere = append(everywhere, home)
		}
	}
	return everywhere
}

// tellOutages beats at once for those who follow a home that another seat may have and this one has not, and
// when a feed has caught up. What that brings is late already, and a peer's parent may have gone with the fault.
func (r *Roster) tellOutages(now time.Duration) {
	before := r.stale
	r.stale = r.Feeds.Stale(now)
	for _, home := range without(r.stale, before) {
		r.open = append(r.open, outage{home, now})
	}
	var ended []uint32
	r.open = slices.DeleteFunc(r.open, func(o outage) bool {
		over := r.Feeds.Lag(now, o.home) < now-o.began
		if over {
			ended = append(ended, o.home)
		}
		return over
	})
	if len(ended) > 0 && r.slack == 0 {
		r.pushLate(now, ended)
	}
	for _, shard := range r.netmap.ShardsOf(r.Name) {
		count := r.count(shard)
		told := without(before, count.everywhere)
		count.everywhere = r.staleEverywhere(now, shard, r.stale)
		if news := without(without(r.stale, count.everywhere), told); len(news)+len(ended) > 0 && r.slack == 0 {
			r.beatFollowers(now, shard, news, ended)
		}
	}
}

// pushLate does not wait for the tick with what some homes' feeds have brought, or the beat would name none of it.
func (r *Roster) pushLate(now time.Duration, homes []uint32) {
	for t := range r.unsealed.All {
		if slices.Contains(homes, t.home) {
			t.sealAt = now
		}
	}
	r.sealDue(now)
}

func (r *Roster) beatFollowers(now time.Duration, shard uint32, stale, ended []uint32) {
	for slot := range r.slots {
		for peer := range r.slots[slot].All {
			if peer.Shard == shard && (peer.follows(stale) || peer.follows(ended) && !r.mustHold(shard)) && peer.mayUrge(now) {
				r.beat(now, peer, now)
			}
		}
	}
}

func (peer *member) follows(homes []uint32) bool {
	return slices.ContainsFunc(peer.joined.Values(), func(m *membership) bool { return slices.Contains(homes, m.topic.home) })
}

func (peer *member) mayUrge(now time.Duration) bool {
	if peer.urgings == nil {
		peer.urgings = rate.NewLimiter(rate.Every(urgentEvery), urgentBurst)
	}
	return peer.urgings.AllowN(time.Time{}.Add(now), 1)
}

func without(homes, others []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(homes), func(home uint32) bool { return slices.Contains(others, home) })
}
