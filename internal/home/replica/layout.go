package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// Layout is what the map says of one shard.
type Layout struct {
	Version uint64
	Epoch   uint32
	Keys    [netmap.Seats]identity.Key
	Names   [netmap.Seats]string
	// Since, Before, Forced, Begun, Empty and Unseen are as in netmap.Shard.
	Since  [netmap.Seats]uint64
	Before [netmap.Seats]uint64
	Forced uint64
	Begun  bool
	Empty  bool
	Unseen [netmap.Seats]bool
	// Unseated is as there too.
	Unseated netmap.Unseated
	// ForcedAt is netmap.Shard.ForcedMs.
	ForcedAt chain.Stamp
	// Survivor is the seat from whose disk the epoch starts, or Nobody.
	Survivor  int
	Retention time.Duration
}

// LayoutOf reads a shard's Layout from the map.
func LayoutOf(m *netmap.Map, shard uint32) Layout {
	layout := Layout{
		Version:   m.Version,
		Epoch:     m.Shards[shard].Epoch,
		Names:     m.Shards[shard].Seats,
		Since:     m.Shards[shard].Since,
		Before:    m.Shards[shard].Before,
		Forced:    m.Shards[shard].Forced,
		ForcedAt:  chain.StampAt(time.UnixMilli(m.Shards[shard].ForcedMs)),
		Begun:     m.Shards[shard].Begun(),
		Empty:     m.Shards[shard].Empty,
		Unseen:    m.Shards[shard].Unseen,
		Unseated:  m.Shards[shard].Unseated,
		Survivor:  slices.Index(m.Shards[shard].Seats[:], m.Shards[shard].Survivor),
		Retention: time.Duration(min(m.Limits.RetentionSeconds, century)) * time.Second,
	}
	for seat, bridge := range m.Seated(shard) {
		layout.Keys[seat] = bridge.Key
	}
	return layout
}

// SetLayout follows a newer map, in which this bridge has kept its seat.
func (r *Replica) SetLayout(layout Layout) {
	keys := slices.Concat(layout.Keys[0][:], layout.Keys[1][:], layout.Keys[2][:])
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(keys, layout.Epoch))
	before, fresh := r.layout, r.roll.boot == 0 || r.layout.Epoch != layout.Epoch
	r.layout, r.assignment = layout, binary.BigEndian.Uint64(sum[:])
	sameHolders := slices.EqualFunc(r.hard.Seats, layout.Keys[:], func(tenure *savepb.Tenure, key identity.Key) bool {
		return bytes.Equal(tenure.Holder, key[:])
	})
	r.dormant = r.hard.Epoch > layout.Epoch || r.hard.Version > layout.Version && !sameHolders
	if r.dormant {
		r.node, r.roll = nil, rollCall{waiting: "a newer map: the data folder has seen one"}
		return
	}
	r.noteHolders()
	givenBack := before.Version < layout.Since[r.config.Seat]
	if fresh || givenBack || r.node == nil && before.Keys != layout.Keys {
		r.beginRollCall()
		return
	}
	for _, seat := range r.others() {
		if before.Keys[seat] == layout.Keys[seat] {
			continue
		}
		r.peers[seat] = peer{nonce: r.nonce()}
		// A leader counts on what the old holder acknowledged, and the new one has none of it.
		if r.Leads() {
			r.resign(Reseated)
		}
		r.endLease(seat, Reseated)
	}
}

// noteHolders records who has left which seat. Answers wait for this write, so whoever has taken
// part in a seat is on record with both of the others.
func (r *Replica) noteHolders() {
	if r.hard.Version >= r.layout.Version {
		return
	}
	self := r.layout.Keys[r.config.Seat]
	wasSeated := slices.ContainsFunc(r.hard.Seats, func(tenure *savepb.Tenure) bool { return bytes.Equal(tenure.Holder, self[:]) })
	// Whoever opens it, a copy from before the last holder got the seat lacks what that one saved.
	missedHolder := r.hard.Version > 0 && r.hard.Version < r.layout.Before[r.config.Seat]
	if missedHolder || wasSeated && r.hard.Version < r.layout.Since[r.config.Seat] {
		r.hard.Leftover = true
	}
	for seat, key := range r.layout.Keys {
		if seat == len(r.hard.Seats) {
			r.hard.Seats = append(r.hard.Seats, &savepb.Tenure{Holder: key[:]})
		}
		if tenure := r.hard.Seats[seat]; !bytes.Equal(tenure.Holder, key[:]) {
			tenure.Holder, tenure.Displaced = key[:], r.hard.Version
			if seat == r.config.Seat {
				r.hard.ClearedAt, r.hard.Founding = 0, false
			}
		}
	}
	r.hard.Version = r.layout.Version
	r.write(&Write{Hard: r.hard, Sync: true})
}

// noteActive marks a seat's holder as taking part in Raft, and reports whether that is news. A
// holder that never does leaves its predecessor's disk as good as it was.
func (r *Replica) noteActive(seat int) bool {
	tenure := r.hard.Seats[seat]
	if isActive(tenure) {
		return false
	}
	tenure.Active, tenure.ActiveSince, tenure.Superseded = tenure.Holder, r.hard.Version, tenure.ActiveSince
	return true
}

func isActive(tenure *savepb.Tenure) bool { return bytes.Equal(tenure.Active, tenure.Holder) }

// lastRival returns a map version under which someone other than the holder took part in the seat.
func lastRival(tenure *savepb.Tenure) uint64 {
	if isActive(tenure) {
		return tenure.Superseded
	}
	return tenure.ActiveSince
}
