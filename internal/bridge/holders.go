package bridge

import (
	"slices"

	"github.com/shardline/shardline/internal/home/group"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/wire"
)

// seatings returns who holds each shard's seats, as far as this bridge knows. Call it without the lock.
func (b *Bridge) seatings() access.Seatings {
	m := b.server.Maps.Current()
	all := access.SeatingsIn(m)
	for shard := range uint32(len(m.Shards)) {
		held, known := b.host.Holders(shard)
		if heard := group.Heard(m, shard); heard.Index > held.Index {
			held, known = heard, true
		}
		if !known {
			continue
		}
		present := slices.DeleteFunc(held.Names[:], func(name string) bool { return name == "" })
		seating := &wire.Seating{Epoch: held.Epoch, Index: held.Index, Holders: present}
		if held.Current {
			seating.MapVersion = m.Version
		}
		all[shard] = seating
	}
	return all
}
