package mobile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAPostThatMayHaveExpiredIsNotPublishedAgain(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]func(*phone){
		"a rest": func(*phone) { time.Sleep(3 * time.Minute) },
		"a restart": func(p *phone) {
			check(p.Close())
			time.Sleep(3 * time.Minute)
			p.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(t *testing.T, p *phone) {
				p.connect()
				p.n.Cables.Cut(func(_, to string) bool { return to == "phone" })
				key := must(p.SendText("club", "pay")).Key
				time.Sleep(time.Second)
				p.Background()
				absence(p)
				p.n.Cables.Heal()
				must(p.SendText("club", "later"))
				testnet.Eventually(t, "the later post is saved", func() bool { return must(p.Outbox()).Size() <= 1 })
				if head := must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0]; head.Seq != 2 {
					t.Errorf("two posts have made %d messages", head.Seq)
				}
				p.want("failed pay unknown", "saved later")
				check(p.Close())
				if p.open(); must(p.Outbox()).Get(0).Failure.Code != CodeUnknown {
					t.Error("the failure has not outlasted a restart")
				}
				must(p.SendWithKey("club", []byte("pay"), key))
				p.want("saved pay")
			})
		})
	}
}

func TestAPostThatNeverLeftIsSentAfterAnyAbsence(t *testing.T) {
	t.Parallel()
	for name, goOffline := range map[string]func(*phone){
		"never connected": func(p *phone) { p.enterTunnel(); p.open() },
		"opened offline":  func(p *phone) { p.connect(); check(p.Close()); p.enterTunnel(); p.open() },
		"cut off":         func(p *phone) { p.connect(); p.enterTunnel(); p.NetworkChanged() },
	} {
		t.Run(name, func(t *testing.T) {
			onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(_ *testing.T, p *phone) {
				goOffline(p)
				must(p.SendText("club", "hello"))
				time.Sleep(time.Second)
				p.kill()
				time.Sleep(3 * time.Minute)
				p.n.Cables.Heal()
				p.open()
				p.want("saved hello")
			})
		})
	}
}

// kill closes the client, but leaves its posts' files with the times that they had before.
func (p *phone) kill() {
	times := map[string]time.Time{}
	for _, path := range must(filepath.Glob(p.options.Dir + "/outbox/0*")) {
		// A time that the system gave the file is real, and far ahead of the test's.
		if times[path] = must(os.Stat(path)).ModTime(); times[path].After(time.Now()) {
			times[path] = time.Now()
		}
	}
	check(p.Close())
	for path, at := range times {
		check(os.Chtimes(path, at, at))
	}
}

func TestAPostThatWasWrittenOfflineIsNotRepeatedOnceItHasLeftAndExpired(t *testing.T) {
	onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(_ *testing.T, p *phone) {
		p.connect()
		p.stall()
		p.NetworkChanged()
		must(p.SendText("club", "pay"))
		time.Sleep(2 * time.Second)
		p.kill()
		p.n.Cables.Heal()
		time.Sleep(3 * time.Minute)
		p.open()
		p.want("failed pay unknown")
	})
}

func TestABannedUsersPostFailsUnderARetention(t *testing.T) {
	onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(t *testing.T, p *phone) {
		p.connect()
		p.backendDown.Store(true)
		ban := must(access.Revoke(p.n.Issuer, "ada", nil, time.Now(), time.Hour))
		must(p.bob.Revoke(testnet.Context(t), ban))
		time.Sleep(30 * time.Second)
		must(p.SendText("club", "hello"))
		p.want("failed hello denied")
	})
}
