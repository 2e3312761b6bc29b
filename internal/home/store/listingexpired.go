package store

import (
	"bytes"
	"encoding/binary"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// fillWithExpired lists the channels that no tail shows, since all their messages have expired.
func (l *listing) fillWithExpired(from []byte) error {
	lower, _ := l.shard.bounds(kindChannel)
	upper, cutoff := l.shard.channelKey(wire.StateLogPrefix), apply.CutoffOf(l.Progress)
	if bytes.HasPrefix(from, lower) && bytes.Compare(from, upper) < 0 {
		lower = from
	}
	return l.scanUntilFull(lower, upper, func(key, value []byte) error {
		name := string(key[prefixBytes:])
		c, err := decodeChannel(value)
		if err == nil && !c.head.ID.IsZero() && (c.head == c.gone || c.head.ID.Stamp() < cutoff.In(name)) {
			head := chain.Fields{ID: c.head.ID, Payload: binary.BigEndian.AppendUint64(nil, c.posts())}
			l.records = chain.AppendNamed(l.records, name, chain.AppendRecord(nil, head))
		}
		return l.shard.store.events.check(err)
	})
}
