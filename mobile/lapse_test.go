package mobile

import (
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
