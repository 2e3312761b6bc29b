package feed

import (
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// heardGaps are the latest gaps that any of a home's seats has told. They outlast their epoch, since its force asks for them.
type heardGaps struct {
	epoch uint32
	ended follow.Gaps
}

func (g *heardGaps) hear(frame *wire.Summaries) {
	if told := follow.Gaps(frame.Gaps); len(told) > 0 && (frame.Epoch != g.epoch || told.End() > g.ended.End()) {
		g.epoch, g.ended = frame.Epoch, told
	}
}

// Gaps returns the last that a home has told, and their epoch.
func (r *Reader) Gaps(shard uint32) (follow.Gaps, uint32) {
	heard := r.homes[shard].gaps
	return heard.ended, heard.epoch
}
