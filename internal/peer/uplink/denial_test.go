package uplink

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

type shutOut struct {
	pinger
	at time.Duration
}

func (s *shutOut) ShutOut(now time.Duration, _ *wire.Problem) { s.at = min(s.at, now) }

func TestAStandbysDenialEndsTheChannelsUnlessThePrimaryOrANewGrantGainsaysIt(t *testing.T) {
	const denied = 4 * time.Second
	for name, c := range map[string]struct {
		primaryBeats, renewed bool
		want                  time.Duration
	}{
		"the primary is silent": {false, false, denied + denialTime},
		"the primary answers":   {true, false, wire.Never},
		"the grant is renewed":  {false, true, wire.Never},
	} {
		s := &shutOut{at: wire.Never}
		u := onThreeBridges(s)
		u.SetGrants([]string{"grant"})
		for now := step; now < 2*denied; now += step {
			dialled := s.last
			if u.Tick(now); s.last > dialled && now < denied {
				u.Receive(now, s.last, wire.Wrap(&wire.Welcome{}))
			}
			primary, standby := u.Links()
			if now%wire.BeatEvery == 0 && (now <= denied || c.primaryBeats) {
				u.Receive(now, primary, wire.Wrap(&wire.Beat{}))
			}
			if now == denied {
				u.Receive(now, standby, wire.Wrap(wire.Problemf(wire.Code_CODE_DENIED, "the grant has expired")))
			}
			if now == denied+time.Second && c.renewed {
				u.SetGrants([]string{"renewed"})
			}
		}
		if s.at != c.want {
			t.Errorf("%s: shut out at %v, want %v", name, s.at, c.want)
		}
	}
}

func TestAGoodbyeThatMayHaveCrossedARenewalEndsNoChannel(t *testing.T) {
	const renewed, denied = 3 * time.Second, 8 * time.Second
	began := time.Unix(1_900_000_000, 0)
	for life, want := range map[time.Duration]time.Duration{time.Hour: wire.Never, denied: denied + denialTime} {
		s := &shutOut{at: wire.Never}
		u := onThreeBridges(s)
		u.SetGrants([]string{"grant"})
		token, err := access.Issue(identity.Generate(), "ada", access.Grant{Identity: identity.Of(identity.Generate()), Read: access.Everything()}, began, life)
		if err != nil {
			t.Fatal(err)
		}
		for now := step; now < 2*denied; now += step {
			dialled, timeMs := s.last, began.Add(now).UnixMilli()
			if u.Tick(now); s.last > dialled && now < denied {
				u.Receive(now, s.last, wire.Wrap(&wire.Welcome{TimeMs: timeMs}))
			}
			primary, standby := u.Links()
			if now%wire.BeatEvery == 0 && now <= denied {
				u.Receive(now, primary, wire.Wrap(&wire.Beat{TimeMs: timeMs}))
			}
			switch now {
			case renewed:
				u.SetGrants([]string{token})
			case denied:
				for _, link := range []wire.LinkID{standby, primary} {
					u.Receive(now, link, wire.Wrap(wire.Problemf(wire.Code_CODE_DENIED, "the grant has expired")))
				}
			}
		}
		if s.at != want {
			t.Errorf("with a renewal that ends at %v: shut out at %v, want %v", life, s.at, want)
		}
	}
}
