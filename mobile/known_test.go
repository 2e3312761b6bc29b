package mobile

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func expectToFail(t *testing.T, shows bool, how string) {
	t.Helper()
	if !shows {
		t.Fatal("the promise holds: make this an ordinary test, and take it off the README's known issues")
	}
	t.Skip("expected to fail: " + how)
}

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

// This is expected to fail: journal/bugs/mobile-subscription-starts-late.md.
func TestKnownAFastPhoneThatIsKilledBeforeItConnectsMissesNoPost(t *testing.T) {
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
		expectToFail(t, p.misses("one"), "a post that was made after the call never came")
	})
}

// This is expected to fail: journal/bugs/mobile-subscription-starts-late.md.
func TestKnownASubscriptionMissesNoPostThatAnUntoldStallHeldUp(t *testing.T) {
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
		expectToFail(t, p.misses("held"), "a post that was saved after the call never came")
	})
}

// This is expected to fail: journal/bugs/post-repeated-after-its-expiry.md.
func TestKnownAPostIsNotPublishedAgainAfterTheClockIsSetBack(t *testing.T) {
	onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(t *testing.T, p *phone) {
		p.connect()
		p.n.Cables.Cut(func(_, to string) bool { return to == "phone" })
		must(p.SendText("club", "pay"))
		time.Sleep(time.Second)
		check(p.Close())
		time.Sleep(3 * time.Minute)
		// The clock is set back to the file's time.
		check(os.Chtimes(must(filepath.Glob(p.options.Dir + "/outbox/0*"))[0], time.Now(), time.Now()))
		p.n.Cables.Heal()
		p.connect()
		time.Sleep(15 * time.Second)
		expectToFail(t, must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0].Seq > 1, "one post has made two messages")
	})
}

// This is expected to fail: journal/bugs/post-repeated-after-its-expiry.md.
func TestKnownAnUnsentPostOfAnOlderReleaseIsSentAfterTheRetention(t *testing.T) {
	onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(t *testing.T, p *phone) {
		p.enterTunnel()
		p.open()
		must(p.SendText("club", "hello"))
		check(p.Close())
		// An older release left a file with the time of its writing.
		check(os.Chtimes(must(filepath.Glob(p.options.Dir + "/outbox/0*"))[0], time.Now(), time.Now()))
		time.Sleep(3 * time.Minute)
		p.n.Cables.Heal()
		p.connect()
		time.Sleep(15 * time.Second)
		expectToFail(t, must(p.Outbox()).Size() > 0, "a post that never left has failed as maybe saved")
	})
}

// This is expected to fail: journal/bugs/post-repeated-after-its-expiry.md.
func TestKnownAPostIsNotPublishedAgainAfterAChangeOfRetention(t *testing.T) {
	onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(t *testing.T, p *phone) {
		p.connect()
		p.n.Cables.Cut(func(_, to string) bool { return to == "phone" })
		must(p.SendText("club", "pay"))
		time.Sleep(time.Second)
		check(p.Close())
		time.Sleep(3 * time.Minute)
		p.n.Amend(t, func(m *netmap.Map) { m.Limits.RetentionSeconds = 0 })
		p.n.Cables.Heal()
		p.connect()
		time.Sleep(15 * time.Second)
		expectToFail(t, must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0].Seq > 1, "one post has made two messages")
	})
}
