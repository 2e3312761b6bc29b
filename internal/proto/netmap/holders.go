package netmap

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A shard that has healed itself has holders that no signed map names. So every node goes by a copy of the map that has the
// real holders in its Seats. They say only whom to ask: each answer is checked as before.

// Real is what a node has laid over a shard of the signed map.
type Real struct {
	// listed are the signed seats.
	listed [Seats]string
	// Index orders the holders within their epoch. It is 0 unless the shard has healed itself.
	Index uint64
	// Record is such a shard's encoded seat record, and Leader the bridge that should lead. Only bridges have them.
	Record, Leader string
}

// Listed returns the seats as they were signed.
func (s Shard) Listed() [Seats]string { return cmp.Or(s.Real.listed, s.Seats) }

// Healed reports whether the shard is known to have chosen a holder by itself in this epoch.
func (s Shard) Healed() bool { return s.Real.Index > 0 }

// AsListed returns a copy with the signed seats, over which the caller may lay others.
func (m *Map) AsListed() *Map {
	listed := *m
	listed.Shards = slices.Clone(m.Shards)
	for i, shard := range m.Shards {
		listed.Shards[i].Seats, listed.Shards[i].Real = shard.Listed(), Real{listed: shard.Listed()}
	}
	return &listed
}

// Holders returns what a peer must be told beside the signed map.
func (m *Map) Holders() *wire.Holders {
	var all []*wire.Seating
	for shard := range uint32(len(m.Shards)) {
		all = append(all, m.HoldersOf(shard).GetShards()...)
	}
	return &wire.Holders{Shards: all}
}

// HoldersOf is Holders for one shard, which need not exist.
func (m *Map) HoldersOf(shard uint32) *wire.Holders {
	if int(shard) >= len(m.Shards) || !m.Shards[shard].Healed() {
		return nil
	}
	s := &m.Shards[shard]
	return &wire.Holders{Shards: []*wire.Seating{{Shard: shard, Epoch: s.Epoch, Index: s.Real.Index, Holders: s.Seats[:]}}}
}

// Hearsay is what bridges have told a peer of each shard's holders. It may be ahead of the peer's map.
type Hearsay map[uint32]told

type told struct {
	epoch uint32
	index uint64
	seats [Seats]string
}

// Hear reports whether a frame had news. A peer that is lost takes an earlier word too, since the later one may have been false.
func (h Hearsay) Hear(frame *wire.Holders, lost bool) (news bool) {
	for _, shard := range frame.Shards {
		if shard.Shard >= chain.MaxShards || len(shard.Holders) != Seats || len(slices.Compact(slices.Sorted(slices.Values(shard.Holders)))) != Seats {
			continue
		}
		word, known := told{epoch: shard.Epoch, index: shard.Index}, h[shard.Shard]
		for seat, name := range shard.Holders {
			word.seats[seat] = strings.Clone(name)
		}
		if word != known && (lost || cmp.Or(cmp.Compare(word.epoch, known.epoch), cmp.Compare(word.index, known.index)) >= 0) {
			h[shard.Shard], news = word, true
		}
	}
	return news
}

// Over returns a map with those of the holders that fit its epochs and its bridges.
func (h Hearsay) Over(m *Map) *Map {
	if len(h) == 0 {
		return m
	}
	overlaid := *m
	overlaid.Shards = slices.Clone(m.Shards)
	unknown := func(name string) bool { return m.Named(name) == nil }
	for i := range m.Shards {
		shard := &overlaid.Shards[i]
		if word, ok := h[uint32(i)]; ok && word.epoch == shard.Epoch && !slices.ContainsFunc(word.seats[:], unknown) {
			shard.Real = Real{listed: shard.Listed(), Index: word.index}
			shard.Seats = word.seats
		}
	}
	return &overlaid
}

// PeersBesideFault returns how many peers a bridge with so many seats must hold while another, with which it shares
// some of those shards, is down. It then takes half of each full shard that the two share, and a third of its others.
func (l Limits) PeersBesideFault(seats, shared int) int { return l.ShardPeers * (2*seats + shared) / 6 }
