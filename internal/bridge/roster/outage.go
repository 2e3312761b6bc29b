package roster

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A home that elects a leader is stale on every bridge at once. If each of its subscribers then looked for
// a better seat, the looking would make more homes stale (journal/million.md). So the seats of a shard compare
// notes, and their peers are only stirred up where another seat may have what this one lacks.
const (
	// clearTime is how long another seat must have had a home.
	clearTime = 2 * censusEvery
	// feedRoundTrips is how much later than another this bridge may hear that a long outage has ended.
	feedRoundTrips = 2
	// After electionTime, a seat that is often a little late is better too.
	electionTime = 2 * time.Second
	// fickleTime is how long two outages of a home count against the next. One is an election.
	fickleTime = 20 * time.Second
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
	// past are those that began within fickleTime, and have ended.
	past []outage
}

// listed has when a seat's counts last named each home.
type listed map[uint32]time.Duration

func (l *listed) note(now time.Duration, homes []uint32) {
	if *l == nil {
		*l = listed{}
	}
	for _, home := range homes {
		(*l)[home] = now
	}
}

func (l listed) notAfter(home uint32, at time.Duration) bool {
	listedAt, ever := l[home]
	return !ever || listedAt <= at
}

// staleEverywhere returns those of the homes for which no other seat of the shard has shown itself better.
func (out *outages) staleEverywhere(now time.Duration, shard uint32, homes []uint32) (everywhere []uint32) {
	for _, home := range homes {
		if !out.betterElsewhere(now, shard, home) {
			everywhere = append(everywhere, home)
		}
	}
	return everywhere
}

// betterElsewhere asks more of the other seats under overload, in which homes and counts come and go on each at its own moment.
// Without overload, a seat that is silent and not dead may be beyond a cut, and have the home.
func (out *outages) betterElsewhere(now time.Duration, shard, home uint32) bool {
	slack, congested := out.strain.slack, out.strain.congested(now)
	long := slices.ContainsFunc(out.open, func(o outage) bool { return o.home == home && now-o.began >= electionTime })
	heard, better := false, false
	for seat := range out.headcounts.of(shard).others {
		other := &out.headcounts.of(shard).others[seat]
		if !out.strain.hears(now, other) {
			better = better || other.known && !other.cutOff && slack == 0
			continue
		}
		switch heard = true; {
		case congested || other.congested:
			better = better || long && other.staleAt.notAfter(home, other.at-electionTime)
		case long:
			better = better || other.staleAt.notAfter(home, other.at-clearTime-feedRoundTrips*other.usual)
		case slack == 0 && !out.fickle(home):
			better = better || other.doubtedAt.notAfter(home, other.at-clearTime)
		}
	}
	return better || !heard && !congested || out.strain.jammed
}

func (out *outages) fickle(home uint32) bool {
	outages := 0
	for _, o := range out.past {
		if o.home == home {
			outages++
		}
	}
	return outages >= 2
}

func (peer *member) follows(homes []uint32) bool {
	return len(homes) > 0 && slices.ContainsFunc(peer.joined.Values(), func(m *membership) bool { return slices.Contains(homes, m.topic.home) })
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
			ended, out.past = append(ended, o.home), append(out.past, o)
		}
		return over
	})
	out.past = slices.DeleteFunc(out.past, func(o outage) bool { return now-o.began >= fickleTime })
	return ended
}

// Qualify returns a word about a send as its peer is to get it. A jammed bridge that leads would say at once
// that it holds the send, and the sender would then stop looking for the next leader.
func (r *Roster) Qualify(ack *wire.Ack) *wire.Ack {
	if !ack.Held || !r.strain.jammed {
		return ack
	}
	problem := wire.Problemf(wire.Code_CODE_UNKNOWN, "%s hears the other bridges too late", r.Name).WithRetry(censusEvery)
	return &wire.Ack{Attempt: ack.Attempt, Problem: problem}
}
