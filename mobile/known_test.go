package mobile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline"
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

// This is expected to fail: journal/bugs/mobile-subscription-starts-late.md.
func TestKnownAPhoneWhoseClockIsSetBackAfterAKillMissesNoPost(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		// A run whose clock was a minute ahead has left this start.
		p.enterTunnel()
		p.open()
		file := must(p.cursors.lend("club"))
		file.move(formatCursor("club", shardline.Now().AsOf(time.Now().Add(time.Minute-follow.CommitReach))), true)
		check(p.Close())
		p.say("one")
		time.Sleep(2 * time.Minute)
		p.n.Cables.Heal()
		p.connect()
		must(p.Subscribe("club", nil, p))
		expectToFail(t, p.misses("one"), "a post that was made after the call never came")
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
