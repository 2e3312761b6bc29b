package serving

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/bridge/roster"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	incidentUsers   = 8192
	incidentsOfUser = 12
	// A repeat is logged once in relogTime, a user's incidents once a second, and all users' linesPerSecond.
	relogTime      = time.Minute
	linesPerSecond = 10
	linesBurst     = 200
)

// Incident is something that went wrong for a user, one or more times.
type Incident struct {
	roster.Incident
	Last  time.Time `json:"last"`
	Times int       `json:"times"`

	logged time.Time
}

// incidents remembers each user's latest, and logs them at a bounded rate.
type incidents struct {
	logger *slog.Logger
	mu     sync.Mutex
	byUser *simplelru.LRU[string, *userIncidents]
	// Overload has lines of its own, so that it cannot hide a denial.
	lines, overloadLines *rate.Limiter
	unlogged             int
}

type userIncidents struct {
	latest []Incident
	lines  *rate.Limiter
}

func newIncidents(logger *slog.Logger) *incidents {
	byUser, _ := simplelru.NewLRU[string, *userIncidents](incidentUsers, nil)
	return &incidents{logger: logger, byUser: byUser, lines: rate.NewLimiter(linesPerSecond, linesBurst), overloadLines: rate.NewLimiter(1, linesPerSecond)}
}

func (s *incidents) note(what roster.Incident) {
	s.mu.Lock()
	defer s.mu.Unlock()
	user, known := s.byUser.Get(what.User)
	if !known {
		user = &userIncidents{lines: rate.NewLimiter(1, incidentsOfUser)}
		s.byUser.Add(what.User, user)
	}
	what.Channel = what.Channel[:min(len(what.Channel), chain.MaxNameBytes)]
	i := slices.IndexFunc(user.latest, func(old Incident) bool {
		return old.Device == what.Device && old.Action == what.Action && old.Channel == what.Channel && old.Code == what.Code
	})
	var incident Incident
	if i >= 0 {
		incident = user.latest[i]
		user.latest = slices.Delete(user.latest, i, i+1)
	} else if len(user.latest) == incidentsOfUser {
		user.latest = slices.Delete(user.latest, 0, 1)
	}
	if incident.Reason != what.Reason {
		// They may be parts of a frame.
		what.Channel, what.Reason = strings.Clone(what.Channel), strings.Clone(what.Reason)
		incident.Incident = what
	}
	incident.Last, incident.Times = time.Now(), incident.Times+1
	s.log(&incident, user)
	user.latest = append(user.latest, incident)
}

func (s *incidents) log(incident *Incident, user *userIncidents) {
	lines := s.lines
	if incident.Code == wire.Code_CODE_OVERLOADED.Label() || incident.Code == wire.Code_CODE_UNAVAILABLE.Label() && incident.Action == "post" {
		lines = s.overloadLines
	}
	if incident.Last.Sub(incident.logged) < relogTime {
		return
	}
	if !user.lines.Allow() || !lines.Allow() {
		s.unlogged++
		return
	}
	s.logger.Info("turned down", "user", incident.User, "device", incident.Device, "action", incident.Action, "channel", incident.Channel,
		"code", incident.Code, "reason", incident.Reason, "times", incident.Times, "others_not_logged", s.unlogged)
	incident.logged, s.unlogged = incident.Last, 0
}

// UserStatus is one user as the bridge sees it.
type UserStatus struct {
	Links []roster.Link `json:"links"`
	// Incidents come oldest first.
	Incidents   []Incident   `json:"incidents"`
	Revocations []Revocation `json:"revocations"`
}

// Revocation voids a user's grants up to a time, in one channel, under a prefix or everywhere.
type Revocation struct {
	Channel string `json:"channel,omitempty"`
	// Prefix says that Channel is one.
	Prefix      bool      `json:"prefix,omitempty"`
	IssuedUntil time.Time `json:"issued_until"`
}

// UserStatus says what the server knows of a user.
func (srv *Server) UserStatus(user string) *UserStatus {
	status := &UserStatus{}
	srv.incidents.mu.Lock()
	if known, ok := srv.incidents.byUser.Peek(user); ok {
		status.Incidents = slices.Clone(known.latest)
	}
	srv.incidents.mu.Unlock()
	return hub.Get(srv.Hub, hub.Live, func(now time.Duration) *UserStatus {
		status.Links = srv.Roster.LinksOf(now, user)
		bans := slices.DeleteFunc(slices.Clone(srv.Roster.Bans.Of(user)), (*wire.Ban).GetExact)
		for _, ban := range bans {
			// One command can make two, of which the later says all.
			replaced := slices.ContainsFunc(bans, func(other *wire.Ban) bool {
				return other.Channel == ban.Channel && other.Prefix == ban.Prefix && other.ThroughMs > ban.ThroughMs
			})
			if one := (Revocation{ban.Channel, ban.Prefix, time.UnixMilli(ban.ThroughMs).UTC()}); !replaced && !slices.Contains(status.Revocations, one) {
				status.Revocations = append(status.Revocations, one)
			}
		}
		return status
	})
}

// noteAck records why a post was not saved, unless the peer's next attempt mends that unnoticed. It needs the lock.
func (srv *Server) noteAck(peer wire.LinkID, ack *wire.Ack) {
	switch ack.Problem.GetCode() {
	case wire.Code_CODE_UNSPECIFIED, wire.Code_CODE_EXPIRED, wire.Code_CODE_OUT_OF_ORDER, wire.Code_CODE_UNKNOWN:
	default:
		srv.Roster.Note(peer, "post", ack.Channel, ack.Problem)
	}
	ack.Channel = ""
}
