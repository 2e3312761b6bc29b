package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

// networkState has values by channel, message, name and user.
type networkState map[string]string

func (n networkState) apply(channel string, e shardline.StateEntry) {
	key := fmt.Sprint(channel, " ", e.About, " ", e.Name, " ", e.User)
	if n[key] = string(e.Value); e.Cleared {
		delete(n, key)
	}
}

// tailState applies a tail's changes until it has caught up, or has had so many. It checks that none comes twice.
func tailState(t *testing.T, peer *shardline.Peer, from shardline.TailCursor, filter shardline.StateFilter, most int, into networkState, last map[int]shardline.ID) shardline.TailCursor {
	t.Helper()
	tail := must(peer.Tail(t.Context(), from, shardline.WithState(filter)))(t)
	defer tail.Close()
	for event, err := range tail.Events(testnet.Context(t)) {
		if must(event, err)(t).Kind == shardline.EventState {
			if event.Change.ID.Compare(last[event.Shard]) <= 0 {
				t.Fatalf("%+v comes again, or out of order", event.Change)
			}
			last[event.Shard], most = event.Change.ID, most-1
			into.apply(event.Change.Channel, event.Change.StateEntry)
		}
		if most == 0 || event.Kind == shardline.EventCaughtUp {
			break
		}
	}
	return tail.Cursor()
}

func TestATailAndAListingRebuildTheStateWhileBridgesRestart(t *testing.T) {
	t.Parallel()
	config := testnet.Config{Shards: 2, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: unlimited}
	testnet.OnVirtualTime(t, config, func(t *testing.T, n *testnet.Network) {
		peer, random := tailer(t, n, holding(n, "backend", agentRights)), rand.New(rand.NewPCG(7, 1))
		filter, abouts := shardline.StateFilter{Except: []string{"read/"}}, map[string][]shardline.ID{}
		want, tailed, last, cursor := networkState{}, networkState{}, map[int]shardline.ID{}, shardline.TailStart
		for i := range 300 {
			channel, user := fmt.Sprint("club", random.IntN(4)), fmt.Sprint("user", random.IntN(3))
			if len(abouts[channel]) == 0 {
				abouts[channel] = []shardline.ID{{}, post(t, peer, channel, 1, 1)[0].ID}
			}
			key := shardline.StateKey{Name: []string{"edit", "like", "read/club"}[random.IntN(3)], About: abouts[channel][random.IntN(2)]}
			entry := shardline.StateEntry{StateKey: key, User: user, Value: fmt.Append(nil, i, strings.Repeat("x", random.IntN(4000))), Cleared: random.IntN(4) == 0}
			if entry.Cleared {
				must(0, peer.ClearState(t.Context(), channel, key, shardline.As(user)))(t)
			} else {
				must(0, peer.SetState(t.Context(), channel, key, entry.Value, shardline.As(user)))(t)
			}
			if key.Name != "read/club" {
				want.apply(channel, entry)
			}
			if i%20 == 0 {
				cursor = tailState(t, peer, cursor, filter, 7, tailed, last)
			}
			if i%100 == 50 {
				n.Restart(t, i/100)
				n.AwaitReady(t)
			}
		}
		tailState(t, peer, cursor, filter, -1, tailed, last)
		afresh, listed, lines := networkState{}, networkState{}, 0
		tailState(t, peer, shardline.TailStart, filter, -1, afresh, map[int]shardline.ID{})
		for change, err := range peer.Entries(t.Context(), filter) {
			listed.apply(must(change, err)(t).Channel, change.StateEntry)
			lines++
		}
		for what, got := range map[string]networkState{"a resumed tail": tailed, "a new tail": afresh, "a listing": listed} {
			if !maps.Equal(got, want) || lines != len(want) {
				t.Errorf("%s has %d entries, which are not the %d that are set; %d were listed", what, len(got), len(want), lines)
			}
		}
	})
}

func TestAListingHasEachEntryOnceWhileAllAreReplaced(t *testing.T) {
	t.Parallel()
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: unlimited}, func(t *testing.T, n *testnet.Network) {
		const entries = 200
		peer, seen := tailer(t, n, holding(n, "ada", memberRights)), map[string]int{}
		writeAll := func() {
			for i := range entries {
				set(t, peer, shardline.StateKey{Name: fmt.Sprint(i)}, strings.Repeat("x", shardline.MaxValueBytes))
			}
		}
		writeAll()
		for change, err := range peer.Entries(t.Context(), shardline.StateFilter{User: "ada"}) {
			if seen[must(change, err)(t).Name]++; len(seen) == 1 {
				writeAll()
			} else if seen[change.Name] > 1 {
				t.Fatalf("%s comes twice", change.Name)
			}
		}
		if len(seen) != entries {
			t.Errorf("it has %d entries of %d", len(seen), entries)
		}
	})
}

func TestStateIsTailedAndListedOnlyWithTheRightAndAGoodFilter(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		for _, err := range agent.Entries(t.Context(), shardline.StateFilter{}) {
			if !isDenial(err) {
				t.Errorf("a listing without the right got %v", err)
			}
		}
		peer := tailer(t, n)
		for _, filter := range []shardline.StateFilter{{Except: []string{""}}, {Except: strings.Split("abcdefghijklmnopq", "")}, {Prefix: "\xff"}} {
			if _, err := peer.Tail(t.Context(), shardline.TailNow, shardline.WithState(filter)); !errors.Is(err, shardline.ErrInvalid) {
				t.Errorf("%+v got %v", filter, err)
			}
		}
	})
}

func TestAMessageIsFoundOnlyByItsOwnID(t *testing.T) {
	withAgent(t, func(t *testing.T, n *testnet.Network, agent *shardline.Peer) {
		acks, elsewhere := post(t, agent, "club", 1, 3), post(t, agent, "other", 1, 9)
		must(agent.Delete(t.Context(), "club", acks[0].ID))(t)
		for i, ack := range acks {
			if m := must(agent.Message(t.Context(), "club", ack.ID))(t); m.ID != ack.ID || m.Deleted != (i == 0) || m.Deleted == (len(m.Payload) > 0) {
				t.Errorf("%v gave %+v", ack.ID, m)
			}
		}
		for _, id := range []shardline.ID{{}, elsewhere[1].ID, elsewhere[8].ID, must(shardline.ParseID("7ZZZZZZZZZZZZZZZZZZZZZZZZZ"))(t)} {
			if m, err := agent.Message(t.Context(), "club", id); !errors.Is(err, shardline.ErrNotFound) {
				t.Errorf("%v gave %+v and %v", id, m, err)
			}
		}
		if _, err := n.Peer(t, holding(n, "eve", access.Grant{Post: access.Everything()})).Message(t.Context(), "club", acks[1].ID); !isDenial(err) {
			t.Errorf("an outsider got %v", err)
		}
	})
}

func TestATailOfStateHasTheValuesThatAreOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	limits := func(l *netmap.Limits) { l.RetentionSeconds = 10 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		peer := tailer(t, n, holding(n, "ada", memberRights))
		set(t, peer, shardline.StateKey{Name: "first"}, "")
		stored := tailState(t, peer, shardline.TailStart, shardline.StateFilter{}, -1, networkState{}, map[int]shardline.ID{})
		set(t, peer, shardline.StateKey{Name: "second"}, "")
		post(t, peer, "club", 1, 1)
		time.Sleep(30 * time.Second)
		post(t, peer, "club", 2, 2)
		n.Restart(t, 0)
		n.Restart(t, 1)
		n.Restart(t, 2)
		n.AwaitReady(t)
		for from, want := range map[shardline.TailCursor]string{shardline.TailStart: "state first, state second, message ", stored: "state second, expired , message "} {
			tail, got := must(peer.Tail(t.Context(), from, shardline.WithState(shardline.StateFilter{})))(t), []string{}
			for event, err := range tail.Events(testnet.Context(t)) {
				if kind := must(event, err)(t).Kind; kind == shardline.EventState || kind == shardline.EventMessage || kind == shardline.EventExpired && !event.GivenUp {
					got = append(got, fmt.Sprint(kind, " ", event.Change.Name))
				} else if kind == shardline.EventCaughtUp {
					break
				}
			}
			if tail.Close(); strings.Join(got, ", ") != want {
				t.Errorf("from %q it has %q", from, got)
			}
		}
	})
}

func TestATailIsNotCaughtUpWhileItLacksAnEntryThatWasReplacedMeanwhile(t *testing.T) {
	t.Parallel()
	limits := func(l *netmap.Limits) { unlimited(l); l.UserByteBurst = 1 << 30 }
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond, Limits: limits}, func(t *testing.T, n *testnet.Network) {
		peer, topic := tailer(t, n), shardline.StateKey{Name: "topic"}
		postThenSet := func(value string) {
			for i := range 40 {
				must(peer.Send(t.Context(), fmt.Sprint("club", i), make([]byte, 100<<10)))(t)
			}
			must(0, peer.SetState(t.Context(), "club", topic, []byte(value)))(t)
		}
		postThenSet("first")
		tail := must(peer.Tail(t.Context(), shardline.TailStart, shardline.WithState(shardline.StateFilter{})))(t)
		defer tail.Close()
		postThenSet("second")
		// The bridges erase the first value meanwhile.
		time.Sleep(5 * time.Second)
		var values []string
		for event, err := range tail.Events(testnet.Context(t)) {
			if must(event, err)(t).Kind == shardline.EventState {
				values = append(values, string(event.Change.Value))
			} else if event.Kind == shardline.EventCaughtUp {
				break
			}
		}
		if fmt.Sprint(values) != "[second]" {
			t.Errorf("it is caught up with the values %q", values)
		}
	})
}
