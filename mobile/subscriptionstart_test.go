package mobile

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/test/rig/testnet"
)

// misses reports whether the app gets a later post without this one.
func (p *phone) misses(text string) bool {
	got := func(line string) bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return slices.Contains(p.lines, line)
	}
	p.say("later")
	testnet.Eventually(p.t, "the later post has come", func() bool { return got("later") })
	return !got(text)
}

func TestAFastPhoneThatIsKilledBeforeItConnectsMissesNoPost(t *testing.T) {
	onPhone(t, testnet.Config{Ahead: -time.Minute}, func(t *testing.T, p *phone) {
		p.enterTunnel()
		p.open()
		must(p.Subscribe("club", nil, p))
		check(p.Close())
		p.say("one")
		time.Sleep(2 * time.Minute)
		p.n.Cables.Heal()
		p.connect()
		must(p.Subscribe("club", nil, p))
		if p.misses("one") {
			t.Error("a post that was made after the call never came")
		}
	})
}

// missesAfterSetBack plays two runs that are two minutes apart, at these times since the phone's boot. The first has
// subscribed offline, with a clock that was a minute ahead.
func (p *phone) missesAfterSetBack(first, second time.Duration) bool {
	p.enterTunnel()
	p.open()
	file := must(p.cursors.lend("club"))
	file.move(formatCursor("club", shardline.Now().AsOf(time.Now().Add(time.Minute-follow.CommitReach))), &call{sinceBoot: first})
	check(p.Close())
	p.say("one")
	time.Sleep(2 * time.Minute)
	p.n.Cables.Heal()
	p.connect()
	p.cursors.sinceBoot = func() time.Duration { return second }
	must(p.Subscribe("club", nil, p))
	return p.misses("one")
}

func TestAPhoneWhoseClockIsSetBackAfterAKillMissesNoPost(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]time.Duration{"same boot": time.Hour + 2*time.Minute, "restarted at once": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
				if p.missesAfterSetBack(time.Hour, second) {
					t.Error("a post that was made after the call never came")
				}
			})
		})
	}
}

func TestASubscriptionMissesNoPostThatAnUntoldStallHeldUp(t *testing.T) {
	missesNoHeldPost(t, func(*phone) {})
}

func TestAStallOutlastsARestartOfAllItsBridges(t *testing.T) {
	missesNoHeldPost(t, func(p *phone) {
		for _, b := range p.n.Bridges {
			check(b.Close())
		}
		for i := range p.n.Bridges {
			p.n.Restart(p.t, i)
		}
		time.Sleep(30 * time.Second)
		p.n.PublishURLs(p.t)
		check(p.Close())
		p.options.Bridges = []string{p.n.Map.Bridges[0].Web}
		p.connect()
		must(p.Subscribe("club", nil, p))
	})
}

func missesNoHeldPost(t *testing.T, beforeReturn func(*phone)) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		p.Background()
		leader, apart := p.n.Map.Shards[0].Seats[0], p.n.Map.Shards[0].Seats[1]
		testnet.Eventually(t, "the first seat leads", func() bool { return p.n.Leader(t, 0) == leader })
		// In the stall no other bridge can pass the post on to the leader.
		p.n.Cables.Cut(func(from, to string) bool { return from == testnet.Peers && to != leader })
		testnet.Eventually(t, "bob is at the leader", func() bool { return p.bob.Status().Bridge == leader })
		p.say("first")
		p.stall()
		p.bob.SendAsync("club", []byte("held"))
		time.Sleep(2 * follow.CommitReach)
		must(p.Subscribe("club", nil, p))
		// Only the old leader has the post, and with one follower it alone can win the election.
		p.n.Cables.Cut(func(from, to string) bool { return from == apart || to == apart })
		time.Sleep(15 * time.Second)
		p.n.Cables.Heal()
		time.Sleep(15 * time.Second)
		if head := must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0]; head.Seq != 2 {
			t.Fatalf("the held post was not saved: the head is %d", head.Seq)
		}
		beforeReturn(p)
		p.Foreground()
		if p.misses("held") {
			t.Error("a post that was saved after the call never came")
		}
	})
}

func TestAnElectionInAnIdleShardBringsANewSubscriptionNoOldPost(t *testing.T) {
	onPhone(t, testnet.Config{}, func(_ *testing.T, p *phone) {
		p.say("too old")
		time.Sleep(time.Second)
		p.stall()
		time.Sleep(2 * follow.CommitReach)
		p.n.Cables.Heal()
		time.Sleep(2 * follow.CommitReach)
		p.connect()
		must(p.Subscribe("club", nil, p))
		p.say("new")
		p.want("new")
	})
}

func TestABridgeThatHasCaughtUpBringsANewSubscriptionNoOldPost(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		leader, away := p.n.Map.Shards[0].Seats[0], p.n.Map.Shards[0].Seats[1]
		testnet.Eventually(t, "the first seat leads", func() bool { return p.n.Leader(t, 0) == leader })
		p.say("first")
		p.n.Cables.Cut(func(from, to string) bool { return from == away || to == away })
		p.say("too old")
		time.Sleep(3 * follow.CommitReach)
		p.n.Cables.Cut(func(from, to string) bool { return from == "phone" && to != away })
		time.Sleep(5 * time.Second)
		p.options.Bridges = []string{p.n.Map.Named(away).Web}
		p.connect()
		must(p.Subscribe("club", nil, p))
		p.say("new")
		p.want("new")
	})
}
