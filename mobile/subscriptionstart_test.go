package mobile

import (
	"slices"
	"testing"
	"time"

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

func TestASubscriptionMissesNoPostThatAnUntoldStallHeldUp(t *testing.T) {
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
