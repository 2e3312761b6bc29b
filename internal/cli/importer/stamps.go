package importer

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

// origin is the shard in an exported ID, plus one. It is 0 for a line that has no such ID.
type origin uint16

func originOf(id chain.ID) origin {
	if id.Seq() == 0 {
		return 0
	}
	return origin(id.Shard() + 1)
}

// wish is the stamp that a message or, with an index past its channel's messages, an entry would like to keep.
type wish struct {
	stamp   chain.Stamp
	index   uint64
	channel uint32
	origin  origin
}

// separateStamps moves equal stamps apart by 15 ns each, since a shard never repeats one. It does so across the shards,
// so that the new IDs sort as the old ones did, and an old ID's stamp and seq name no other message.
func (p *plan) separateStamps() {
	wishes := p.wishes()
	var last chain.Stamp
	var lastShard uint32
	for i, w := range wishes {
		c := p.ordered[w.channel]
		stamp := max(w.stamp, last+1)
		if w.stamp == last && w.origin == origin(c.shard+1) && c.shard > lastShard {
			// Two shards that stay as they were keep their IDs.
			stamp = last
		}
		if entry := int(w.index) - len(c.messages); entry >= 0 {
			c.entries[entry].stamp = stamp
		} else {
			for p.isAnothersName(wishes, i, stamp) {
				stamp++
			}
			m := &c.messages[w.index]
			m.stamp, m.moved = stamp, m.moved || m.origin != 0 && stamp != w.stamp
			if m.moved {
				p.records[c.shard]++
			}
		}
		last, lastShard, p.latest[c.shard].stamp = stamp, c.shard, stamp
	}
}

func (p *plan) wishes() []wish {
	wishes := make([]wish, 0, p.messages+p.entries+p.keys)
	for number, c := range p.ordered {
		for i, m := range c.messages {
			w := wish{m.stamp, uint64(i), uint32(number), m.origin}
			if i > 0 && m.stamp == c.messages[i-1].stamp {
				// A channel's own order comes first.
				w.origin = wishes[len(wishes)-1].origin
			}
			wishes = append(wishes, w)
		}
		for i, e := range c.entries {
			w := wish{e.stamp, uint64(len(c.messages) + i), uint32(number), e.origin}
			if i > 0 && e.stamp == c.entries[i-1].stamp {
				w.origin = wishes[len(wishes)-1].origin
			}
			wishes = append(wishes, w)
		}
	}
	slices.SortFunc(wishes, func(a, b wish) int {
		if a.stamp != b.stamp {
			return cmp.Compare(a.stamp, b.stamp)
		}
		return cmp.Or(cmp.Compare(a.origin, b.origin), cmp.Compare(a.channel, b.channel), cmp.Compare(a.index, b.index))
	})
	return wishes
}

// isAnothersName reports whether another message was exported with a stamp and the seq of one wish.
func (p *plan) isAnothersName(wishes []wish, own int, stamp chain.Stamp) bool {
	seqOf := func(w wish) uint64 { return p.ordered[w.channel].firstSeq + w.index }
	if wishes[own].origin == 0 {
		return false
	}
	i := own
	if stamp != wishes[own].stamp || own > 0 && wishes[own-1].stamp == stamp {
		i, _ = slices.BinarySearchFunc(wishes, stamp, func(w wish, stamp chain.Stamp) int { return cmp.Compare(w.stamp, stamp) })
	}
	// A true export has a stamp once in each shard at most.
	for _, w := range wishes[i:min(i+chain.MaxShards, len(wishes))] {
		if w.stamp != stamp {
			break
		} else if w != wishes[own] && w.origin != 0 && seqOf(w) == seqOf(wishes[own]) && int(w.index) < len(p.ordered[w.channel].messages) {
			return true
		}
	}
	return false
}
