package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/surge"
)

func TestEveryBridgeFindsASurgeAndOnlyASurge(t *testing.T) {
	findsOnlyASurge(t, 5_000)
	findsOnlyASurge(t, 50_000)
}

func findsOnlyASurge(t *testing.T, peers int) {
	for name, c := range map[string]struct {
		channels, members int
		rate              float64
		surge             bool
	}{
		"many busy channels":  {200, peers / 50, 10, true},
		"many quiet ones":     {200, peers / 50, 0.5, false},
		"one flooded channel": {1, peers, 1000, false},
	} {
		n, random := newNetwork(9, 6, 2*time.Millisecond), rand.New(rand.NewPCG(3, 4))
		for i := range c.channels {
			for _, b := range n.nodes {
				b.peers = peers
				b.join(fmt.Sprint("square", i), c.members)
			}
		}
		n.nodes["b0"].join("club", 20)
		n.run(3 * time.Second)
		for i := range c.channels {
			n.chat(random, fmt.Sprint("square", i), c.rate)
		}
		n.run(1500 * time.Millisecond)
		for _, b := range n.nodes {
			if pressed := b.Pressure() > 0; pressed != c.surge {
				t.Errorf("%s: %s has the pressure %v", name, b.name, b.Pressure())
			}
		}
		waits := !c.surge
		n.delivered = func(_ *node, channel string, _ chain.Run, held bool) {
			if channel == "club" {
				waits = held
			}
		}
		n.post("club")
		if n.run(time.Second); waits != c.surge {
			t.Errorf("%s: that a club waits for the round is %v", name, waits)
		}
	}
}

func TestPressureOutlastsLateWords(t *testing.T) {
	n, random := newNetwork(9, 6, 2*time.Millisecond), rand.New(rand.NewPCG(3, 4))
	for i := range 200 {
		for _, b := range n.nodes {
			b.join(fmt.Sprint("square", i), 1000)
		}
		n.chat(random, fmt.Sprint("square", i), 10)
	}
	n.run(3 * time.Second)
	n.cut = func(_, _ string) bool { return true }
	n.run(5 * time.Second)
	for _, b := range n.nodes {
		if b.Pressure() == 0 {
			t.Errorf("%s takes the homes' silence for calm", b.name)
		}
	}
}

func TestAHomeThatStallsInASurgeDoesNotPressTheOthersForGood(t *testing.T) {
	n := newNetwork(3, 1, 2*time.Millisecond)
	b := n.nodes["b0"]
	budget := float64(n.netmap.Limits.Filled().PeerDeliveryRate)
	b.homes[0].load = surge.Prices{ByPacket: 10 * budget, ByMessage: 10 * budget}
	b.gauge.Add(time.Second, 10*budget, budget)
	for _, step := range []struct {
		silence time.Duration
		pressed bool
	}{{30 * time.Second, true}, {2 * time.Minute, false}} {
		for range 10 {
			b.gaugeLoad(b.time() + step.silence)
		}
		if b.Pressure() > 0 != step.pressed {
			t.Errorf("after %v of silence the pressure is %v", step.silence, b.Pressure())
		}
	}
}

func TestTargetLoadInLonePostsWaitsForRoundsAndIsNoSurge(t *testing.T) {
	targetLoadIsNoSurge(t, 5_000)
	targetLoadIsNoSurge(t, 50_000)
}

func targetLoadIsNoSurge(t *testing.T, peers int) {
	n, random := newNetwork(9, 6, 2*time.Millisecond), rand.New(rand.NewPCG(3, 4))
	// Each peer is in a fiftieth of them, and so gets seven posts a second.
	for i := range 700 {
		for _, b := range n.nodes {
			b.peers = peers
			b.join(fmt.Sprint("club", i), peers/50)
		}
		n.chat(random, fmt.Sprint("club", i), 0.5)
	}
	for range 20 {
		n.run(time.Second)
		for _, b := range n.nodes {
			if b.Pressure() > 0 {
				t.Fatalf("%s has the pressure %v", b.name, b.Pressure())
			}
		}
	}
	waits := false
	n.nodes["b0"].join("small", 20)
	n.delivered = func(_ *node, channel string, _ chain.Run, held bool) { waits = waits || held && channel == "small" }
	n.run(time.Second)
	n.post("small")
	if n.run(time.Second); !waits {
		t.Error("a small channel does not wait for the round")
	}
}

func TestABurstCountsOnceThoughTheNextWordOrTheGaugeIsLate(t *testing.T) {
	for name, gaugedAfter := range map[string][]time.Duration{"word": {0, 1, 2}, "gauge": {2}} {
		for _, flood := range []bool{false, true} {
			b := newNetwork(3, 1, 2*time.Millisecond).nodes["b0"]
			limits, heardAt := b.Reader.netmap.Limits.Filled(), b.gaugeAt
			high := surge.Prices{ByPacket: 2.5 * float64(limits.PeerDeliveryRate), ByMessage: 8 * float64(limits.PeerDeliveryRate)}
			if b.homes[0].noteLoad(heardAt, high); flood {
				b.homes[0].noteLoad(heardAt, high)
			}
			for _, ticks := range gaugedAfter {
				b.gaugeLoad(heardAt + ticks*limits.Tick())
			}
			if b.Pressure() > 0 != flood {
				t.Errorf("with a late %s and flood = %v, the pressure is %v", name, flood, b.Pressure())
			}
		}
	}
}
