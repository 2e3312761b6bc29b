package client_test

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// pad gives a part of a message an unknown field, so that the message just fills a frame.
func pad(whole wire.Message, part proto.Message) {
	fill := func(bytes int) {
		part.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, bytes)))
	}
	const some = 1 << 20
	fill(some)
	fill(some + wire.MaxFrameBytes - wire.Wrap(whole).SizeVT())
}

// answer returns the next frame of a kind.
func answer[T any](t *testing.T, l *link.Link, get func(*wire.Frame) *T) *T {
	t.Helper()
	for {
		if found := get(must(l.ReadWithin(testnet.Patience))(t)); found != nil {
			return found
		}
	}
}

func TestPaddingInASendGoesNoFurtherThanItsBridge(t *testing.T) {
	t.Parallel()
	for _, user := range []string{"ada", strings.Repeat("a", chain.MaxNameBytes)} {
		network, key := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate()
		peer := network.Peer(t)
		post(t, peer, "lobby", 1, 1)
		l := bareLink(t, network, key, user)
		send := &wire.Send{Content: &wire.Content{
			Channel: "club", Key: "second", Salt: make([]byte, chain.SaltBytes), ExpiresMs: time.Now().Add(25 * time.Second).UnixMilli(),
			Behind: &wire.Behind{Key: "first", Salt: make([]byte, chain.SaltBytes), LapsesMs: 1},
		}}
		send.Signature = ed25519.Sign(key, chain.SendStatement(network.Map.Network, send.Content))
		pad(send, send.Content.Behind)
		l.Send(send)
		post(t, peer, "lobby", 2, 2)
		if ack := answer(t, l, (*wire.Frame).GetAck); ack.Problem != nil {
			t.Errorf("the padded send got %v", ack.Problem)
		}
		post(t, peer, "lobby", 3, 3)
	}
}

func TestAnOversizedQueryGoesNoFurtherThanItsBridge(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	l := bareLink(t, network, identity.Generate(), "ada")
	query := &wire.Query{Channel: "club", AfterId: make([]byte, wire.MaxFrameBytes-64)}
	for network.Map.HasSeat(network.Map.Bridges[0].Name, network.Map.Home(query.Channel)) {
		query.Channel += "s"
	}
	l.Send(&wire.Read{Queries: []*wire.Query{query}})
	if end := answer(t, l, (*wire.Frame).GetReadEnd); end.Problem.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("the query was passed on to its home, and ended with %v", end.Problem)
	}
}

func TestPaddingInAQueryGoesNoFurtherThanItsBridge(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 2, Bridges: 6})
	channel := "club"
	for network.Map.HasSeat(network.Map.Bridges[0].Name, network.Map.Home(channel)) {
		channel += "s"
	}
	query := &wire.Query{Channel: channel}
	l, read := bareLink(t, network, identity.Generate(), "ada"), &wire.Read{Queries: []*wire.Query{query}}
	pad(read, query)
	l.Send(read)
	if spans := answer(t, l, (*wire.Frame).GetSpans).Spans; spans[0].Problem != nil {
		t.Errorf("the padded query got %v", spans[0].Problem)
	}
	query.ProtoReflect().SetUnknown(protowire.AppendTag(protowire.AppendTag(nil, 15, protowire.StartGroupType), 14, protowire.EndGroupType))
	read.Id++
	l.Send(read)
	for {
		frame := must(l.ReadWithin(testnet.Patience))(t)
		if frame.GetSpans() != nil {
			t.Fatal("a malformed query was passed on to its home")
		} else if frame.GetGoodbye().GetCode() == wire.Code_CODE_INVALID {
			return
		}
	}
}

// It counts the process's goroutines, so it runs alone.
func TestCancelledReadsDoNotPileUp(t *testing.T) {
	const reads = 1000
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	l := bareLink(t, network, identity.Generate(), "ada")
	queries, idle := slices.Repeat([]*wire.Query{{Channel: "club"}}, 500), runtime.NumGoroutine()
	for id := range uint64(reads) {
		l.Queue(&wire.Read{Id: id, Queries: queries})
		l.Queue(&wire.ReadEnd{Id: id})
	}
	l.Flush()
	for range reads {
		answer(t, l, (*wire.Frame).GetReadEnd)
		if added := runtime.NumGoroutine() - idle; added > 10*wire.MaxReads {
			t.Fatalf("one link's reads have %d goroutines", added)
		}
	}
}

// It measures the process's memory, so it runs alone.
func TestALinksSendsAreBoundedWhateverFillsThem(t *testing.T) {
	network, key := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate()
	l := bareLink(t, network, key, "ada")
	heap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	send := &wire.Send{Signature: ed25519.Sign(key, nil), Content: &wire.Content{Channel: strings.Repeat("\x01", 2_000_000)}}
	idle := heap()
	for range 200 {
		l.Send(send)
		if err := l.Drained(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if added := heap() - idle; added > 80<<20 {
		t.Errorf("one link's sends hold %d MiB", added>>20)
	}
}

func TestALinkCannotStartFeedsAsFastAsItLikes(t *testing.T) {
	t.Parallel()
	l := bareLink(t, testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate(), "ada")
	join, leave := &wire.Join{}, &wire.Leave{}
	for i := range wire.MaxChannels {
		join.Wants, leave.Channels = append(join.Wants, &wire.Want{Channel: fmt.Sprint(i)}), append(leave.Channels, fmt.Sprint(i))
	}
	began := time.Now()
	l.Send(&wire.Promote{})
	for range 4 {
		l.Send(join)
		l.Send(leave)
	}
	// A ping would pass the joins. One that has no name is turned down behind them.
	l.Send(&wire.Join{Wants: []*wire.Want{{}}})
	answer(t, l, (*wire.Frame).GetJoined)
	if took := time.Since(began); took < 1900*time.Millisecond {
		t.Errorf("8,000 joins took only %v", took)
	}
}

func TestADroppedIssuersGrantsEndOnOpenLinks(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	l, draft := bareLink(t, network, identity.Generate(), "thief"), *network.Map
	draft.Version, draft.Issuers = draft.Version+1, []identity.Key{identity.Of(identity.Generate())}
	l.Send(wire.SignedMap(must(netmap.Sign(draft, network.Key))(t).Signed))
	l.Send(&wire.Read{Queries: []*wire.Query{{Channel: "club"}}})
	for {
		frame := must(l.ReadWithin(testnet.Patience))(t)
		if spans := frame.GetSpans().GetSpans(); len(spans) > 0 && spans[0].Problem == nil {
			t.Fatal("the link still reads by the old issuer's grant")
		}
		if frame.GetGoodbye().GetCode() == wire.Code_CODE_DENIED {
			return
		}
	}
}

func TestAPeerGetsAMapThatCameWhileItWasBeingAdmitted(t *testing.T) {
	t.Parallel()
	network, key := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), identity.Generate()
	operator, draft := bareLink(t, network, identity.Generate(), "operator"), *network.Map
	publish := func() {
		draft.Version++
		operator.Send(wire.SignedMap(must(netmap.Sign(draft, network.Key))(t).Signed))
		testnet.Eventually(t, "the bridge has the map", func() bool { return network.Bridges[0].Status("").MapVersion == draft.Version })
	}
	// Many grants make the admission slow, if many issuers come before theirs. A map sorts its issuers.
	for draft.Issuers = slices.Clone(draft.Issuers); len(draft.Issuers) <= 100; {
		if other := identity.Of(identity.Generate()); other.String() < network.Map.Issuers[0].String() {
			draft.Issuers = append(draft.Issuers, other)
		}
	}
	publish()
	grant := must(network.Grant("ada", access.Everything(), time.Hour)(t.Context(), identity.Of(key).String()))(t)
	l := must(must(link.NewEndpoint(key, nil))(t).Dial(t.Context(), draft.Bridges[0].Address, draft.Bridges[0].Key))(t)
	t.Cleanup(l.Close)
	l.Send(&wire.Hello{
		Version: wire.Version, Network: draft.Network[:], Role: wire.Role_ROLE_STANDBY,
		MapVersion: draft.Version, Grants: slices.Repeat([]string{grant}, access.MaxGrants),
	})
	time.Sleep(50 * time.Millisecond)
	publish()
	for must(l.ReadWithin(testnet.Patience))(t).GetMap() == "" {
		continue
	}
}

func TestABridgeThatCannotStoreAMapDoesNotBlameThePeer(t *testing.T) {
	t.Parallel()
	network := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	// No file can be written where a folder is, whoever runs the test.
	for i := range network.Bridges {
		network.Restart(t, i, func(config *bridge.Config) {
			must(0, os.MkdirAll(filepath.Join(config.Dir, "maps.new", "full"), 0o700))(t)
		})
	}
	network.AwaitReady(t)
	draft := *network.Map
	draft.Version++
	l := bareLink(t, network, identity.Generate(), "ada")
	l.Send(wire.SignedMap(must(netmap.Sign(draft, network.Key))(t).Signed))
	if problem := answer(t, l, (*wire.Frame).GetGoodbye); problem.Permanent() {
		t.Errorf("the bridge said %v", problem)
	}
}

func TestANeighboursWelcomeDoesNotMakeAPeerWriteItsFolder(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, network *testnet.Network) {
		listener, dir := network.Cables.Listen(testnet.Peers), t.TempDir()
		peer := network.Peer(t, func(o *shardline.Options) { o.Listener, o.Dir = listener, dir })
		// What its own bridges give it is stored in the background, up to 40 s later.
		time.Sleep(time.Minute)
		cache := filepath.Join(dir, "network.json")
		if text := must(os.ReadFile(cache))(t); !strings.Contains(string(text), "signature") || peer.Status().Standby == "" {
			t.Fatalf("the peer has the standby %q, and has stored %s", peer.Status().Standby, text)
		}
		must(0, os.Remove(cache))(t)
		neighbour := must(link.NewEndpoint(identity.Generate(), network.Cables.Dial("neighbour")))(t)
		l := must(neighbour.Dial(t.Context(), listener.Addr().String(), identity.Key{}))(t)
		t.Cleanup(l.Close)
		l.Send(&wire.Hello{Version: wire.Version, Network: network.Map.Network[:], Role: wire.Role_ROLE_NEIGHBOUR, MapVersion: network.Map.Version})
		l.Send(&wire.Welcome{Pass: &wire.Ticket{}})
		// Whatever answers this has come after the Welcome was handled.
		l.Send(&wire.Graft{Channel: "club"})
		must(l.ReadWithin(testnet.Patience))(t)
		must(0, peer.Close())(t)
		if _, err := os.Stat(cache); err == nil {
			t.Error("the peer wrote its folder")
		}
	})
}
