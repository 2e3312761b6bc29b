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
