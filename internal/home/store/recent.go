package store

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/proto/chain"
)

// PageFrom returns the first page of a channel's kept records that are after a seq and not before a stamp. At the end it is empty.
func (s *Shard) PageFrom(name string, after uint64, from chain.Stamp) (chain.Run, error) {
	v, err := s.View()
	if err != nil {
		return chain.Run{}, err
	}
	defer v.Close()
	c, err := s.channel(v.moment, name)
	if err != nil {
		return chain.Run{}, err
	}
	lower, upper := s.bounds(kindRecord)
	iterator, err := v.moment.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return chain.Run{}, err
	}
	defer iterator.Close()
	f := &finder{channel: c, name: name, view: v, iterator: iterator}
	older := f.lastBefore(from).Seq()
	if f.err != nil {
		return chain.Run{}, s.store.events.check(f.err)
	}
	return s.page(v.moment, name, max(after, older), c.head.ID.Seq())
}
