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
func (d *dialler) Sending() bool                                     { return false }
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
		u.primary.failures, u.Refusal = lostFailures-2, wire.Problemf(wire.Code_CODE_OVERLOADED, "no room")
		u.Tick(0)
		u.SetGrants(c.before)
		u.Receive(time.Millisecond, d.last, wire.Wrap(wire.Problemf(wire.Code_CODE_DENIED, "bad grant")))
		u.SetGrants(c.after)
		if u.Tick(100 * time.Millisecond); d.last != c.dials {
			t.Errorf("%s: %d dials", name, d.last)
		}
	}
}

// At the end of a cut every peer has a hedge under way, and a crowd of them must not fill the senders' lane.
func TestAQuietPeersHedgeLetsSendersGoFirstAndLeavesASecondLine(t *testing.T) {
	for _, sending := range []bool{false, true} {
		g := &greeter{}
		u := onThreeBridges(g)
		g.sending, u.Membership.Pass = sending, &wire.Ticket{}
		u.SetGrants([]string{"grant"})
		u.Tick(step)
		now := step + hedgeTime
		if u.Tick(now); g.last != 2 || g.hello.Idle == sending {
			t.Errorf("sending %v: dial %d said %v", sending, g.last, g.hello)
		}
		u.Receive(now, 2, wire.Arriving())
		u.Receive(now, 1, wire.Arriving())
		if u.Tick(membersLine); u.primary.link != 1 || u.standby.link != 0 || g.last != 2 {
			t.Errorf("sending %v: after %d dials it waits on links %d and %d", sending, g.last, u.primary.link, u.standby.link)
		}
	}
}

// No link or dial outlives these cuts, as when the peer's address changes.
func TestALonePeerIsBackWithinThreeSecondsOfACut(t *testing.T) {
	for _, failure := range []string{"well", "dead", "frozen", "unreachable"} {
		slowest := time.Duration(0)
		for seed := range uint64(300) {
			s := newStage(seed)
			s.uplink.SetMap(0, s.netmap)
			if seed%2 == 0 {
				s.wait(6 * time.Second)
			}
			s.do(t, []string{"unreachable", "A,B,C,seed"})
			s.wait(time.Duration(3000+130*seed) * time.Millisecond)
			s.do(t, []string{"well", "A,B,C,seed"})
			s.do(t, []string{failure, string(rune('A' + seed%3))})
			healed := s.now
			for s.now < healed+time.Minute && (!s.uplink.Answering() || s.links[s.uplink.primary.link-1].cut) {
				s.wait(stageRTT)
			}
			slowest = max(slowest, s.now-healed)
		}
		if slowest > 3*time.Second+3*stageRTT {
			t.Errorf("beside a seat that is %s it took %v", failure, slowest)
		}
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
