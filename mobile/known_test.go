package mobile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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

// This is expected to fail: journal/bugs/mobile-subscription-starts-late.md.
func TestKnownAPhoneThatRestartsWithItsClockSetBackMissesNoPost(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		expectToFail(t, p.missesAfterSetBack(time.Hour, 30*time.Second), "a post that was made after the call never came")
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
func TestKnownAUserWhoMayNotReadPublishesOnceThroughAnOldBridge(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.postsOnly = true
		p.returnThroughOldBridges(90)
		testnet.Eventually(t, "the post has its outcome", func() bool {
			posts := must(p.Outbox())
			return posts.Size() == 0 || posts.Get(0).Failure != nil
		})
		expectToFail(t, must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0].Seq > 1, "one post has made two messages")
	})
}

// This is expected to fail: journal/bugs/short-retention-repeats-post.md.
func TestKnownAShortRetentionHasNoPostPublishedTwiceThroughAnOldBridge(t *testing.T) {
	onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 5 }}, func(t *testing.T, p *phone) {
		p.leaveInDoubt()
		time.Sleep(7 * time.Second)
		p.n.Cables.Heal()
		p.useOldBridges()
		p.open()
		time.Sleep(20 * time.Second)
		expectToFail(t, must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0].Seq > 1, "one post has made two messages")
	})
}
