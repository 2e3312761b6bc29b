package bridge

import (
	"time"

	"github.com/shardline/shardline/internal/bridge/serving"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/wire"
)

// paths implements group.Paths.
type paths struct{ server *serving.Server }

func (p paths) SendDelay(bridge string) time.Duration {
	return p.server.Trunks.SendDelay(bridge)
}

func (p paths) Skew(shard uint32) time.Duration { return p.server.Trunks.Skew(shard) }

func (p paths) Judged(shard uint32, verdict *wire.Verdict) {
	p.server.Hub.Queue(hub.Live, func(time.Duration) { p.server.Feeds.SetOwnVerdict(shard, verdict) })
}

func (p paths) TestPath(bridge string) {
	p.server.Hub.Queue(hub.Live, func(now time.Duration) { p.server.Trunks.TestPath(now, bridge) })
}
