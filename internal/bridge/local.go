package bridge

import (
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// localSeats is the bridge's seats as its server sees them.
type localSeats struct{ bridge *Bridge }

func (s localSeats) Leader(shard uint32) string { return s.bridge.host.Leader(shard) }

func (s localSeats) Page(channel string, epoch uint32, after, through uint64) (chain.Run, *wire.Problem) {
	return s.bridge.host.Page(channel, epoch, after, through)
}

func (s localSeats) Announce(news wire.Message) { s.bridge.host.Announce(news) }

func (s localSeats) SetMap(m *netmap.Map) { s.bridge.host.SetMap(s.bridge.maps.forSeats(m)) }

func (s localSeats) Tick(now time.Duration) {
	if feeds := s.bridge.server.Feeds; feeds.KnowsTime() {
		s.bridge.boards.Tick(now, feeds.NetworkMs(now))
	}
}

func (s localSeats) HearVitals(from *netmap.Bridge, vitals *wire.Vitals) {
	s.bridge.hearVitals(from, vitals)
}

func (s localSeats) Greet(l *link.Link, hello *wire.Hello, m *netmap.Map, isBridge bool) {
	s.bridge.greet(l, hello, m, isBridge)
}
