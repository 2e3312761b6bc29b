package uplink

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// dialler numbers its links, so the last one is the count of dials.
type dialler struct {
	Effects
	last wire.LinkID
}

func (d *dialler) Dial(string, identity.Key) wire.LinkID             { d.last++; return d.last }
func (d *dialler) Send(wire.LinkID, wire.Message)                    {}
func (d *dialler) Close(wire.LinkID, *wire.Problem)                  {}
func (d *dialler) PrimaryChanged(time.Duration, wire.LinkID, uint32) {}

func onThreeBridges(effects Effects) *Uplink {
	u := New(Config{Effects: effects, Rand: rand.New(rand.NewPCG(1, 0))})
	u.SetMap(0, &netmap.Map{
		Bridges: []netmap.Bridge{{Name: "a"}, {Name: "b"}, {Name: "c"}},
		Shards:  []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}},
	})
	return u
}

func TestANewGrantEndsTheWaitAfterADenial(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []string
		dials         wire.LinkID
	}{
		"none comes":                  {[]string{"old"}, []string{"old"}, 1},
		"it comes after the denial":   {[]string{"old"}, []string{"new"}, 2},
		"it comes just after a Hello": {[]string{"new"}, []string{"new"}, 2},
	} {
		d := &dialler{}
		u := onThreeBridges(d)
		u.SetGrants([]string{"old"})
		u.primary.failures = lostFailures - 2
		u.Tick(0)
		u.SetGrants(c.before)
		u.Receive(time.Millisecond, d.last, wire.Wrap(wire.Problemf(wire.Code_CODE_DENIED, "bad grant")))
		u.SetGrants(c.after)
		if u.Tick(100 * time.Millisecond); d.last != c.dials {
			t.Errorf("%s: %d dials", name, d.last)
		}
	}
}

// Across a cut every dial times out. A hedge is urgent, so a crowd of them would fill the senders' lane at the heal.
func TestAQuietPeerHedgesOnlyADialThatHasReachedABridge(t *testing.T) {
	s := &sender{}
	u := onThreeBridges(s)
	u.Membership.Pass = &wire.Ticket{}
	u.SetGrants([]string{"grant"})
	const cutEnds = 20 * time.Second
	hedgesInCut := uint64(0)
	for now := step; now < cutEnds+8*time.Second; now += step {
		u.Tick(now)
		for _, c := range []*conn{&u.primary, &u.standby, &u.guest} {
			if c.link != 0 && now < cutEnds && now >= c.opened+2*time.Second {
				u.LinkDown(now, c.link)
			}
		}
		if now == cutEnds/4 {
			hedgesInCut = u.Tally.DialsHedge
		} else if now == cutEnds && u.Tally.DialsHedge != hedgesInCut {
			t.Errorf("it hedged %d more dials across the cut", u.Tally.DialsHedge-hedgesInCut)
		}
	}
	if u.Tally.DialsHedge == hedgesInCut {
		t.Error("a dial that reached a frozen bridge was never hedged")
	}
}

// greeter keeps the last Hello.
type greeter struct {
	sender
	hello *wire.Hello
}

func (g *greeter) Send(_ wire.LinkID, message wire.Message) {
	if hello, ok := message.(*wire.Hello); ok {
		g.hello = hello
	}
}

func TestAPeerThatFindsNoPlaceStopsNamingItsChannel(t *testing.T) {
	g := &greeter{}
	u := New(Config{Effects: g, Rand: rand.New(rand.NewPCG(1, 0)), Channels: []string{"square"}})
	shard := netmap.Shard{Seats: [netmap.Seats]string{"a", "b", "c"}}
	u.SetMap(0, &netmap.Map{Bridges: []netmap.Bridge{{Name: "a"}, {Name: "b"}, {Name: "c"}}, Shards: []netmap.Shard{shard, shard}})
	u.SetGrants([]string{"grant"})
	var named []string
	for now := step; len(named) < 3 && now < time.Minute; now += step {
		if u.Tick(now); u.primary.link != 0 {
			named = append(named, g.hello.DrawnBy)
			u.Receive(now, u.primary.link, wire.Wrap(wire.Problemf(wire.Code_CODE_SHARD_FULL, "full")))
		}
	}
	if !slices.Equal(named, []string{"square", "", ""}) {
		t.Errorf("at its channel's home, the other shard and the home again it named %q", named)
	}
}
