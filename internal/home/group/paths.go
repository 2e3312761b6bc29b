package group

import (
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// Paths are the ways by which a bridge passes sends to the others. No method may block.
type Paths interface {
	// SendDelay returns how long sends take to reach a bridge.
	SendDelay(bridge string) time.Duration
	// TestPath has that measured, even if there is no send to pass.
	TestPath(bridge string)
	// Judged takes each new verdict of a seat, which is nil if all three are sound.
	Judged(shard uint32, verdict *wire.Verdict)
	// Skew returns how far a home's time is ahead of network time, by which senders date their sends.
	Skew(shard uint32) time.Duration
}

func (s *seat) reportSendDelays() {
	paths := s.host.config.Paths
	if paths == nil {
		return
	}
	for seat, name := range s.names {
		s.core.SetSendDelay(seat, paths.SendDelay(name))
		if s.core.WantsPathTest(seat) {
			paths.TestPath(name)
		}
	}
}
