package replica

import (
	"bytes"
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// membership is who holds the seats, by the shard's own record, and whom the map or a move wants in them. See journal/seats.md.
type membership struct {
	disk *disk

	self       identity.Key
	layout     Layout
	record     Record
	assignment uint64
	// pending are the records that the log holds beyond that one, which may or may not be committed.
	pending []Record
	// move lasts until the tick moveUntil, unless a leader repeats it.
	move      Move
	moveUntil int
	// dormant is set while the disk knows of a later epoch than the map does, and while the seat is halted.
	dormant bool
	// stopped is why this release can take no part, or "".
	stopped string
	// upgraded is set until the first map has been held against a disk of format 5 or earlier.
	upgraded bool
}

// load takes what the disk says. Data that another bridge has run on counts as a restored backup.
func (ms *membership) load(self identity.Key, saved Saved) {
	hard := saved.Hard
	ms.self, ms.record = self, StoredRecord(hard)
	ms.noteEntries(saved.Entries)
	if bytes.Equal(hard.Owner, self[:]) {
		return
	}
	if !slices.ContainsFunc(hard.Seats, func(tenure *savepb.Tenure) bool { return bytes.Equal(tenure.Holder, self[:]) }) {
		hard.ClearedAt, hard.Founding, hard.Vote = 0, false, ownFormerVote
	}
	ms.upgraded = len(hard.Seats) > 0
	hard.Owner, hard.Seats = self[:], nil
	if !ms.record.Provisional() {
		hard.SeatRecord = ms.record.Encode()
	}
}

// holders returns the bridge in each seat.
func (ms *membership) holders() [netmap.Seats]identity.Key { return ms.record.Holders }

func (ms *membership) seated() bool { return ms.record.SeatOf(ms.self) != Nobody }

// wish returns the bridges that should hold the seats: the map's, unless the shard has chosen for itself since the
// map's last request. It has the zero key where nobody is wanted.
func (ms *membership) wish() [netmap.Seats]identity.Key {
	wish := ms.record.Members()
	if ms.move.UnderWay() {
		wish[ms.move.Seat] = ms.move.To
	} else if ms.record.Heeds(ms.layout.asked()) {
		wish = ms.layout.Keys
	}
	return wish
}

func (ms *membership) wanted(bridge identity.Key) bool {
	wish := ms.wish()
	return slices.Contains(wish[:], bridge)
}

// eligible reports whether a bridge may ask for a seat.
func (ms *membership) eligible(bridge identity.Key) bool {
	return ms.wanted(bridge) || ms.record.Away == bridge
}

// leaving reports whether a holder is to give its seat up. A map that has gone back asks for nothing.
func (ms *membership) leaving(holder identity.Key) bool {
	return !ms.wanted(holder) && (ms.move.UnderWay() || ms.layout.Version >= ms.disk.hard.Version)
}

// survivor reports whether the epoch begins from this bridge's copy.
func (ms *membership) survivor() bool {
	return ms.layout.Survivor != Nobody && ms.layout.Keys[ms.layout.Survivor] == ms.self
}

// firstSeat returns the seat of the bridge that should lead, or Nobody.
func (ms *membership) firstSeat() int {
	return ms.record.SeatOf(cmp.Or(ms.layout.Leader, ms.layout.Keys[0]))
}

// name is for the operator.
func (ms *membership) name(seat int) string {
	if listed := slices.Index(ms.layout.Keys[:], ms.record.Holders[seat]); listed >= 0 {
		return ms.layout.Names[listed]
	}
	return "the bridge that is leaving"
}

// noteEntries follows the log, which the entries replace from the first one's index on.
func (ms *membership) noteEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	ms.pending = slices.DeleteFunc(ms.pending, func(record Record) bool { return record.Entry.Index >= entries[0].GetIndex() })
	for _, entry := range entries {
		if record, ok := recordIn(entry); ok && record.Newer(ms.record) {
			ms.pending = append(ms.pending, record)
		}
	}
}

// vacating reports whether the log has a Vacate of a seat that is still held.
func (ms *membership) vacating(seat int) bool {
	return slices.ContainsFunc(ms.pending, func(record Record) bool { return record.Vacancy() == seat })
}

// invited returns the keys of the bridges that a Fill in the log would seat.
func (ms *membership) invited() (keys [][]byte) {
	for _, record := range ms.pending {
		if seat := slices.Index(record.Filled[:], record.Entry.Index); seat >= 0 {
			keys = append(keys, record.Holders[seat][:])
		}
	}
	return keys
}

// ownFormerVote stands for a vote that a bridge gave itself in a seat that it has left. A force must still know that the
// bridge may have led that term. Raft never sees the value, since every roll call spends the vote.
const ownFormerVote = netmap.Seats + 1

func (ms *membership) leaveSeat() {
	if hard := ms.disk.hard; ms.seated() && hard.Vote == raftID(ms.record.SeatOf(ms.self)) {
		hard.Vote = ownFormerVote
	}
}

// setRecord stores the record ahead of every entry and answer that follows it.
func (ms *membership) setRecord(record Record) {
	if record.SeatOf(ms.self) != ms.record.SeatOf(ms.self) {
		ms.leaveSeat()
	}
	if record != ms.record && !record.Provisional() {
		ms.disk.hard.SeatRecord = record.Encode()
		ms.disk.write(&Write{Hard: ms.disk.hard, Sync: true})
	}
	if record.Epoch != ms.record.Epoch {
		ms.move = Move{}
	}
	ms.record, ms.assignment = record, record.assignment()
	ms.dropOutdatedMove()
	ms.pending = slices.DeleteFunc(ms.pending, func(logged Record) bool { return !logged.Newer(record) })
}

// noteMap stores the version of a map that wants this bridge, and whether it shows the data to be from before another
// bridge's turn in the seat.
func (ms *membership) noteMap(cleared bool) {
	hard, layout := ms.disk.hard, ms.layout
	listed := slices.Index(layout.Keys[:], ms.self)
	if (hard.Version >= layout.Version || !ms.wanted(ms.self) && hard.Version > 0) && !ms.upgraded {
		return
	}
	if listed >= 0 && hard.Version > 0 && !cleared {
		// Whoever opens it, a copy from before the last holder got the seat lacks what that one saved.
		missedHolder := hard.Version < layout.Before[listed]
		givenBack := hard.Version < layout.Since[listed] && (hard.ClearedAt > 0 || ms.seated())
		hard.Leftover = hard.Leftover || missedHolder || givenBack
	}
	if ms.upgraded && hard.Leftover {
		// A map gave it the seat back, not a Fill, so nothing shows that the others have what the last holder saved.
		hard.ClearedAt = 0
	}
	hard.Version, ms.upgraded = max(hard.Version, layout.Version), false
	ms.disk.write(&Write{Hard: hard, Sync: true})
}
