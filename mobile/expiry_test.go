package mobile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAPostThatMayHaveExpiredIsNotPublishedAgain(t *testing.T) {
	t.Parallel()
	for name, absence := range map[string]func(*phone){
		"a rest": func(*phone) { time.Sleep(3 * time.Minute) },
		"a restart": func(p *phone) {
			check(p.Close())
			// Files have the real time.
			check(os.Chtimes(must(filepath.Glob(p.options.Dir + "/outbox/0*"))[0], time.Now(), time.Now()))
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
