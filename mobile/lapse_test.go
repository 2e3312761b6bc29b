package mobile

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAWatchStallsWhileTheBackendLeavesItWithoutAGrant(t *testing.T) {
	onPhone(t, testnet.Config{}, func(_ *testing.T, p *phone) {
		p.grantLife = 30 * time.Second
		p.backendDown.Store(true)
		p.open()
		check(must(p.Watch(nil, p)).Add("club"))
		p.want("stalled 0")
		p.backendDown.Store(false)
		p.want("resumed 0", "head 0")

		p.Background()
		p.backendDown.Store(true)
		p.say("one")
		time.Sleep(time.Minute)
		p.Foreground()
		p.want("stalled 0")
		p.backendDown.Store(false)
		p.want("resumed 0", "head 1")
	})
}

func TestAPausedWatchOutlastsABackendThatIsDownInTheBackground(t *testing.T) {
	onPhone(t, testnet.Config{}, func(_ *testing.T, p *phone) {
		p.grantLife = 30 * time.Second
		p.connect()
		check(must(p.Watch(nil, resetsAndHead{p, 1})).Add("club"))
		p.Background()
		p.backendDown.Store(true)
		time.Sleep(time.Minute)
		check(p.call(func(context.Context) error {
			time.Sleep(45 * time.Second)
			return nil
		}))
		p.backendDown.Store(false)
		p.grantLife = time.Hour
		p.say("one")
		must(p.History(NewQuery("club")))
		p.Foreground()
		testnet.Eventually(p.t, "the watch gives the new head", func() bool {
			p.mu.Lock()
			defer p.mu.Unlock()
			return slices.Contains(p.lines, EventHead)
		})
	})
}
