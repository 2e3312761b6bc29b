package admit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/surge"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/lab/trace"
)

// arrivalsOf returns a trace's posts by when they reach their homes. Those that wait for their sender's
// return come over a spread, and a zone's fault holds a third of the homes and of the senders up.
func arrivalsOf(played *trace.Trace, spreadMS int64) (posts []trace.Event) {
	const electionMS, failoverMS = 1200, 1800
	random, queued, faultAt := rand.New(rand.NewPCG(1, 2)), map[int][]trace.Event{}, int64(-failoverMS)
	layout := &netmap.Map{Shards: make([]netmap.Shard, played.Network.Shards)}
	for _, event := range played.Events {
		waiting, away := queued[event.Peer]
		switch {
		case event.Op == trace.OpSend && away:
			queued[event.Peer] = append(waiting, event)
		case event.Op == trace.OpSend:
			if layout.Home(event.Channel)%3 == layout.Home(trace.TownSquare)%3 {
				event.AtMS = max(event.AtMS, faultAt+electionMS)
			}
			if event.Peer%3 == 0 {
				event.AtMS = max(event.AtMS, faultAt+failoverMS)
			}
			posts = append(posts, event)
		case event.Op == trace.OpPause && event.Zone != nil:
			faultAt = event.AtMS
		}
		for _, peer := range event.Peers {
			backAt := event.AtMS + random.Int64N(spreadMS)
			for _, post := range queued[peer] {
				post.AtMS = backAt
				posts = append(posts, post)
			}
			if delete(queued, peer); event.Op == trace.OpOffline {
				queued[peer] = nil
			}
		}
	}
	slices.SortStableFunc(posts, func(a, b trace.Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return posts
}

// replay puts posts through the rates of their homes, under the pressure that they cause together.
func replay(played *trace.Trace, posts []trace.Event, phase time.Duration) (refused int, highest float64) {
	limits, layout := netmap.DefaultLimits().Filled(), &netmap.Map{Shards: make([]netmap.Shard, played.Network.Shards)}
	members, loads, channels, users := map[string]int{}, map[string]*surge.Load{}, map[string]*channel{}, map[[2]int]*user{}
	for _, peer := range played.Peers {
		for _, name := range peer.Channels {
			if members[name]++; members[name] == 1 {
				loads[name], channels[name] = new(surge.Load), new(channel)
			}
		}
	}
	homes := make([]rates, len(layout.Shards))
	for i := range homes {
		homes[i] = rates{Limits: limits, posters: newAccounts[time.Duration](), askers: newAccounts[fading](), turns: newAccounts[turn]()}
		homes[i].audience = func(name string) (int, bool) { return members[name], true }
	}
	var load surge.Load
	var gauge surge.Gauge
	payload, gaugedAt := make([]byte, 128<<10), time.Minute+phase
	for _, post := range posts {
		now, home := time.Minute+time.Duration(post.AtMS)*time.Millisecond, int(layout.Home(post.Channel))
		for ; gaugedAt < now; gaugedAt += limits.Tick() {
			gauge.Add(limits.Tick(), load.At(gaugedAt).Least(), float64(limits.PeerDeliveryRate))
			highest = max(highest, gauge.Pressure())
			for i := range homes {
				homes[i].weather.Set(gaugedAt, gauge.Pressure())
			}
		}
		sender := cmp.Or(users[[2]int{home, post.Peer}], new(user))
		users[[2]int{home, post.Peer}] = sender
		send := &wire.Send{Content: &wire.Content{Channel: post.Channel, User: strconv.Itoa(post.Peer), Payload: payload[:post.Bytes]}}
		if homes[home].admit(now, send, sender, channels[post.Channel], 1) != nil {
			refused++
			continue
		}
		// A bridge tells of an audience only when it has changed by an eighth.
		load.Add(now, loads[post.Channel], surge.Saved{Messages: 1, Bytes: post.Bytes + 100, Audience: members[post.Channel] * 9 / 8, Peers: len(played.Peers)}, limits)
	}
	return refused, highest
}

// Among 40,000 channels, the least pressure finds some that are busier than usual by chance. Each bridge gauges at a phase of its own.
func TestTheQueuedPostsOfAReturningCrowdCauseNoPressure(t *testing.T) {
	for seed := range int64(3) {
		played, err := trace.Generate(trace.Spec{Scenario: "commonhall", Seed: seed, Peers: 31_250, Shards: 4, PeerHosts: 1000, ForHost: new(0)})
		if err != nil {
			t.Fatal(err)
		}
		for _, spreadMS := range []int64{300, 600, 1200} {
			posts := arrivalsOf(played, spreadMS)
			for phase := time.Duration(0); phase < netmap.DefaultTick; phase += netmap.DefaultTick / 5 {
				if refused, pressure := replay(played, posts, phase); refused > 0 || pressure > 0 {
					t.Errorf("seed %d, over %d ms, at phase %v: the pressure is %.2f, and %d posts are refused", seed, spreadMS, phase, pressure, refused)
				}
			}
		}
	}
}
