package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// stubborn is a user's link that stays with its bridge, whatever that does.
type stubborn struct {
	*link.Link
	frames chan *wire.Frame
}

// sayHello returns once the bridge has answered, and whether with a welcome.
func sayHello(t *testing.T, network *testnet.Network, name, user string, issued time.Time) (_ stubborn, welcomed bool) {
	t.Helper()
	key, dial := identity.Generate(), link.DialFunc(nil)
	if network.Cables != nil {
		dial = network.Cables.Dial(testnet.Peers)
	}
	claims := access.Grant{Identity: identity.Of(key), Read: access.Everything(), Post: access.Everything()}
	to, grant := network.Map.Named(name), must(access.Issue(network.Issuer, user, claims, issued, time.Hour))(t)
	s := stubborn{must(must(link.NewEndpoint(key, dial))(t).Dial(t.Context(), to.Address, to.Key))(t), make(chan *wire.Frame, 10_000)}
	t.Cleanup(s.Close)
	s.Send(&wire.Hello{
		Version: wire.Version, Network: network.Map.Network[:], Role: wire.Role_ROLE_PRIMARY,
		MapVersion: network.Map.Version, Shard: network.Map.ShardsOf(name)[0], Grants: []string{grant},
	})
	welcomed = must(s.ReadWithin(testnet.Patience))(t).GetWelcome() != nil
	go func() {
		defer close(s.frames)
		_ = s.Serve(func(frame *wire.Frame) error {
			s.frames <- frame
			return nil
		})
	}()
	return s, welcomed
}

func revoke(t *testing.T, network *testnet.Network, by *shardline.Peer, user string) error {
	t.Helper()
	_, err := by.Revoke(t.Context(), must(access.Revoke(network.Issuer, user, nil, time.Now(), 0))(t))
	return err
}

func channelIn(m *netmap.Map, shard uint32) string {
	channel := "club"
	for m.Home(channel) != shard {
		channel += "s"
	}
	return channel
}

// The bridge is a seat of the channel's home in one case, and only follows it in the other.
func TestABridgeThatMissedABanGivesAndTakesNothingForItsUser(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		ada, away := network.Peer(t, inShard(1)), network.Map.Shards[0].Seats[0]
		for round := range 6 {
			user, channel := fmt.Sprint("eve-", round), channelIn(network.Map, uint32(round%2))
			eve, _ := sayHello(t, network, away, user, time.Now())
			eve.Send(&wire.Join{Wants: []*wire.Want{{Channel: channel, Eager: true}}})
			time.Sleep(time.Second)
			network.Cables.Cut(func(from, to string) bool { return from != testnet.Peers && (from == away || to == away) })
			must(0, revoke(t, network, ada, user))(t)
			must(ada.Send(t.Context(), channel, []byte("secret from "+user)))(t)
			time.Sleep(time.Duration(round/2) * 3 * time.Second)
			wantNothingAcrossTheHeal(t, network, eve, user, channel)
		}
	})
}

// wantNothingAcrossTheHeal has a user who has been put out go on posting while the cut around its bridge ends.
func wantNothingAcrossTheHeal(t *testing.T, network *testnet.Network, eve stubborn, user, channel string) {
	t.Helper()
	for n := range 200 {
		if n == 10 {
			network.Cables.Heal()
		}
		eve.Send(&wire.Send{Attempt: uint64(n), Content: &wire.Content{
			Channel: channel, Key: fmt.Sprint(n), Salt: make([]byte, chain.SaltBytes), ExpiresMs: time.Now().Add(4 * time.Second).UnixMilli(),
		}})
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(6 * time.Second)
	eve.Close()
	for frame := range eve.frames {
		if bytes.Contains(frame.GetRun().GetRecords(), []byte("secret from "+user)) {
			t.Errorf("%s got a message from after the revocation", user)
		} else if len(frame.GetAck().GetId()) > 0 {
			t.Fatalf("%s saved a post after the revocation", user)
		}
	}
}

func TestARevocationReachesAShardThatTheOthersCannotOrElseFails(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 2, Bridges: 6, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		backend, far := network.Peer(t, inShard(0)), func(host string) bool { return network.Map.HasSeat(host, 1) }
		network.Cables.Cut(func(from, to string) bool {
			return from != testnet.Peers && to != testnet.Peers && far(from) != far(to)
		})
		time.Sleep(5 * time.Second)
		issued := time.Now()
		must(0, revoke(t, network, backend, "eve"))(t)
		for _, b := range network.Map.Bridges {
			if _, welcomed := sayHello(t, network, b.Name, "eve", issued); welcomed {
				t.Errorf("%s admits the user", b.Name)
			}
		}
		network.Cables.Cut(func(from, to string) bool { return far(from) != far(to) })
		if err := revoke(t, network, backend, "mallory"); !errors.Is(err, shardline.ErrUnavailable) {
			t.Errorf("with a shard that runs out of everyone's reach, a revocation gave %v", err)
		}
	})
}

// Those that have the ban are down in turn, so the shard that missed it cannot get it by luck.
func TestAShardThatWasDownAdmitsNobodyWithoutTheBansThatItMissed(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	backend, issued := network.Peer(t, inShard(0)), time.Now()
	each := func(shard uint32, do func(i int)) {
		for i, b := range network.Map.Bridges {
			if network.Map.HasSeat(b.Name, shard) {
				do(i)
			}
		}
	}
	stop, restart := func(i int) { must(0, network.Bridges[i].Close())(t) }, func(i int) { network.Restart(t, i) }
	shutOut := func(i int) {
		if _, welcomed := sayHello(t, network, network.Map.Bridges[i].Name, "eve", issued); welcomed {
			t.Fatalf("bridge %d admits the user", i)
		}
	}
	each(1, stop)
	testnet.Eventually(t, "the shard is missed", func() bool {
		return !slices.ContainsFunc(network.Map.Shards[0].Seats[:], func(name string) bool {
			return !network.Bridges[slices.IndexFunc(network.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == name })].Status("").Feeds[1].Stale
		})
	})
	if err := revoke(t, network, backend, "eve"); !errors.Is(err, shardline.ErrUnavailable) {
		t.Errorf("with a shard whose hosts refuse connections, a revocation gave %v", err)
	}
	each(0, stop)
	each(1, restart)
	answerColdStart(t, network, 1, network.Map.Shards[0].Seats[:2]...)
	each(1, func(i int) {
		testnet.Eventually(t, "the shard runs", func() bool { return network.Bridges[i].Status("").Feeds[1].Leader != "" })
	})
	for range 10 {
		each(1, shutOut)
		time.Sleep(20 * time.Millisecond)
	}
	each(0, restart)
	network.AwaitReady(t)
	each(1, shutOut)
}

// The one bridge that still has the ban answers roll calls, while the links that would fetch its bans are slow to come.
func TestABridgeThatLostItsBansDoesNotVouchForThem(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	backend, issued := network.Peer(t), time.Now()
	must(0, network.Bridges[2].Close())(t)
	must(0, revoke(t, network, backend, "eve"))(t)
	must(0, errors.Join(network.Bridges[0].Close(), network.Bridges[1].Close()))(t)
	var heldUp, mended atomic.Bool
	forget := func(config *bridge.Config) {
		must(0, os.RemoveAll(filepath.Join(config.Dir, "revocations.1")))(t)
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			// The seats' own links are the ones whose dials carry no value, which would name a lane.
			if address == network.Map.Bridges[1].Address && !mended.Load() && strings.Contains(fmt.Sprint(ctx), "WithValue") {
				heldUp.Store(true)
				return nil, os.ErrDeadlineExceeded
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	network.Restart(t, 0, forget)
	network.Restart(t, 2, forget)
	network.Restart(t, 1)
	for try := range 31 {
		if time.Sleep(100 * time.Millisecond); try == 30 {
			mended.Store(true)
			network.AwaitReady(t)
		}
		if _, welcomed := sayHello(t, network, network.Map.Bridges[0].Name, "eve", issued); welcomed {
			t.Fatal("the bridge admits the user")
		}
	}
	if !heldUp.Load() {
		t.Error("no link was held up")
	}
}

// Most bridges have saved the revocation. The only one of them that comes back has lost its disk.
func TestABridgeThatLostItsBansIsNotOneOfMost(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	m, issued := network.Map, time.Now()
	index := func(name string) int {
		return slices.IndexFunc(m.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
	}
	each := func(names []string, do func(i int)) {
		for _, name := range names {
			do(index(name))
		}
	}
	stop, restart := func(i int) { must(0, network.Bridges[i].Close())(t) }, func(i int) { network.Restart(t, i) }
	have, lack := m.Shards[0].Seats[:], m.Shards[1].Seats[:]
	each(lack, stop)
	token, endpoint := must(access.Revoke(network.Issuer, "eve", nil, issued, 0))(t), must(link.NewEndpoint(identity.Generate(), nil))(t)
	each(have, func(i int) { must(0, peer.Deposit(t.Context(), endpoint, m, m.Bridges[i], []string{token}))(t) })
	each(have, stop)
	network.Restart(t, index(have[0]), func(config *bridge.Config) { config.Dir = t.TempDir() })
	each(lack, restart)
	answerColdStart(t, network, 1, have[2])
	testnet.Eventually(t, "the shard runs", func() bool { return network.Bridges[index(lack[0])].Status("").Feeds[1].Leader != "" })
	for range 10 {
		if _, welcomed := sayHello(t, network, lack[0], "eve", issued); welcomed {
			t.Fatal("the bridge admits the user")
		}
		time.Sleep(100 * time.Millisecond)
	}
	// One with its own disk does count, though its shard is stalled.
	stop(index(have[0]))
	restart(index(have[1]))
	each(lack, func(i int) {
		testnet.Eventually(t, "the running shard is ready", func() bool { return network.Bridges[i].Status("").Ready })
	})
	if _, welcomed := sayHello(t, network, lack[0], "eve", issued); welcomed {
		t.Error("the bridge admits the user in the end")
	}
	if _, welcomed := sayHello(t, network, lack[0], "ada", issued); !welcomed {
		t.Error("the bridge admits nobody")
	}
}

// loseAFailedRevocation has most bridges save one, though not two of every shard. One of them loses its disk, and
// refills from fellows that missed it, of which one is returned. The rest stay down.
func loseAFailedRevocation(t *testing.T, seen uint64) (_ *testnet.Network, fellow int, issued time.Time) {
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	m, issued := network.Map, time.Now()
	index := func(name string) int {
		return slices.IndexFunc(m.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
	}
	emptied, fellows := m.Shards[0].Seats[0], m.Shards[0].Seats[1:]
	have := append([]string{emptied}, m.Shards[1].Seats[:]...)
	for _, name := range fellows {
		must(0, network.Bridges[index(name)].Close())(t)
	}
	token, endpoint := must(access.Revoke(network.Issuer, "eve", nil, issued, 0))(t), must(link.NewEndpoint(identity.Generate(), nil))(t)
	for _, name := range have {
		must(0, peer.Deposit(t.Context(), endpoint, m, *m.Named(name), []string{token}))(t)
	}
	for _, name := range have {
		must(0, network.Bridges[index(name)].Close())(t)
	}
	draft := *m
	draft.Version, draft.Shards = m.Version+1, slices.Clone(m.Shards)
	draft.Shards[0].Seen = seen
	network.Map = must(netmap.Sign(draft, network.Key))(t)
	network.Restart(t, index(emptied), func(config *bridge.Config) { config.Dir = t.TempDir() })
	for _, name := range fellows {
		network.Restart(t, index(name))
	}
	answerColdStart(t, network, 0, m.Shards[1].Seats[:2]...)
	return network, index(fellows[0]), issued
}

// answerColdStart gets a shard through its cold start without any ban reaching it. Some bridges that are down run
// meanwhile on empty folders, and then have their own again.
func answerColdStart(t *testing.T, network *testnet.Network, shard uint32, outsiders ...string) {
	for i, b := range network.Map.Bridges {
		if slices.Contains(outsiders, b.Name) {
			var config *bridge.Config
			var own string
			network.Restart(t, i, func(c *bridge.Config) { config, own, c.Dir = c, c.Dir, t.TempDir() })
			config.Dir = own
			defer network.Bridges[i].Close()
		}
	}
	for i, b := range network.Map.Bridges {
		if network.Map.HasSeat(b.Name, shard) {
			testnet.Eventually(t, "the cold start ends", func() bool { return network.Bridges[i].Status("").Feeds[shard].Source == b.Name })
		}
	}
}

func TestAFailedRevocationOutlastsALostDiskAmongFellowsThatMissedIt(t *testing.T) {
	t.Parallel()
	expectAFailedRevocationToLast(t, 1)
}

func expectAFailedRevocationToLast(t *testing.T, seen uint64) {
	network, fellow, issued := loseAFailedRevocation(t, seen)
	name := network.Map.Bridges[fellow].Name
	testnet.Eventually(t, "the shard runs", func() bool { return network.Bridges[fellow].Status("").Feeds[0].Leader != "" })
	for range 20 {
		if _, welcomed := sayHello(t, network, name, "eve", issued); welcomed {
			t.Fatal("the bridge admits the user")
		}
		time.Sleep(100 * time.Millisecond)
	}
	for i, b := range network.Map.Bridges {
		if network.Map.HasSeat(b.Name, 1) {
			network.Restart(t, i)
		}
	}
	testnet.Eventually(t, "the bridge is ready", func() bool { return network.Bridges[fellow].Status("").Ready })
	if _, welcomed := sayHello(t, network, name, "eve", issued); welcomed {
		t.Error("the bridge admits the user in the end")
	}
}

func TestAFailedRevocationOutlastsALostDiskInAShardThatIsNotKnownToHaveBegun(t *testing.T) {
	t.Parallel()
	expectAFailedRevocationToLast(t, 0)
}

func TestBridgesWithTheFoldersOfAnOlderReleaseCountTowardsMost(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	m := network.Map
	for _, b := range network.Bridges {
		must(0, b.Close())(t)
	}
	for i, b := range m.Bridges {
		if b.Name == m.Shards[0].Seats[0] {
			continue
		}
		network.Restart(t, i, func(config *bridge.Config) {
			// Release 0.4.0 had neither, unless someone was revoked.
			must(0, errors.Join(os.RemoveAll(filepath.Join(config.Dir, "revocations.1")), os.RemoveAll(filepath.Join(config.Dir, "db", "epochs.1"))))(t)
		})
	}
	testnet.Eventually(t, "the sound shard admits peers", func() bool {
		_, welcomed := sayHello(t, network, m.Shards[1].Seats[0], "ada", time.Now())
		return welcomed
	})
}
