package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge/fleet"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/token"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

func named(gateways []testnet.Gateway, name string) testnet.Gateway {
	return gateways[slices.IndexFunc(gateways, func(g testnet.Gateway) bool { return g.Name() == name })]
}

func revoke(t *testing.T, network *testnet.Network, user string) {
	must(network.Peer(t).Revoke(t.Context(), must(access.Revoke(network.Issuer, user, nil, time.Now(), time.Hour))))
}

func TestAFrozenGatewaysPhoneIsWarnedByItsStandbyAndGoesOnThere(t *testing.T) {
	onNetwork(t, testnet.Config{Shards: 2, Bridges: 4}, func(t *testing.T, network *testnet.Network) {
		gateways, ada := network.StartGateways(t, network.Enrol(t, ""), 4), newDevice(t, network, "ada")
		time.Sleep(3 * time.Second)
		primary := ada.dial(gateways[3], &wire.Hello{Role: wire.Role_ROLE_PRIMARY, Shard: 77})
		partners, id := await(primary, (*wire.Frame).GetPartners).Gateways, primary.challenge.Gateway.Id
		if len(partners) != 2 || slices.ContainsFunc(partners, func(p *wire.Gateway) bool { return p.Name == gateways[0].Name() || p.Address != "" }) {
			t.Fatalf("its partners are %v", partners)
		}
		primary.join("club")
		await(primary, (*wire.Frame).GetRun)
		if ack := newDevice(t, network, "ben").attach(gateways[0]).post("club"); len(ack.SavedBy) < 2 {
			t.Fatalf("the post gets %v", ack)
		}
		primary.awaitMessage(1)
		standby := ada.dial(named(gateways, partners[0].Name), &wire.Hello{Role: wire.Role_ROLE_STANDBY, Primary: id})
		await(standby, (*wire.Frame).GetWelcome)

		network.Cables.Freeze(gateways[3].Host)
		frozen := time.Now()
		if notice := await(standby, (*wire.Frame).GetBeat); notice.Silent != id || time.Since(frozen) > time.Second {
			t.Fatalf("after %v the standby says %v", time.Since(frozen), notice)
		}
		must(network.Peer(t).Send(t.Context(), "club", []byte("meanwhile")))
		standby.Send(&wire.Promote{MapVersion: network.Map.Version})
		standby.Send(&wire.Join{Wants: []*wire.Want{{Channel: "club", Eager: true, After: new(uint64(1))}}})
		await(standby, (*wire.Frame).GetPartners)
		standby.awaitMessage(2)
		testnet.Eventually(t, "the others have each other for partners", func() bool {
			return !slices.ContainsFunc(gateways[:3], func(g testnet.Gateway) bool {
				partners := g.Status().Partners
				return len(partners) < 2 || slices.Contains(partners, gateways[3].Name())
			})
		})
	})
}

func TestAGatewayThatMayHaveMissedARevocationServesNobody(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		credential := network.Enrol(t, "")
		gateways := network.StartGateways(t, credential, 2)
		ada, ben := newDevice(t, network, "ada"), newDevice(t, network, "ben")
		ben.attach(gateways[0]).join("club")
		inTouch, cutOff := ada.attach(gateways[1]), ada.attach(gateways[0])
		must(network.Peer(t).Send(t.Context(), "club", []byte("in the gateway's memory")))
		time.Sleep(time.Second)
		isolated := func(host string) bool { return host == gateways[0].Host || host == "late" }
		network.Cables.Cut(func(from, to string) bool {
			return isolated(from) && to != testnet.Peers || isolated(to) && from != testnet.Peers
		})
		revoke(t, network, "ada")
		revoked, late := time.Now(), network.StartGateway(t, credential, "late", "")
		if goodbye := await(inTouch, (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_DENIED || time.Since(revoked) > 2*time.Second {
			t.Errorf("after %v a gateway that is in touch says %v", time.Since(revoked), goodbye)
		}

		time.Sleep(time.Until(revoked.Add(2 * time.Second)))
		cutOff.Send(&wire.Join{Wants: []*wire.Want{{Channel: "club", Eager: true, After: new(uint64(0))}}})
		for _, g := range []testnet.Gateway{gateways[0], late} {
			if goodbye := await(ada.dial(g, &wire.Hello{Role: wire.Role_ROLE_PRIMARY}), (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_UNAVAILABLE {
				t.Errorf("%s says %v", g.Host, goodbye)
			}
		}
		if gateways[0].Ready() || late.Ready() {
			t.Error("a gateway that is cut off is ready")
		}
		network.Cables.Heal()
		testnet.Eventually(t, "both are ready", func() bool { return gateways[0].Ready() && late.Ready() })
		time.Sleep(2 * wire.BeatEvery)
		frames := cutOff.received()
		if slices.ContainsFunc(frames, func(f *wire.Frame) bool { return f.GetRun() != nil }) || frames[len(frames)-1].GetGoodbye().GetCode() != wire.Code_CODE_DENIED {
			t.Errorf("the revoked user got %v", frames)
		}
		if goodbye := await(ada.dial(late, &wire.Hello{Role: wire.Role_ROLE_PRIMARY}), (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_DENIED {
			t.Errorf("the new gateway says %v", goodbye)
		}
	})
}

func TestPhonesLeaveGatewaysThatHaveLostTheBridges(t *testing.T) {
	for _, refuge := range []string{"gateway", "bridge"} {
		t.Run(refuge, func(t *testing.T) {
			onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
				credential := network.Enrol(t, "")
				gateways := network.StartGateways(t, credential, 3)
				urls := []string{gateways[0].URL}
				if refuge == "bridge" {
					network.PublishURLs(t)
				} else {
					// With another credential it is nobody's partner.
					urls = append(urls, network.StartGateway(t, network.Enrol(t, ""), "sound", "").URL)
				}
				network.Cables.Cut(func(from, to string) bool { return from == testnet.Peers && to == "sound" })
				phone := network.Peer(t, func(o *shardline.Options) { o.Bridges, o.TrustedNetwork = urls, true })
				must(phone.Send(t.Context(), "club", []byte("before")))
				time.Sleep(10 * time.Second)
				across := func(from, to string) bool {
					return strings.HasPrefix(from, "gateway") && strings.HasPrefix(to, "bridge")
				}
				network.Cables.Cut(func(from, to string) bool { return across(from, to) || across(to, from) })
				cut := time.Now()
				testnet.Eventually(t, "the phone has moved", func() bool {
					status := phone.Status()
					return status.State == shardline.StateConnected && !strings.HasPrefix(status.Bridge, "gateway")
				})
				must(phone.Send(t.Context(), "club", []byte("after")))
				if took := time.Since(cut); took > 20*time.Second {
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

func TestPhonesKeepTheirGatewaysWhileTheBridgesAreDown(t *testing.T) {
	for _, down := range []int{2, 3} {
		onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
			g := network.StartGateways(t, network.Enrol(t, ""), 1)[0]
			network.PublishURLs(t)
			phone := network.Peer(t, func(o *shardline.Options) { o.Bridges, o.TrustedNetwork = []string{g.URL}, true })
			must(phone.Send(t.Context(), "club", []byte("before")))
			time.Sleep(10 * time.Second)
			handshakes, visits := g.Handshakes(), phone.Status().Counters.DialsForMap
			for _, bridge := range network.Bridges[:down] {
				_ = bridge.Close()
			}
			time.Sleep(time.Minute)
			// A bridge that answers its gateway gets no visit, though it has no quorum.
			most := map[int]uint64{2: 0, 3: 6}[down]
			if status := phone.Status(); g.Status().Peers != 1 || g.Handshakes()-handshakes > most || status.Counters.DialsForMap-visits > 2*most {
				t.Errorf("with %d bridges down, the gateway has had %d handshakes, and the phone is %+v", down, g.Handshakes()-handshakes, status)
			}
		})
	}
}

func TestAWatchThatAGatewayHoldsIsToldOfTheStallAndThenOfItsHead(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		g := network.StartGateways(t, network.Enrol(t, ""), 1)[0]
		phone := network.Peer(t, func(o *shardline.Options) { o.Bridges, o.TrustedNetwork = []string{g.URL}, true })
		must(phone.Send(t.Context(), "first", []byte("before")))
		must(phone.Send(t.Context(), "behind", []byte("before")))
		network.Cables.Cut(func(from, to string) bool { return from != testnet.Peers && to != testnet.Peers })
		time.Sleep(10 * time.Second)

		watches := []*shardline.Watch{
			must(phone.Watch([]string{"first"}, shardline.WatchOptions{})),
			must(phone.Watch([]string{"behind"}, shardline.WatchOptions{})),
		}
		expect := func(want shardline.EventKind, within time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			for _, watch := range watches {
				for event, err := range watch.Events(ctx) {
					if event.Kind == want && (want != shardline.EventHead || event.Head.Seq == 1) {
						break
					} else if event.Kind != shardline.EventStatus {
						t.Fatalf("in place of %s came %+v, %v", want, event, err)
					}
				}
			}
		}
		expect(shardline.EventStalled, 2500*time.Millisecond)
		network.Cables.Heal()
		expect(shardline.EventResumed, testnet.Patience)
		expect(shardline.EventHead, time.Second)
	})
}

func TestBridgesLearnOfAFastClockThatOnlyAGatewayHasSeen(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		issued := time.Now().Add(2 * time.Minute)
		newDeviceAt(t, network, "ada", issued).attach(network.StartGateways(t, network.Enrol(t, ""), 1)[0])
		time.Sleep(time.Second)
		operator := dialBridge(t, network, identity.Generate(), &wire.Hello{Version: wire.Version})
		operator.Send(access.RevokeRequest(must(access.RevokeByAnyClock(network.Issuer, "ada", access.Extent{}, time.Now(), time.Hour))))
		if answer := await(operator, (*wire.Frame).GetRevoked); answer.IssuedMs < issued.UnixMilli() {
			t.Errorf("a revocation would stop %v short of the grant", issued.Sub(time.UnixMilli(answer.IssuedMs)))
		}
	})
}

func TestABackendRevokesThroughAGateway(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		g := network.StartGateways(t, network.Enrol(t, ""), 1)[0]
		ada := newDevice(t, network, "ada").attach(g)
		backend := network.Peer(t, func(o *shardline.Options) { o.Bridges = []string{g.URL} })
		if _, err := backend.Revoke(t.Context(), must(access.Revoke(identity.Generate(), "ada", nil, time.Now(), time.Hour))); !errors.As(err, new(*shardline.DeniedError)) {
			t.Errorf("a stranger's revocation gets %v", err)
		}
		revoked := must(backend.Revoke(t.Context(), must(access.Revoke(network.Issuer, "ada", nil, time.Now(), time.Hour))))
		if goodbye := await(ada, (*wire.Frame).GetGoodbye); len(revoked.SavedBy) != 3 || goodbye.Code != wire.Code_CODE_DENIED {
			t.Errorf("it is %+v, and the user gets %v", revoked, goodbye)
		}
	})
}

func TestABackendRevokesThroughAGatewayIfTheBridgesURLsAreOutOfReach(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		network.Amend(t, func(m *netmap.Map) {
			m.Bridges = slices.Clone(m.Bridges)
			for i, bridge := range m.Bridges {
				m.Bridges[i].Web = "ws://" + bridge.Address
			}
		})
		g := network.StartGateways(t, network.Enrol(t, ""), 1)[0]
		network.Cables.Cut(func(from, to string) bool { return from == "backend" && to != g.Host })
		backend := network.Peer(t, func(o *shardline.Options) {
			o.Bridges, o.TrustedNetwork, o.Dial = []string{g.URL}, true, network.Cables.Dial("backend")
		})
		if revoked, err := backend.Revoke(t.Context(), must(access.Revoke(network.Issuer, "ada", nil, time.Now(), time.Hour))); err != nil || len(revoked.SavedBy) != 3 {
			t.Errorf("it gets %+v, %v", revoked, err)
		}
	})
}

func dialBridge(t *testing.T, network *testnet.Network, key []byte, hello *wire.Hello) *phone {
	m := network.Map
	l := must(must(link.NewEndpoint(key, network.Cables.Dial("other"))).Dial(t.Context(), m.Bridges[0].Address, m.Bridges[0].Key))
	hello.Network, hello.MapVersion, hello.MapDigest = m.Network[:], m.Version, m.Digest
	l.Send(hello)
	return (&device{t: t, network: network}).follow(l, nil)
}

func TestBridgesTakeOnlyRequestsFromAGateway(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		credential := network.Enrol(t, "")
		trunk := dialBridge(t, network, credential, &wire.Hello{Version: wire.BridgeVersion, Role: wire.Role_ROLE_FEED, Gateway: "mock#1"})
		trunk.Send(&wire.Fresh{Term: 900, Index: 900, TermStart: 900})
		trunk.Send(&wire.Census{Members: 900})
		trunk.Send(&wire.BanQuery{Id: 1, Bans: []*wire.Ban{{User: "ada", ThroughMs: time.Now().Add(time.Minute).UnixMilli()}}})
		if answer := await(trunk, (*wire.Frame).GetBanAnswer); len(answer.Bans) > 0 || answer.Receipt != nil {
			t.Errorf("the bridge answers %v", answer)
		}
		newDevice(t, network, "ada").attach(network.StartGateways(t, credential, 1)[0])
		if status := network.Bridges[0].Status(""); status.Marks[0].Term >= 900 || status.Shards[0].Places > 0 || !status.Ready {
			t.Errorf("the bridge's status is %+v", status)
		}
		for _, role := range []wire.Role{wire.Role_ROLE_GROUP, wire.Role_ROLE_STATUS} {
			guest := dialBridge(t, network, credential, &wire.Hello{Version: role.Version(), Role: role, Gateway: "mock#1"})
			await(guest, (*wire.Frame).GetWelcome)
		}
	})
}

func TestRevokingACredentialStopsItsGatewaysAndVoidsItsTokens(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		old, next := network.Enrol(t, ""), network.Enrol(t, "")
		gateways, ada := network.StartGateways(t, old, 2), newDevice(t, network, "ada")
		given := await(ada.dial(gateways[0], &wire.Hello{Role: wire.Role_ROLE_PRIMARY, TakesToken: true}), (*wire.Frame).GetToken)
		shown := token.Open(given, ada.key, identity.Of(old)).Show(identity.Of(old), nil)
		acceptedBy := func(key []byte) bool {
			return token.NewMint(network.Map.Network, key).Accept(shown, identity.Of(ada.key), nil, network.Map, time.Now().UnixMilli()) != nil
		}
		if !acceptedBy(old) || acceptedBy(next) {
			t.Error("a token must be good at the gateways of its own credential, and at no others")
		}
		successor, before := network.StartGateways(t, next, 1)[0], network.Map
		network.Amend(t, func(m *netmap.Map) { m.Credentials = []netmap.Credential{*m.Credential(identity.Of(next))} })
		if acceptedBy(old) {
			t.Error("the token outlasts its credential")
		}
		after := network.Map
		network.Map = before
		for _, g := range append(gateways, network.StartGateway(t, old, "with-an-old-map", "")) {
			if testnet.Eventually(t, "the gateway stops", func() bool { return g.Err() != nil }); g.Ready() || !strings.Contains(g.Err().Error(), "revoked") {
				t.Errorf("%s: %v", g.Host, g.Err())
			}
		}
		network.Map = after
		if ack := ada.attach(successor).post("club"); ack.Problem != nil {
			t.Errorf("under the other credential a post gets %v", ack.Problem)
		}
	})
}

func TestAUsersLimitsDoNotMultiplyWithTheGateways(t *testing.T) {
	const places, count = 6, 4
	onNetwork(t, testnet.Config{Limits: func(l *netmap.Limits) { l.UserPlaces = places }}, func(t *testing.T, network *testnet.Network) {
		gateways := network.StartGateways(t, network.Enrol(t, ""), count)
		var typists, many []*phone
		for _, g := range gateways {
			for range places {
				many = append(many, newDevice(t, network, "many").dial(g, &wire.Hello{Role: wire.Role_ROLE_PRIMARY, Urgent: true}))
			}
			typists = append(typists, newDevice(t, network, "typist").attach(g))
		}
		taken := 0
		for turn := range 300 {
			for _, p := range typists {
				p.Send(&wire.Signal{Id: uint64(turn), Channel: fmt.Sprint("club-", turn), Payload: []byte("typing"), LifetimeMs: 1000, Stamp: time.Now().UnixMicro()})
				if await(p, (*wire.Frame).GetSignalled).Problem == nil {
					taken++
				}
			}
			many[turn%len(many)].Send(new(wire.Ping))
			time.Sleep(60 * time.Millisecond)
		}
		// One bridge would take a burst of 50 and 5 a second for those 30 s. Each gateway asks for 10 a second, and its answers can be two reports behind.
		if most := 200 + count*2*10; taken < 150 || taken > most {
			t.Errorf("the gateways have taken %d signals, where %d are the most", taken, most)
		}
		held := -len(typists)
		for _, g := range gateways {
			held += g.Status().Peers
		}
		if held > places || held == 0 {
			t.Errorf("the user holds %d places", held)
		}
	})
}

func TestTheLinksThatMovedDevicesHaveLeftCostNoLiveDeviceItsPlace(t *testing.T) {
	const places = 3
	onNetwork(t, testnet.Config{Limits: func(l *netmap.Limits) { l.UserPlaces = places }}, func(t *testing.T, network *testnet.Network) {
		gateways := network.StartGateways(t, network.Enrol(t, ""), places+1)
		var live []*phone
		for _, g := range gateways[:places] {
			live = append(live, newDevice(t, network, "ada").attach(g))
		}
		time.Sleep(3 * time.Second)
		for i, left := range live[1:] {
			left.Send(new(wire.Ping))
			live[1+i] = left.dial(gateways[places], &wire.Hello{Role: wire.Role_ROLE_PRIMARY, Urgent: true})
		}
		for range 30 {
			time.Sleep(time.Second)
			for i, p := range live {
				if p.Send(new(wire.Ping)); slices.ContainsFunc(p.received(), func(frame *wire.Frame) bool { return frame.GetGoodbye() != nil }) {
					t.Fatalf("device %d has been sent away", i)
				}
			}
		}
	})
}

func TestAPassGivesADeviceNoPlaceBeyondItsUsersLimit(t *testing.T) {
	onNetwork(t, testnet.Config{Limits: func(l *netmap.Limits) { l.UserPlaces = 2 }}, func(t *testing.T, network *testnet.Network) {
		gateways := network.StartGateways(t, network.Enrol(t, ""), 2)
		away := newDevice(t, network, "ada").dial(gateways[0], &wire.Hello{Role: wire.Role_ROLE_PRIMARY})
		pass := await(away, (*wire.Frame).GetWelcome).Pass
		away.Close()
		live := []*phone{newDevice(t, network, "ada").attach(gateways[0]), newDevice(t, network, "ada").attach(gateways[1])}
		// Each gateway has then restated its places, and heard of the other's.
		for range 3 * fleet.RestateEvery / time.Second {
			time.Sleep(time.Second)
			for _, p := range live {
				p.Send(new(wire.Ping))
			}
		}
		back := away.dial(gateways[1], &wire.Hello{Role: wire.Role_ROLE_PRIMARY, Pass: pass})
		if goodbye := await(back, (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_SHARD_FULL {
			t.Errorf("the device gets %v", goodbye)
		}
		if peers := gateways[0].Status().Peers + gateways[1].Status().Peers; peers != 2 {
			t.Errorf("%d devices are left", peers)
		}
	})
}

func TestADrainNamesThePartnersAndHasThemReplaceIt(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		gateways, ada := network.StartGateways(t, network.Enrol(t, ""), 3), newDevice(t, network, "ada")
		served, other := ada.attach(gateways[0]), newDevice(t, network, "ben").attach(gateways[1])
		gateways[0].Leave()
		if partners := await(other, (*wire.Frame).GetPartners).Gateways; gateways[0].Ready() || len(partners) != 1 || partners[0].Name != gateways[2].Name() {
			t.Errorf("another gateway's partners are now %v", partners)
		}
		if ack := served.post("club"); ack.Problem != nil {
			t.Errorf("before the goodbyes a post gets %v", ack.Problem)
		}
		if err := gateways[0].Drain(t.Context()); err != nil {
			t.Fatal(err)
		}
		if goodbye := await(served, (*wire.Frame).GetGoodbye); goodbye.Code != wire.Code_CODE_DRAINING || goodbye.UnpassedFrom != 2 {
			t.Errorf("the goodbye is %v", goodbye)
		}
		if late := ada.dial(gateways[0], &wire.Hello{Role: wire.Role_ROLE_PRIMARY}); len(await(late, (*wire.Frame).GetPartners).Gateways) != 2 {
			t.Error("a latecomer is not told where to go")
		}
	})
}

func TestAGatewayFollowsAShardThatHealsAwayFromAllItsListedSeats(t *testing.T) {
	onNetwork(t, testnet.Config{Bridges: 12, Limits: func(l *netmap.Limits) { l.HealAfterSeconds = 10 }}, func(t *testing.T, network *testnet.Network) {
		credential := network.Enrol(t, "")
		early := network.StartGateways(t, credential, 1)[0]
		for _, name := range network.Map.Shards[0].Seats {
			i := slices.IndexFunc(network.Map.Bridges, func(b netmap.Bridge) bool { return b.Name == name })
			_ = network.Bridges[i].Close()
			time.Sleep(30 * time.Second)
		}
		late := network.StartGateway(t, credential, "late", "")
		for i, g := range []testnet.Gateway{early, late} {
			testnet.Eventually(t, "the gateway has its partner", func() bool { return g.Ready() && len(g.Status().Partners) == 1 })
			if ack := newDevice(t, network, "ada").attach(g).post(fmt.Sprint("club-", i)); len(ack.SavedBy) < 2 {
				t.Errorf("through %s a post gets %v", g.Host, ack)
			}
		}
	})
}

func TestANewGatewayIsHandedPhones(t *testing.T) {
	onNetwork(t, testnet.Config{}, func(t *testing.T, network *testnet.Network) {
		credential := network.Enrol(t, "")
		first := network.StartGateways(t, credential, 1)[0]
		var phones []*phone
		for i := range 20 {
			phones = append(phones, newDevice(t, network, fmt.Sprint("user-", i)).attach(first))
		}
		added := network.StartGateway(t, credential, "added", "")
		testnet.Eventually(t, "a phone is asked to move", func() bool {
			return slices.ContainsFunc(phones, func(p *phone) bool {
				p.Send(&wire.Ping{})
				return slices.ContainsFunc(p.received(), func(f *wire.Frame) bool { return f.GetHandover().GetBridge() == added.Name() })
			})
		})
	})
}
