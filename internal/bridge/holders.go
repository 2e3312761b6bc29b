package bridge

import "github.com/shardline/shardline/internal/proto/access"

// seatings returns who holds each shard's seats, as far as this bridge knows. Call it without the lock.
func (b *Bridge) seatings() access.Seatings { return access.SeatingsIn(b.netmap.Load()) }
