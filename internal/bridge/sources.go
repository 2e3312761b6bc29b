package bridge

import (
	"sync"

	"github.com/shardline/shardline/internal/bridge/feed"
	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// source is one shard's feeds. It has a lock of its own, since it reads the disk.
type source struct {
	sync.Mutex
	*feed.Source
}

func (b *Bridge) withSource(shard uint32, use func(*feed.Source)) {
	if int(shard) < len(b.sources) {
		s := &b.sources[shard]
		s.Lock()
		defer s.Unlock()
		use(s.Source)
	}
}

// seatLog reads through the bridge, because the sources must exist before the host opens.
type seatLog struct{ *Bridge }

func (l seatLog) Head(channel string) (chain.Run, uint32, *wire.Problem) { return l.host.Head(channel) }

func (l seatLog) Page(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	return l.host.Page(channel, epoch, after, through)
}

func (b *Bridge) applied(shard, epoch uint32, runs []group.ChannelRun) {
	b.withSource(shard, func(s *feed.Source) {
		for _, saved := range runs {
			s.Applied(saved.Channel, epoch, saved.Run)
		}
	})
}

func (b *Bridge) rebuilt(shard uint32) { b.withSource(shard, (*feed.Source).Rebuilt) }
