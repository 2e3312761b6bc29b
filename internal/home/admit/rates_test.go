package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

func (r *rig) post(user, channel string, bytes int, inDoubt bool) *outcome {
	o := r.offer(user, channel, bytes, inDoubt)
	r.commit()
	return o
}

func TestOrdinaryUseIsNeverRefused(t *testing.T) {
	for _, audience := range []int{0, 999, 150_000} {
		r := newRig(nil)
		for r.audience = audience; r.clock < 2*time.Minute; r.clock += 50 * time.Millisecond {
			// The town square's peak comes on top.
			if !r.post("ada", "club", 1024, false).saved() || !r.post(fmt.Sprint(r.keys), "club", 1024, false).saved() {
				t.Fatalf("with an audience of %d, a post was refused at %v", audience, r.clock)
			}
		}
		for i := 0; audience < 1000 && i < 1000; i++ {
			if o := r.post("ada", "club", 1024, false); !o.saved() {
				t.Fatalf("with an audience of %d, post %d of a burst got %v", audience, i, o)
			}
		}
	}
}

func TestAFloodIsHeldToItsLimitAndRefusedBeforeItsNeighbours(t *testing.T) {
	slow.Test(t)
	for name, c := range map[string]struct {
		users, bytes, audience int
		inDoubt                bool
		want                   float64
	}{
		"one user":          {1, 1024, 0, false, 200},
		"one that lies":     {1, 1024, 0, true, 200},
		"ten users":         {10, 1024, 0, false, 1000},
		"ten that lie":      {10, 1024, 0, true, 1000},
		"small posts":       {10, 10, 0, false, 1000},
		"large posts":       {1, 100_000, 0, false, 10.5},
		"an audience":       {10, 1024, 1000, false, 175},
		"a town's audience": {10, 1024, 150_000, false, 53},
	} {
		r, saved := newRig(nil), 0.0
		r.audience = c.audience
		for i := range 40_000 {
			r.clock = time.Duration(i) * time.Second / 2000
			if o := r.post(fmt.Sprint(i%c.users), "square", c.bytes, c.inDoubt); !o.saved() && !o.refused() {
				t.Fatalf("%s: the flood got %v", name, o)
			} else if o.saved() && i >= 20_000 {
				saved++
			}
			if i%1000 == 999 && (!r.post("bob", "square", 1024, false).saved() || !r.post("eve", "club", 1024, false).saved()) {
				t.Fatalf("%s: a quiet user was refused at %v", name, r.clock)
			}
		}
		if rate := saved / 10; rate > 1.05*c.want || rate < 0.9*c.want {
			t.Errorf("%s: %.1f a second were saved, want %v", name, rate, c.want)
		}
	}
}

func TestWhoeverFollowsAHintGetsIn(t *testing.T) {
	r := newRig(func(l *netmap.Limits) { l.ChannelMessageRate, l.ChannelMessageBurst = 100, 10 })
	var hints []time.Duration
	for i := range 510 {
		if o := r.post(fmt.Sprint(i), "club", 1024, false); o.refused() {
			hints = append(hints, o.Problem.Retry())
		}
	}
	if len(hints) != 500 || hints[499] > 5*time.Second {
		t.Fatalf("%d refusals, the last for %v", len(hints), hints[len(hints)-1])
	}
	for i, hint := range hints {
		r.clock = hint + time.Millisecond
		if o := r.post(fmt.Sprint(i), "club", 1024, false); !o.saved() {
			t.Fatalf("back after %v: %v", hint, o)
		}
	}
}

func TestAUserHasOneBudgetOfBytesForAllChannels(t *testing.T) {
	r, saved := newRig(nil), 0
	for ; r.clock < 6*time.Second; r.clock += time.Millisecond {
		if r.post("mallory", fmt.Sprint(r.keys), 100_000, false).saved() {
			saved += 100_000
		}
	}
	if saved < 40<<20 || saved > 45<<20 || !r.post("ada", "club", 100_000, false).saved() {
		t.Errorf("one user saved %d MiB in 6 s, or another was refused", saved>>20)
	}
}

func TestAChannelsOwnLimitsGoBeforeItsLongestPrefixes(t *testing.T) {
	r := newRig(nil)
	r.SetOwnLimits(netmap.OwnLimits{
		{Name: "a/", Prefix: true, MessageBurst: 1},
		{Name: "a/b/c", MessageBurst: 3},
		{Name: "a/b/", Prefix: true, MessageBurst: 2},
		{Name: "news", ByteRate: 1 << 20},
	})
	r.audience = 150_000
	for channel, want := range map[string]int{"a/x": 1, "a/b/x": 2, "a/b/c": 3, "a/b/cd": 2, "a": 533, "news": 1000} {
		saved := 0
		for range 1000 {
			if r.post(fmt.Sprint(r.keys), channel, 1024, false).saved() {
				saved++
			}
		}
		if saved != want {
			t.Errorf("%s took %d at once, want %d", channel, saved, want)
		}
	}
}

func TestSlowModeHoldsEachUserAlsoAcrossAnElection(t *testing.T) {
	const slow = 30 * time.Second
	r := newRig(nil)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "club", SlowSeconds: int(slow.Seconds())}})
	r.follows = true
	r.learn(t, "ada", "club", 1)
	r.follows, r.clock = false, time.Second
	refusal := r.post("ada", "club", 10, true)
	if !refusal.refused() || refusal.Problem.Retry() != slow-time.Second {
		t.Fatalf("a second post got %v", refusal)
	}
	if !r.post("bob", "club", 10, false).saved() || r.post("bob", "club", 10, false).saved() || !r.post("ada", "other", 10, false).saved() {
		t.Error("it is not one post for each user in that channel")
	}
	if r.clock = slow; !r.post("ada", "club", 10, false).saved() {
		t.Error("the hint was not enough")
	}
	r.SetOwnLimits(nil)
	if !r.post("ada", "club", 10, false).saved() {
		t.Error("the mode outlasts its map")
	}
}

func TestTheBusiestAndTheMostRefusedAreNamed(t *testing.T) {
	r := newRig(nil)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "slow", SlowSeconds: 60}})
	for i := range 20 {
		r.post(fmt.Sprint("user", i), fmt.Sprint("channel", i), 1000*i, false)
		r.post("eager", "slow", 0, false)
	}
	busiest := r.Busiest(0)
	for names, loads := range map[[2]string][]Load{{"user19", "eager"}: busiest.Users, {"channel19", "slow"}: busiest.Channels} {
		if len(loads) != mostNamed+1 || loads[0].Name != names[0] || loads[mostNamed].Name != names[1] || loads[mostNamed].RefusalsPerSecond != 1.9 {
			t.Errorf("got %+v, want %v at its ends", loads, names)
		}
	}
}

func TestADeletionStartsNoSlowModeAtAFollower(t *testing.T) {
	r := newRig(nil)
	r.SetOwnLimits(netmap.OwnLimits{{Name: "club", SlowSeconds: 60}})
	target := chain.NewID(0, 0, 0, 1)
	run, err := chain.NewRun(1, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 2), User: "ada", Key: "k", Payload: target[:], Kind: wire.Kind_KIND_DELETION}))
	if err != nil {
		t.Fatal(err)
	}
	r.follows = true
	r.Applied(r.clock, &apply.Changes{Runs: []apply.ChannelRun{{Channel: "club", Run: run}}})
	if r.follows = false; !r.post("ada", "club", 10, false).saved() {
		t.Error("a user who has only deleted must wait")
	}
}

func TestInALimitedChannelAFlooderGetsOnlyWhatItsNeighboursLeave(t *testing.T) {
	for name, own := range map[string]netmap.ChannelLimits{
		"posts":        {Name: "room", MessageRate: 5, MessageBurst: 20},
		"a tiny burst": {Name: "room", MessageRate: 5, MessageBurst: 2},
		"bytes":        {Name: "room", ByteRate: 500, ByteBurst: 2000},
	} {
		r, flooded := newRig(nil), 0
		r.SetOwnLimits(netmap.OwnLimits{own})
		for tick := 1; tick <= 6000; tick, r.clock = tick+1, r.clock+10*time.Millisecond {
			if r.post("mallory", "room", 100, false).saved() {
				flooded++
			}
			if tick%100 == 0 && !r.post(fmt.Sprint("neighbour", tick/100%10), "room", 100, false).saved() {
				t.Fatalf("%s: a neighbour was refused after %v", name, r.clock)
			}
		}
		if flooded < 200 || flooded > 260 {
			t.Errorf("%s: the flooder had %d posts saved, where the limit leaves 240", name, flooded)
		}
	}
}
