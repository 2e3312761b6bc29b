package store

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// asideChooser judges the texts of one file, and notes the times of those that stay.
type asideChooser struct {
	store    *Store
	netmap   *netmap.Map
	cutoffOf func(shard uint32) expiry.Cutoff
	merges   bool
	clues    *clues
	kept     stampsByShard
	traces   tracesByShard
	// fresh has the shards whose traces have caught up for this file.
	fresh map[uint32]bool
	err   error
}

type tracesByShard map[uint32]*unexpiredTraces

// newChooser returns one that adds nothing of the file's own tombstones to the sets.
func (s *Store) newChooser(m *netmap.Map, cutoffOf func(shard uint32) expiry.Cutoff, traces tracesByShard) *asideChooser {
	return &asideChooser{store: s, netmap: m, cutoffOf: cutoffOf, kept: stampsByShard{}, traces: traces, fresh: map[uint32]bool{}}
}

// Pair adds the file's tombstones to the bridge's sets, since no other copy may have them.
func (c *asideChooser) Pair(key, value []byte) {
	if c.merges {
		c.clues.take(key, value)
	}
	var encoded savepb.Tombstones
	if !c.merges || len(key) < prefixBytes || key[0] != kindTombstone || int(shardOf(key)) >= len(c.netmap.Shards) || encoded.UnmarshalVTUnsafe(value) != nil {
		return
	}
	all, _ := apply.DecodeTombstones(&encoded) // What is garbled here says nothing about the database.
	all = apply.AllUnder(c.cutoffOf(shardOf(key)).All, all)
	c.err = cmp.Or(c.err, c.store.Deletions(shardOf(key)).Add(all...))
}

func (c *asideChooser) Possible(id chain.ID) bool {
	return int(id.Shard()) < len(c.netmap.Shards) && id.Epoch() <= c.netmap.Shards[id.Shard()].Epoch
}

func (c *asideChooser) Record(key []byte, record chain.Record) bool {
	id := record.ID()
	if int(id.Shard()) >= len(c.netmap.Shards) {
		return false
	}
	shard := &Shard{store: c.store, number: id.Shard()}
	if record.Kind() == wire.Kind_KIND_STATE {
		return c.value(shard, key, record)
	}
	all, err := shard.tombstonesAt(id.Stamp())
	c.err = cmp.Or(c.err, err)
	// Its text may be damaged, so it is known by its ID, user and key alone.
	erased := chain.AppendErased(nil, chain.AppendRecord(nil, chain.Fields{ID: id, User: string(record.User()), Key: string(record.Key()), FirstID: record.FirstID()}))
	// Without its key, only the cutoff of all channels can be known to reach it.
	_, channel, _, keyErr := parseRecordKey(key)
	if id.Stamp() < c.cutoffOf(id.Shard()).In(channel) || covered(append(all, c.erasuresOf(shard, string(record.User()))...), erased) {
		return true
	}
	covers := func(t apply.Tombstone) bool { return t.CoversUnder(record, c.cutoffOf(id.Shard())) }
	if keyErr == nil && slices.ContainsFunc(c.tombstonesOf(shard, apply.NameOfRecord(channel, record)), covers) {
		// A force has lost it, and its retry has been deleted.
		return true
	}
	if c.tracesOf(shard).Covers(channel, record, id.Stamp()) {
		if keyErr == nil {
			// A recovery takes a blanked post without a tombstone for expired.
			c.err = cmp.Or(c.err, c.store.Deletions(shard.number).Add(apply.NewTombstone(channel, record, nil)))
		}
		return true
	}
	c.keep(id.Shard(), id.Stamp(), id.Stamp(), id)
	return false
}

// value finds no clearing for a record whose key is damaged, since only that names its state log.
func (c *asideChooser) value(shard *Shard, key []byte, record chain.Record) bool {
	_, log, _, _ := parseRecordKey(key)
	ended, err := shard.endedValues(c.cutoffOf(shard.number)).hasRecord(log, record)
	if c.err = cmp.Or(c.err, err); !ended {
		c.keepValue(shard.number, string(record.Key()))
	}
	return ended
}

func (c *asideChooser) Logged(post *wire.Content, logged chain.Stamp) bool {
	shard := &Shard{store: c.store, number: c.netmap.Home(post.Channel)}
	doomed, err := shard.doomed(post, logged, c.cutoffOf(shard.number))
	if c.err = cmp.Or(c.err, err); post.Kind == wire.Kind_KIND_STATE {
		if !doomed {
			c.keepValue(shard.number, post.Key)
		}
		return doomed
	}
	doomed = doomed || slices.ContainsFunc(c.erasuresOf(shard, post.User), func(t apply.Tombstone) bool {
		return post.ExpiresMs <= t.Stamp().UnixMilli()
	})
	// Its text or salt may be damaged, so it is also known by its name and time alone.
	doomed = doomed || slices.ContainsFunc(c.tombstonesOf(shard, apply.NameOf(post)), func(t apply.Tombstone) bool {
		leftMs := post.ExpiresMs - t.Stamp().UnixMilli()
		return leftMs >= 0 && leftMs <= apply.MaxLifetime.Milliseconds()
	})
	if doomed = doomed || c.tracesOf(shard).CoversSend(post); !doomed {
		// An attempt can have been saved from its making on, and its retry at any later time.
		first, _ := chain.StampsIn(post.ExpiresMs - apply.MaxLifetime.Milliseconds())
		c.keep(shard.number, first, math.MaxUint64, chain.ID{})
	}
	return doomed
}

func (c *asideChooser) tracesOf(shard *Shard) *unexpiredTraces {
	if c.traces[shard.number] == nil {
		c.traces[shard.number] = new(unexpiredTraces)
	}
	if !c.fresh[shard.number] {
		c.err, c.fresh[shard.number] = cmp.Or(c.err, c.traces[shard.number].catchUp(Deletions{shard}, c.cutoffOf(shard.number).All)), true
	}
	return c.traces[shard.number]
}

func (c *asideChooser) erasuresOf(shard *Shard, user string) []apply.Tombstone {
	erasures, err := shard.Tombstones(apply.Name{User: user})
	c.err = cmp.Or(c.err, err)
	return erasures
}

// tombstonesOf leaves out those that have expired, since the key may then name a new post.
func (c *asideChooser) tombstonesOf(shard *Shard, name apply.Name) []apply.Tombstone {
	all, err := shard.Tombstones(name)
	c.err = cmp.Or(c.err, err)
	return slices.DeleteFunc(all, func(t apply.Tombstone) bool {
		return t.Stamp() < c.cutoffOf(shard.number).Over(expiry.Scope{Name: name.Channel})
	})
}

// keepValue notes one that a clearing or an erasure of any time can end, or the end of its message.
func (c *asideChooser) keepValue(shard uint32, sendKey string) {
	c.keep(shard, expiryOf(wire.Kind_KIND_STATE, sendKey, 0), math.MaxUint64, chain.ID{})
}

func (c *asideChooser) keep(shard uint32, first, last chain.Stamp, record chain.ID) {
	stamps, has := c.kept[shard]
	if !has {
		stamps.first = first
	}
	if stamps.include(first, last); record.Compare(stamps.newest) > 0 {
		stamps.newest = record
	}
	c.kept[shard] = stamps
}
