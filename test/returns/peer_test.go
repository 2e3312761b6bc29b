package returns_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAGoPeerThatStartsAgainShowsItsToken(t *testing.T) {
	for _, transport := range []string{"tls", "websocket"} {
		t.Run(transport, func(t *testing.T) {
			s := startShard(t, 3)
			options := s.visited(transport == "websocket")
			before := s.tokens("accepted")
			again := must(shardline.Open(testnet.Context(t), options))(t)
			if must(0, again.Close())(t); s.tokens("accepted") == before || s.tokens("refused") > 0 {
				t.Errorf("%v more tokens were accepted, and %v refused", s.tokens("accepted")-before, s.tokens("refused"))
			}
		})
	}
}

// visited returns the options of a peer that has run before, and has its pass and token in its folder.
func (s *shard) visited(onWeb bool) shardline.Options {
	options := s.Options()
	if options.Dir = s.t.TempDir(); onWeb {
		options.Bridges = s.publishURLs()
	}
	first := must(shardline.Open(testnet.Context(s.t), options))(s.t)
	testnet.Eventually(s.t, "the token is stored", func() bool {
		stored, _ := os.ReadFile(filepath.Join(options.Dir, "network.json"))
		return strings.Contains(string(stored), `"secrets"`)
	})
	must(0, first.Close())(s.t)
	return options
}

// deafened hears nothing once it has written more than a WebSocket's upgrade.
type deafened struct {
	net.Conn
	writes atomic.Int32
}

func (c *deafened) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *deafened) Read(p []byte) (n int, err error) {
	for {
		if n, err = c.Conn.Read(p); err != nil || c.writes.Load() <= 1 {
			return n, err
		}
	}
}

func TestAGoPeerOnAWebSocketPostsAheadOfItsWelcome(t *testing.T) {
	s := startShard(t, 3)
	options := s.visited(true)
	options.NoWait, options.Dial = true, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &deafened{Conn: conn}, err
	}
	club := must(s.Peer(t).Subscribe(testnet.Context(t), map[string]shardline.Position{"club": shardline.Now()}))(t)
	peer := must(shardline.Open(testnet.Context(t), options))(t)
	defer peer.Close()
	peer.SendAsync("club", []byte("waiting"))
	for event, err := range club.Events(testnet.Context(t)) {
		if must(0, err)(t); event.Kind == shardline.EventMessage {
			break
		}
	}
	if bridge := peer.Status().Bridge; bridge != "" {
		t.Errorf("it has heard %s's welcome", bridge)
	}
}

func TestAPostThatWentWithARefusedHelloIsInNoDoubt(t *testing.T) {
	s := startShard(t, 3)
	options := s.visited(true)
	s.Issuer = identity.Generate()
	options.NoWait = true
	peer := must(shardline.Open(testnet.Context(t), options))(t)
	defer peer.Close()
	if _, err := peer.Send(testnet.Context(t), "club", nil); err == nil || errors.As(err, new(*shardline.UnknownError)) {
		t.Errorf("the send gives %v", err)
	}
}

func (s *shard) publishURLs() (urls []string) {
	for _, b := range s.Bridges {
		server := httptest.NewServer(b.WebHandler())
		s.t.Cleanup(server.Close)
		urls = append(urls, strings.Replace(server.URL, "http", "ws", 1))
	}
	s.publish(func(draft *netmap.Map) {
		draft.Bridges = slices.Clone(draft.Bridges)
		for i := range draft.Bridges {
			draft.Bridges[i].Web = urls[i]
		}
	})
	return urls
}

// cutOff has a subscriber miss twenty posts in half a minute. It returns its messages and gaps, and its last progress,
// once it is told that it has caught up.
func cutOff(t *testing.T, n *testnet.Network, from shardline.Position) (*shardline.Peer, []shardline.Event, shardline.Progress) {
	const missed = 20
	onHost := func(o *shardline.Options) { o.Dial = n.Cables.Dial("away") }
	for seats := map[string]bool{}; len(seats) < netmap.Seats; {
		// So each seat has the channel in its window.
		stayer := n.Peer(t)
		must(stayer.Subscribe(t.Context(), map[string]shardline.Position{"club": shardline.Now()}))(t)
		seats[stayer.Status().Bridge] = true
	}
	peer, writer := n.Peer(t, onHost), n.Peer(t)
	subscription := must(peer.Subscribe(t.Context(), map[string]shardline.Position{"club": from}))(t)
	time.Sleep(5 * time.Second)
	n.Cables.Cut(func(from, to string) bool { return from == "away" || to == "away" })
	// By then it has given up its links, on which the posts would wait for it.
	time.Sleep(40 * time.Second)
	for i := range missed {
		must(writer.Send(t.Context(), "club", fmt.Append(nil, i)))(t)
		// So they are in several runs.
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(30 * time.Second)
	n.Cables.Heal()
	var events []shardline.Event
	var progress shardline.Progress
	for event, err := range subscription.Events(testnet.Context(t)) {
		if must(0, err)(t); event.Kind == shardline.EventMessage || event.Kind == shardline.EventGap {
			events = append(events, event)
		}
		if event.Kind == shardline.EventProgress {
			progress = event.Progress
		}
		if event.Kind == shardline.EventCaughtUp && len(events) > 0 {
			break
		}
	}
	if len(events) == 0 || events[len(events)-1].Message.Seq != missed {
		t.Fatalf("it was caught up after %d events, without the last message", len(events))
	}
	return peer, events, progress
}

func TestAGoPeerThatWasCutOffGetsWhatItMissedWithItsJoin(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		peer, events, progress := cutOff(t, n, shardline.Now())
		if progress != (shardline.Progress{Done: 20, Total: 20}) {
			t.Errorf("its last progress is %v", progress)
		}
		if read := peer.Status().Counters.FromHistory; len(events) != 20 || read > 0 {
			t.Errorf("it got %d events, and read %d messages as history", len(events), read)
		}
	})
}

func TestAGoPeerThatWantsOnlyTheNewestGetsNoMoreWithItsJoin(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 20 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		if _, events, _ := cutOff(t, n, shardline.Now().Newest(5)); len(events) != 6 || events[0].Kind != shardline.EventGap {
			t.Errorf("it got %d events, of which the first is %v", len(events), events[0].Kind)
		}
	})
}

func TestOneWriteAnswersARestartedPeerWhoseMessagesMustBeFetched(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 4, Bridges: 12, RoundTrip: 40 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		from, writer := map[string]shardline.Position{}, n.Peer(t)
		for shard := range uint32(4) {
			channel := localnet.ChannelIn(n.Map, shard, "talk")
			from[channel] = shardline.At(shardline.CursorAt(must(writer.Send(t.Context(), channel, nil))(t).ID))
			must(writer.Send(t.Context(), channel, []byte("missed")))(t)
		}
		must(0, writer.Close())(t)
		options := n.Options()
		options.Dir = t.TempDir()
		first := must(shardline.Open(t.Context(), options))(t)
		time.Sleep(20 * time.Second)
		must(0, first.Close())(t)
		time.Sleep(20 * time.Second)

		options.NoWait = true
		peer := must(shardline.Open(t.Context(), options))(t)
		defer peer.Close()
		must(peer.Watch([]string{"a", "b", "c", "d", "e", "f"}, shardline.WatchOptions{}))(t)
		missed := len(from)
		for event, err := range must(peer.Subscribe(t.Context(), from))(t).Events(t.Context()) {
			if must(0, err)(t); event.Kind == shardline.EventMessage {
				missed--
			}
			if missed == 0 {
				break
			}
		}
		time.Sleep(time.Second)
		for _, b := range n.Bridges {
			if writes := b.PeerWrites(); writes["spans"]+writes["page"]+writes["read_end"]+writes["run"]+writes["watched"] > 0 {
				t.Errorf("a bridge's writes began with %v", writes)
			}
		}
	})
}
