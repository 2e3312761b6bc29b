package mobile

import (
	"fmt"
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

// leaveInDoubt has a post saved, and kills the app before it hears of that.
func (p *phone) leaveInDoubt() {
	p.connect()
	p.n.Cables.Cut(func(_, to string) bool { return to == "phone" })
	must(p.SendText("club", "pay"))
	time.Sleep(time.Second)
	p.kill()
}

func TestAPostIsNotPublishedAgainAfterAChangeOfRetention(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]struct {
		before, meanwhile, after int64
		want                     string
	}{
		"lifted":         {90, 90, 0, "failed pay unknown"},
		"lengthened":     {90, 90, 3600, "failed pay unknown"},
		"set":            {0, 90, 90, "failed pay unknown"},
		"set and lifted": {0, 90, 0, "failed pay unknown"},
		"never reached":  {0, 3600, 0, "saved pay"},
	} {
		t.Run(name, func(t *testing.T) {
			onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = history.before }}, func(t *testing.T, p *phone) {
				p.leaveInDoubt()
				for _, seconds := range []int64{history.meanwhile, history.after} {
					p.n.Amend(t, func(m *netmap.Map) { m.Limits.RetentionSeconds = seconds })
					time.Sleep(3 * time.Minute)
				}
				p.n.Cables.Heal()
				p.open()
				p.want(history.want)
				if head := must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0]; head.Seq != 1 {
					t.Errorf("one post has made %d messages", head.Seq)
				}
			})
		})
	}
}

// A file that had the device's time would seem young once that clock was set back.
func TestAPostsAgeOwesNothingToTheDevicesClock(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{-time.Hour, time.Hour} {
		for away, want := range map[time.Duration]string{20 * time.Second: "saved pay", 3 * time.Minute: "failed pay unknown"} {
			t.Run(fmt.Sprint(ahead, away), func(t *testing.T) {
				onPhone(t, testnet.Config{Ahead: ahead, Limits: func(l *netmap.Limits) { l.RetentionSeconds = 90 }}, func(t *testing.T, p *phone) {
					p.connect()
					p.n.Cables.Cut(func(_, to string) bool { return to == "phone" })
					must(p.SendText("club", "pay"))
					time.Sleep(time.Second)
					check(p.Close())
					dated := must(os.Stat(must(filepath.Glob(p.options.Dir + "/outbox/0*"))[0])).ModTime()
					if off := dated.Sub(time.Now().Add(ahead)); off.Abs() > 5*time.Second {
						t.Errorf("the post's date is %v from the network's time", off)
					}
					time.Sleep(away)
					p.n.Cables.Heal()
					p.open()
					p.want(want)
				})
			})
		}
	}
}

func TestAnOfflinePostIsInDoubtUnderALaterRetentionOnlyIfItHasLeft(t *testing.T) {
	t.Parallel()
	for want, beforeKill := range map[string]func(*phone){
		"saved pay": func(*phone) {},
		"failed pay unknown": func(p *phone) {
			// The phone connects, and its post gets no answer.
			p.stall()
			p.NetworkChanged()
		},
	} {
		for _, after := range []int64{90, 0} {
			t.Run(fmt.Sprint(want, after), func(t *testing.T) {
				onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
					p.connect()
					p.enterTunnel()
					p.NetworkChanged()
					must(p.SendText("club", "pay"))
					time.Sleep(time.Second)
					beforeKill(p)
					time.Sleep(2 * time.Second)
					p.kill()
					p.n.Cables.Heal()
					p.say("other")
					for _, seconds := range []int64{90, after} {
						p.n.Amend(t, func(m *netmap.Map) { m.Limits.RetentionSeconds = seconds })
						time.Sleep(3 * time.Minute)
					}
					p.open()
					p.want(want)
				})
			})
		}
	}
}

func TestAPostThatIsWrittenBesideASilentLinkIsSentAfterALaterRetention(t *testing.T) {
	onPhone(t, testnet.Config{}, func(t *testing.T, p *phone) {
		p.connect()
		// By then it has a standby, whose silence it notices later.
		time.Sleep(30 * time.Second)
		p.enterTunnel()
		testnet.Eventually(t, "the phone has noticed", func() bool { return p.Status().State == StateConnecting })
		must(p.SendText("club", "hello"))
		time.Sleep(2 * time.Second)
		p.kill()
		p.n.Amend(t, func(m *netmap.Map) { m.Limits.RetentionSeconds = 90 })
		time.Sleep(2 * time.Minute)
		p.n.Cables.Heal()
		p.connect()
		p.want("saved hello")
	})
}

func TestAShortRetentionHasNoPostPublishedTwice(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]func(*phone){
		"lost answers": func(p *phone) {
			p.NetworkChanged()
			time.Sleep(5 * time.Second)
		},
		"a restart": func(p *phone) {
			p.kill()
			time.Sleep(7 * time.Second)
			p.n.Cables.Heal()
			p.open()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onPhone(t, testnet.Config{Limits: func(l *netmap.Limits) { l.RetentionSeconds = 5 }}, func(t *testing.T, p *phone) {
				p.connect()
				p.n.Cables.Cut(func(_, to string) bool { return to == "phone" })
				must(p.SendText("club", "pay"))
				time.Sleep(time.Second)
				absence(p)
				p.n.Cables.Heal()
				time.Sleep(20 * time.Second)
				if head := must(p.bob.Heads(testnet.Context(t), []string{"club"}))[0]; head.Seq != 1 {
					t.Errorf("one post has made %d messages", head.Seq)
				}
				p.want("failed pay unknown")
			})
		})
	}
}
