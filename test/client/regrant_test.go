package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/test/rig/testnet"
)

// datedBy has the user's backend give a different grant at every call, with the iat that date returns.
func datedBy(n *testnet.Network, user string, date func() time.Time) func(*shardline.Options) {
	return func(o *shardline.Options) {
		o.Grant = func(_ context.Context, device string) (string, error) {
			key, err := identity.Parse(device)
			if err != nil {
				return "", err
			}
			grant := access.Grant{Identity: key, Read: access.Everything(), Post: access.Everything()}
			grant.ID = rand.Text()
			return access.Issue(n.Issuer, user, grant, date(), time.Hour)
		}
	}
}

// inEachScope runs a test for a revocation in all channels, and for one in "club".
func inEachScope(t *testing.T, roundTrip time.Duration, test func(t *testing.T, n *testnet.Network, revoke func(user string))) {
	for name, channel := range map[string]*string{"all channels": nil, "one channel": new("club")} {
		t.Run(fmt.Sprint(name, " at ", roundTrip), func(t *testing.T) {
			t.Parallel()
			testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: roundTrip}, func(t *testing.T, n *testnet.Network) {
				operator := n.Peer(t)
				test(t, n, func(user string) {
					must(operator.Revoke(t.Context(), must(access.Revoke(n.Issuer, user, channel, time.Now(), 0))(t)))(t)
				})
			})
		})
	}
}

// A revocation also voids the grants that are signed in the rest of its second, or by a clock that is behind.
func TestARevocationCostsNothingIfTheBackendGoesOnGranting(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond} {
		inEachScope(t, roundTrip, func(t *testing.T, n *testnet.Network, revoke func(string)) {
			for round := range 24 {
				user, behind := fmt.Sprint("eve-", round), []time.Duration{0, 900 * time.Millisecond, 0, 4 * time.Second}[round%4]
				eve := n.Peer(t, datedBy(n, user, func() time.Time { return time.Now().Add(-behind) }))
				heard := subscribe(t, eve, "club", shardline.Position{})
				time.Sleep(time.Second + time.Duration(round)*67*time.Millisecond)
				var sends []*shardline.Pending
				for range 1 + round%3 {
					revoke(user)
					for range 5 {
						sends = append(sends, eve.SendAsync("club", nil))
						time.Sleep(170 * time.Millisecond)
					}
				}
				for _, send := range sends {
					if _, err := send.Wait(t.Context()); err != nil {
						t.Fatalf("in round %d, a post gave %v", round, err)
					}
				}
				if err := hear(t, heard, len(sends)); err != nil {
					t.Fatalf("in round %d, the subscription gave %v", round, err)
				}
				must(0, eve.Close())(t)
			}
		})
	}
}

func TestAPeerOpensInTheSecondOfItsRevocation(t *testing.T) {
	t.Parallel()
	inEachScope(t, 2*time.Millisecond, func(t *testing.T, n *testnet.Network, revoke func(string)) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		revoke("eve")
		must(n.Peer(t, datedBy(n, "eve", time.Now)).Send(t.Context(), "club", nil))(t)
	})
}

func TestABackendWhoseClockIsAMinuteBehindCausesNoDenial(t *testing.T) {
	t.Parallel()
	inEachScope(t, 20*time.Millisecond, func(t *testing.T, n *testnet.Network, revoke func(string)) {
		eve := n.Peer(t, datedBy(n, "eve", func() time.Time { return time.Now().Add(-time.Minute) }))
		heard, began := subscribe(t, eve, "club", shardline.Position{}), time.Now()
		revoke("eve")
		for {
			_, err := eve.Send(t.Context(), "club", nil)
			if err == nil {
				break
			}
			if _, refused := errors.AsType[*shardline.RefusedError](err); !refused || time.Since(began) > 65*time.Second {
				t.Fatalf("after %v, a post gave %v", time.Since(began), err)
			}
			time.Sleep(time.Second)
		}
		must(0, hear(t, heard, 1))(t)
	})
}

func TestARevocationByAnyClockCostsNothingIfAFastBackendGoesOnGranting(t *testing.T) {
	t.Parallel()
	for _, channel := range []*string{nil, new("club")} {
		testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 150 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
			operator := n.Peer(t)
			for round := range 12 {
				// Each clock is faster than any that the bridges have seen, and first shows after the revocation.
				user, ahead := fmt.Sprint("eve-", round), new(atomic.Int64)
				backend := datedBy(n, user, func() time.Time { return time.Now().Add(time.Duration(ahead.Load()) * time.Second) })
				phone, laptop := n.Peer(t, backend), n.Peer(t, backend)
				heard := subscribe(t, laptop, "club", shardline.Position{})
				time.Sleep(time.Duration(round) * 83 * time.Millisecond)
				ahead.Store(int64(5 + 25*round))
				must(operator.Revoke(t.Context(), must(access.RevokeByAnyClock(n.Issuer, user, access.Extent{Channel: channel}, time.Now(), 0))(t)))(t)
				must(phone.Send(t.Context(), "club", nil))(t)
				must(0, errors.Join(hear(t, heard, 1), phone.Close(), laptop.Close()))(t)
			}
		})
	}
}

func TestABackendThatDatesItsGrantsByTheLoginHasSaidNo(t *testing.T) {
	t.Parallel()
	inEachScope(t, 20*time.Millisecond, func(t *testing.T, n *testnet.Network, revoke func(string)) {
		login := time.Now()
		eve := n.Peer(t, datedBy(n, "eve", func() time.Time { return login }))
		heard := subscribe(t, eve, "club", shardline.Position{})
		revoke("eve")
		_, postErr := eve.Send(t.Context(), "club", nil)
		for _, err := range []error{postErr, hear(t, heard, 1)} {
			if _, denied := errors.AsType[*shardline.DeniedError](err); !denied || time.Since(login) > 3*time.Second {
				t.Errorf("after %v the user got %v", time.Since(login), err)
			}
		}
	})
}

// hear returns nil after so many messages, or else what has ended the subscription.
func hear(t *testing.T, s *shardline.Subscription, messages int) error {
	for event, err := range s.Events(testnet.Context(t)) {
		if event.Kind == shardline.EventMessage {
			messages--
		}
		if err != nil || event.Err != nil || messages == 0 {
			return errors.Join(err, event.Err)
		}
	}
	panic("Events ended without an error")
}
