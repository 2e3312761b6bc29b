package bridge

import "time"

// paths implements group.Paths.
type paths struct{ *Bridge }

func (p paths) SendDelay(bridge string) time.Duration { return p.trunks.SendDelay(bridge) }

func (p paths) Skew(shard uint32) time.Duration { return p.trunks.Skew(shard) }

func (p paths) TestPath(bridge string) {
	p.soon(func(now time.Duration) { p.trunks.TestPath(now, bridge) })
}
