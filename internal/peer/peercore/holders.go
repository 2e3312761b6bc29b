package peercore

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// takeHolders follows a bridge's word on who holds the shards that have healed themselves.
func (c *Core) takeHolders(now time.Duration, holders *wire.Holders) {
	news := c.hearsay.Hear(holders, !c.Uplink.Answering())
	if news && c.Map != nil {
		c.Map = c.hearsay.Over(c.Map)
		c.Uplink.SetMap(now, c.Map)
	}
}
