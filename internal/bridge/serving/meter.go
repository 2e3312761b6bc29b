package serving

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	usersPerReport = 2000
	// crowdedLife is how long an answer's places count. While they do, each report asks again.
	crowdedLife   = 3 * fleet.ReportEvery
	looksByChance = 4
)

// meter keeps a user's limits from multiplying with the gateways. It reports each user's places and spending to the
// leader of the user's home, and applies the totals that come back. No peer waits for that. A nil one does nothing.
type meter struct {
	server *Server
	// These two need the hub's lock.
	reportAt, restateAt time.Duration

	mu         sync.Mutex
	unreported map[string]*wire.UserUsage
	crowded    map[string]crowding
}

// crowding is the last answer about a user who has many places.
type crowding struct {
	elsewhere int
	// overSince is 0 while the user is within the limit.
	heardAt, overSince time.Duration
	// looks counts the times that it has lost its share since then.
	looks int
}

func newMeter(srv *Server) *meter {
	m := &meter{server: srv, unreported: map[string]*wire.UserUsage{}, crowded: map[string]crowding{}}
	srv.Roster.OnPlaces = func(user string) { m.spend(user, fleet.Joins, 0) }
	return m
}

func (m *meter) spend(user string, kind fleet.Budget, count int) {
	if m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		*kind.In(m.entry(user)) += int64(count)
	}
}

func (m *meter) entry(user string) *wire.UserUsage {
	if m.unreported[user] == nil {
		m.unreported[user] = &wire.UserUsage{User: user}
	}
	return m.unreported[user]
}

func (m *meter) placesElsewhere(user string) int {
	if m == nil {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.crowded[user].elsewhere
}

// tick needs the hub's lock.
func (m *meter) tick(now time.Duration) {
	if m == nil || now < m.reportAt {
		return
	}
	m.reportAt = now + fleet.ReportEvery
	srv, netmap := m.server, m.server.Maps.Current()
	// A leader hears even when there is no news, so that it can tell a gateway that has gone.
	leaders, byLeader := make([]string, len(netmap.Shards)), map[string][]*wire.UserUsage{}
	for shard := range leaders {
		leaders[shard] = srv.Feeds.Leader(uint32(shard))
		byLeader[leaders[shard]] = nil
	}
	places := srv.Roster.PlacesByUser()
	for user, usage := range m.takeUnreported(now, places) {
		leader := leaders[netmap.Home(user)]
		usage.Places, byLeader[leader] = uint32(places[user]), append(byLeader[leader], usage)
	}
	for leader, users := range byLeader {
		if len(users) == 0 {
			srv.Trunks.Tell(leader, &wire.Usage{})
		}
		for some := range slices.Chunk(users, usersPerReport) {
			srv.Trunks.Tell(leader, &wire.Usage{Users: some})
		}
	}
}

func (m *meter) takeUnreported(now time.Duration, places map[string]int) (users map[string]*wire.UserUsage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.crowded, func(_ string, c crowding) bool { return now-c.heardAt > crowdedLife })
	for user := range m.crowded {
		if places[user] > 0 {
			m.entry(user)
		}
	}
	if now >= m.restateAt {
		m.restateAt = now + fleet.RestateEvery
		for user := range places {
			m.entry(user)
		}
	}
	users, m.unreported = m.unreported, map[string]*wire.UserUsage{}
	return users
}

// hear takes a leader's answer. It needs the hub's lock.
func (m *meter) hear(now time.Duration, answer *wire.Usage) {
	if m == nil {
		return
	}
	limits := UserLimits(m.server.Maps.Current())
	for _, total := range answer.Users {
		user := strings.Clone(total.User)
		for kind, budget := range m.server.budgets.of(user).of {
			budget.SetLimit(rate.Limit(limits.Rates[kind]))
			drain(budget, *fleet.Budget(kind).In(total))
		}
		m.server.Roster.ShedSilent(now, user, m.server.Roster.PlacesByUser()[user]+int(total.Places)-limits.Places)
		if surplus := m.surplus(now, user, int(total.Places), limits.Places); surplus > 0 {
			m.server.Roster.ShedPlaces(user, surplus)
		}
	}
}

// drain leaves a budget with no more than some tokens, which may be a debt.
func drain(budget *rate.Limiter, left int64) {
	const mostBursts = 1000
	owed := min(int64(budget.Tokens())-left, mostBursts*int64(budget.Burst()))
	for ; owed > 0; owed -= int64(budget.Burst()) {
		budget.ReserveN(time.Now(), int(min(owed, int64(budget.Burst()))))
	}
}

// surplus notes a user's places elsewhere, and returns this gateway's share of those that have long been too many.
func (m *meter) surplus(now time.Duration, user string, elsewhere, limit int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	here, c := m.server.Roster.PlacesByUser()[user], m.crowded[user]
	c.elsewhere, c.heardAt = elsewhere, now
	over, shed := here+elsewhere-limit, 0
	switch {
	case over <= 0:
		c.overSince, c.looks = 0, 0
	case c.overSince == 0:
		c.overSince = now
	case now-c.overSince >= fleet.ShedAfter:
		// Rounding by chance keeps the sum right when each of many gateways has one. Rounding up ends a run of bad luck.
		rounding := rand.IntN(here + elsewhere)
		if c.looks++; c.looks > looksByChance {
			rounding = here + elsewhere - 1
		}
		// The next look waits for the others' reports.
		c.overSince, shed = c.overSince+2*fleet.ReportEvery, (over*here+rounding)/(here+elsewhere)
	}
	m.crowded[user] = c
	return shed
}
