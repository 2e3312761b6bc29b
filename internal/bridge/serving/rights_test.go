package serving

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const grantLife = time.Hour

// withReader runs a test on a server with an empty Local, which knows the time. The session is ada's, who may read for grantLife.
func withReader(t *testing.T, test func(*testing.T, *Server, *session)) {
	synctest.Test(t, func(t *testing.T) {
		key, issuer, device := identity.Generate(), identity.Generate(), identity.Of(identity.Generate())
		srv := seatlessServer(t, key, identity.Of(issuer))
		token, err := access.Issue(issuer, "ada", access.Grant{Identity: device, Read: access.Everything()}, time.Now(), grantLife)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond)
		tellTime(srv, time.Now())
		near, far := link.Pipe(device)
		t.Cleanup(far.Close)
		s := &session{server: srv, link: near}
		arrival, _, problem := s.checkArrival(&wire.Hello{Grants: []string{token}})
		if problem != nil {
			t.Fatal(problem)
		}
		srv.Hub.Do(hub.Behind, func(now time.Duration) {
			s.id = srv.Hub.Add(near)
			srv.Roster.Admit(now, s.id, arrival, true)
			srv.Roster.PublishRights(s.id, &s.rights)
		})
		if waits := srv.Hub.Waits(); s.readCode() != wire.Code_CODE_UNSPECIFIED || srv.Hub.Waits() != waits {
			t.Fatalf("a good read gets %v, or takes the lock", s.readCode())
		}
		test(t, srv, s)
	})
}

func seatlessServer(t *testing.T, key ed25519.PrivateKey, issuer identity.Key) *Server {
	m := &netmap.Map{
		Network: issuer, Issuers: []identity.Key{issuer}, Limits: netmap.DefaultLimits(),
		Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"own", "second", "third"}}},
	}
	srv, err := New(Config{
		Name: "own", Key: key, Signed: m, Map: m, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
		Dial: func(context.Context, string) (net.Conn, error) { return nil, errors.New("there is no network") },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(srv.Hub.Shutdown)
	srv.Bans.Recall(nil, true)
	srv.Bans.NoteInStep()
	return srv
}

func tellTime(srv *Server, at time.Time) {
	srv.Hub.Do(hub.Live, func(now time.Duration) {
		// The first word makes the seat its source.
		for _, asked := range []time.Duration{now, now + time.Microsecond} {
			srv.Feeds.Fresh(asked, "second", &wire.Fresh{TimeMs: at.UnixMilli(), Echo: uint64(asked), Checked: int64(asked)})
		}
	})
}

func (s *session) readCode() wire.Code { return s.checkChannels(s.id, []string{"club"})[0].GetCode() }

func TestNoPagePassesOnceARightHasBeenTakenAway(t *testing.T) {
	for name, takeAway := range map[string]func(*Server, *session){
		"a ban": func(srv *Server, _ *session) {
			srv.Bans.Enforce([]*wire.Ban{{User: "ada", ThroughMs: time.Now().UnixMilli(), TakenMs: time.Now().UnixMilli()}})
		},
		"a ban in the channel": func(srv *Server, _ *session) {
			srv.Bans.Enforce([]*wire.Ban{{User: "ada", Channel: "club", ThroughMs: time.Now().UnixMilli(), TakenMs: time.Now().UnixMilli()}})
		},
		"a dropped issuer": func(srv *Server, _ *session) {
			next := *srv.Maps.Heard()
			next.Issuers = []identity.Key{{1}}
			_ = srv.Maps.hear(srv.Maps.Heard(), &next)
		},
		"the link's end": func(srv *Server, s *session) {
			srv.Hub.Do(hub.Live, func(time.Duration) { srv.Roster.LinkDown(s.id) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			withReader(t, func(t *testing.T, srv *Server, s *session) {
				if takeAway(srv, s); s.readCode() == wire.Code_CODE_UNSPECIFIED {
					t.Error("a page may still be sent")
				}
			})
		})
	}
}

// A look-up can be the first thing that a process does when it is resumed.
func TestATimeThatWasPublishedBeforeAPauseProlongsNoGrant(t *testing.T) {
	withReader(t, func(t *testing.T, srv *Server, s *session) {
		// That stops the timer, so nothing is published any more.
		srv.Hub.Shutdown()
		time.Sleep(grantLife + time.Minute)
		if now, known := srv.NetworkTime(); !known || time.Since(now.Time).Abs() > time.Second {
			t.Errorf("the time is %v behind", time.Since(now.Time))
		}
		if code := s.readCode(); code != wire.Code_CODE_DENIED {
			t.Errorf("a read with a grant that has ended gets %v", code)
		}
	})
}

func TestAServerWhoseClocksStoodStillHoldsBackLaterPagesUntilItHasTheNewTime(t *testing.T) {
	withReader(t, func(t *testing.T, srv *Server, s *session) {
		if waits := srv.Hub.Waits(); srv.checkDate(0, time.Now().UnixMilli()) != nil || srv.Hub.Waits() != waits {
			t.Error("an answer of the present is held back, or takes the lock")
		}
		const pause = 2 * grantLife
		if srv.checkDate(0, time.Now().Add(pause).UnixMilli()) == nil {
			t.Error("an answer from after the grant's end passes")
		}
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			if tellTime(srv, time.Now().Add(pause)); srv.checkDate(0, time.Now().Add(pause).UnixMilli()) == nil {
				if s.readCode() == wire.Code_CODE_UNSPECIFIED {
					t.Error("the answer passes, and the grant is still judged by the old time")
				}
				return
			}
		}
		t.Error("it never takes the new time")
	})
}
