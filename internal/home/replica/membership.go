package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// membership is who holds the seats.
type membership struct {
	disk  *disk
	peers *peers

	layout     Layout
	assignment uint64
	// dormant is set while the disk knows of a later assignment than the map does, and while the seat is halted.
	dormant bool
}

// holders returns the bridge in each seat.
func (ms *membership) holders() [netmap.Seats]identity.Key { return ms.layout.Keys }

// SetLayout follows a newer map, in which this bridge has kept its seat.
func (r *Replica) SetLayout(layout Layout) {
	keys := slices.Concat(layout.Keys[0][:], layout.Keys[1][:], layout.Keys[2][:])
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(keys, layout.Epoch))
	before, fresh := r.members.layout, r.roll.boot == 0 || r.members.layout.Epoch != layout.Epoch
	r.members.layout, r.members.assignment = layout, binary.BigEndian.Uint64(sum[:])
	sameHolders := slices.EqualFunc(r.disk.hard.Seats, layout.Keys[:], func(tenure *savepb.Tenure, key identity.Key) bool {
		return bytes.Equal(tenure.Holder, key[:])
	})
	r.members.dormant = layout.Halted != "" || r.disk.hard.Epoch > layout.Epoch || r.disk.hard.Version > layout.Version && !sameHolders
	if r.members.dormant {
		r.roll.suspend(cmp.Or(layout.Halted, "a newer map: the data folder has seen one"))
		return
	}
	r.members.noteHolders()
	givenBack := before.Version < layout.Since[r.peers.self]
	if fresh || givenBack || r.raft.node == nil && before.Keys != layout.Keys {
		r.roll.begin()
		return
	}
	for _, seat := range r.peers.others() {
		if before.Keys[seat] == layout.Keys[seat] {
			continue
		}
		r.peers.of[seat] = peer{nonce: r.config.nonce()}
		// A leader counts on what the old holder acknowledged, and the new one has none of it.
		if r.Leads() {
			r.vote.resign(Reseated)
		}
		r.vote.endLease(seat, Reseated)
	}
}

// noteHolders records who has left which seat. Answers wait for this write, so whoever has taken
// part in a seat is on record with both of the others.
func (ms *membership) noteHolders() {
	if ms.disk.hard.Version >= ms.layout.Version {
		return
	}
	self := ms.layout.Keys[ms.peers.self]
	wasSeated := slices.ContainsFunc(ms.disk.hard.Seats, func(tenure *savepb.Tenure) bool { return bytes.Equal(tenure.Holder, self[:]) })
	// Whoever opens it, a copy from before the last holder got the seat lacks what that one saved.
	missedHolder := ms.disk.hard.Version > 0 && ms.disk.hard.Version < ms.layout.Before[ms.peers.self]
	if missedHolder || wasSeated && ms.disk.hard.Version < ms.layout.Since[ms.peers.self] {
		ms.disk.hard.Leftover = true
	}
	for seat, key := range ms.layout.Keys {
		if seat == len(ms.disk.hard.Seats) {
			ms.disk.hard.Seats = append(ms.disk.hard.Seats, &savepb.Tenure{Holder: key[:]})
		}
		if tenure := ms.disk.hard.Seats[seat]; !bytes.Equal(tenure.Holder, key[:]) {
			tenure.Holder, tenure.Displaced = key[:], ms.disk.hard.Version
			if seat == ms.peers.self {
				ms.disk.hard.ClearedAt, ms.disk.hard.Founding = 0, false
			}
		}
	}
	ms.disk.hard.Version = ms.layout.Version
	ms.disk.write(&Write{Hard: ms.disk.hard, Sync: true})
}

// noteActive marks a seat's holder as taking part in Raft, and reports whether that is news. A
// holder that never does leaves its predecessor's disk as good as it was.
func (ms *membership) noteActive(seat int) bool {
	tenure := ms.disk.hard.Seats[seat]
	if isActive(tenure) {
		return false
	}
	tenure.Active, tenure.ActiveSince, tenure.Superseded = tenure.Holder, ms.disk.hard.Version, tenure.ActiveSince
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
