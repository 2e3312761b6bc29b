package bridge

import (
	"time"

	"github.com/shardline/shardline/internal/bridge/history"
	"github.com/shardline/shardline/internal/link/hub"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Served is for tests outside the package, which alone can import testnet.
func (b *Bridge) Served(shard uint32) bool { return b.served(shard) }

// Homes is the history server's way to the homes.
func (b *Bridge) Homes() history.Home { return b.server.Homes() }

// MoveFeed has the bridge follow a home from another seat, as that seat's word does, which may be a moment old.
func (b *Bridge) MoveFeed(shard uint32, to string) {
	b.server.Hub.Do(hub.Live, func(now time.Duration) {
		b.server.Feeds.LinkDown(now, b.server.Feeds.Source(shard))
		b.server.Feeds.Fresh(now, to, &wire.Fresh{Shard: shard, Echo: uint64(now), Checked: int64(now)})
		b.server.ReviewStay(shard)
	})
}

// TimeOf is the latest time that the bridge knows a shard to have committed.
func (b *Bridge) TimeOf(shard uint32) chain.Stamp { return b.marks.book.TimeOf(shard).Stamp }

// RevokeAtLevel hands a revocation to a bridge that has just heard a shard's level from a seat.
func (b *Bridge) RevokeAtLevel(request *wire.Revoke, seat string, shard, level uint32) *wire.Revoked {
	b.server.Hub.Do(hub.Live, func(now time.Duration) {
		b.server.Feeds.Fresh(now, seat, &wire.Fresh{Shard: shard, Checked: int64(now), Level: level})
	})
	return b.revoker.revoke(request)
}

// Waits counts the waits for the bridge's lock.
func (b *Bridge) Waits() uint64 { return b.server.Hub.Waits() }
