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
	*surroundings
	headcounts *headcounts
	strain     *strain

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
func (out *outages) staleEverywhere(now time.Duration, shard uint32, homes []uint32) (everywhere []uint32) {
	for _, home := range homes {
		long := slices.ContainsFunc(out.open, func(o outage) bool { return o.home == home && now-o.began >= electionTime })
		heard, elsewhere := false, long && out.strain.slack == 0
		for seat := range out.headcounts.of(shard).others {
			if other := &out.headcounts.of(shard).others[seat]; out.strain.hears(now, other) {
				heard, elsewhere = true, elsewhere || other.has(home, clearTime+out.strain.slack) || long && other.has(home, censusEvery)
			} else if other.known && !other.cutOff && out.strain.slack == 0 {
				elsewhere = true
			}
		}
		if heard && !elsewhere {
			everywhere = append(everywhere, home)
		}
	}
	return everywhere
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

// review takes the feeds' word for what is stale, and returns the homes whose outages have ended.
func (out *outages) review(now time.Duration) (ended []uint32) {
	before := out.stale
	out.stale = out.Feeds.Stale(now)
	for _, home := range without(out.stale, before) {
		out.open = append(out.open, outage{home, now})
	}
	out.open = slices.DeleteFunc(out.open, func(o outage) bool {
		over := out.Feeds.Lag(now, o.home) < now-o.began
		if over {
			ended = append(ended, o.home)
		}
		return over
	})
	return ended
}
