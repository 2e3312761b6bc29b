package apply

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Tombstone says that a message has been deleted, in whichever epoch. A shard's tombstones are a set that only grows, though
// retention leaves only their traces. It lies outside the log, so no force takes any away, and two bridges merge theirs by union.
//
// Seats learn of a tombstone at different times, so applying an entry never consults the set. A leader does before the log,
// and so does a survivor, which begins its epoch alone.
type Tombstone struct {
	// Channel is empty in an erasure and in a trace.
	Channel string
	// Message is the erased record. Deletion is the record that deleted it, or nil if that is not known.
	Message, Deletion chain.Record
}

// NewTombstone returns one that shares no memory with the records.
func NewTombstone(channel string, message, deletion chain.Record) Tombstone {
	return Tombstone{Channel: channel, Message: chain.AppendErased(nil, message), Deletion: slices.Clone(deletion)}
}

// IsTrace reports whether this is what retention has left of a tombstone: its message's first ID and a salted hash, which name
// no user or channel. A restore under a longer retention can bring that message back.
func (t Tombstone) IsTrace() bool { return t.Channel == "" && string(t.Message.User()) == nobody }

// nobody is a trace's user, and no valid name. Releases up to 0.8.1 erase that user's records, so it is not empty, as a lost record's is.
const nobody = "\xff"

// Expires reports whether retention replaces the tombstone by a trace. It takes no value.
func (t Tombstone) Expires() bool { return t.Channel != "" && !wire.IsStateLog(t.Channel) }

// Under returns what a set keeps of the tombstone under a retention's cutoff.
func (t Tombstone) Under(cutoff chain.Stamp) Tombstone {
	if !t.Expires() || t.Stamp() >= cutoff {
		return t
	}
	fields := chain.Fields{ID: t.Message.FirstID(), User: nobody, Key: fingerprint(t.Message)}
	if t.Message.Displaced() {
		binary.BigEndian.PutUint64(fields.Sender[:], uint64(t.Stamp()))
	}
	if fields.ID.Epoch() > 0 {
		clue := ClueTo(t.Channel, t.Message)
		copy(fields.Sender[clueOffset:], clue[:])
	}
	return NewTombstone("", chain.AppendRecord(nil, fields), nil)
}

// AllUnder is Under for each of some tombstones, in place.
func AllUnder(cutoff chain.Stamp, all []Tombstone) []Tombstone {
	for i, t := range all {
		all[i] = t.Under(cutoff)
	}
	return all
}

// Traces reports whether a trace was left by the deletion of a record whose first ID has its stamp.
func (t Tombstone) Traces(record chain.Record) bool {
	return string(t.Message.Key()) == fingerprint(record)
}

// fingerprint leaves out the ID, which a force can change.
func fingerprint(record chain.Record) string {
	id := record.FirstID()
	_, rest, _ := bytes.Cut(chain.AppendErased(nil, record.AsFirst()), id[:])
	sum := sha256.Sum256(rest)
	return base64.RawURLEncoding.EncodeToString(sum[:16])
}

// Name returns the send key that the tombstone holds.
func (t Tombstone) Name() Name { return NameOfRecord(t.Channel, t.Message) }

// Stamp returns the time by which the tombstone expires, as its message would.
func (t Tombstone) Stamp() chain.Stamp { return t.Message.ID().Stamp() }

// NameOfRecord returns the name under which a record was saved.
func NameOfRecord(channel string, record chain.Record) Name {
	return Name{Channel: channel, User: string(record.User()), Key: string(record.Key())}
}

// Covers reports whether a record of the tombstone's channel is its message. A force may have given that another epoch, have
// displaced it, or have lost it, so that its sender's retry was saved anew.
func (t Tombstone) Covers(record chain.Record) bool {
	samePlace := func(a, b chain.ID) bool { return inEpoch(a, b.Epoch()) == b }
	switch {
	case !record.Deletes().IsZero() || !bytes.Equal(record.User(), t.Message.User()):
		return false
	case t.IsErasure():
		return !keyed.IsShared(record) && !keyed.IsClearing(record) && (t.Reaches(record.FirstID()) || t.Reaches(record.ID()))
	case !bytes.Equal(record.Key(), t.Message.Key()):
		return false
	case record.Erased():
		return samePlace(record.FirstID(), t.Message.FirstID()) || samePlace(record.ID(), t.Message.ID())
	}
	salt := record.Salt()
	return t.Message.Held(salt[:], record.Payload())
}

// Reaches reports whether an erasure came after a post with an ID.
func (t Tombstone) Reaches(id chain.ID) bool {
	own := t.Message.ID()
	return id.Stamp() <= own.Stamp() && id.Epoch() <= own.Epoch()
}

// AddsTo reports whether the tombstone says more than those that are known under its name.
func (t Tombstone) AddsTo(known []Tombstone) bool {
	return !slices.ContainsFunc(known, func(other Tombstone) bool {
		return other.Outdoes(t) || bytes.Equal(other.Message, t.Message) && (t.Deletion == nil || bytes.Equal(other.Deletion, t.Deletion))
	})
}

// Distinct returns the first of each, but no clearing that a later one of its epoch outdoes.
func Distinct(all []Tombstone) (distinct []Tombstone) {
	type entryIn struct {
		key   string
		epoch uint32
	}
	entryOf := func(t Tombstone) entryIn { return entryIn{string(t.Message.Key()), t.Message.ID().Epoch()} }
	seen, latest := map[[3]string]bool{}, map[entryIn]chain.Stamp{}
	for _, t := range all {
		if t.IsClearing() {
			latest[entryOf(t)] = max(latest[entryOf(t)], t.Stamp())
		}
	}
	for _, t := range all {
		content := [...]string{t.Channel, string(t.Message), string(t.Deletion)}
		if t.IsClearing() {
			if t.Stamp() < latest[entryOf(t)] {
				continue
			}
			// Those with one stamp reach equally far.
			latest[entryOf(t)]++
		}
		if !seen[content] {
			seen[content], distinct = true, append(distinct, t)
		}
	}
	return distinct
}

// EncodeTombstones returns them as they are stored and sent.
func EncodeTombstones(all ...Tombstone) *savepb.Tombstones {
	encoded := new(savepb.Tombstones)
	for _, t := range all {
		encoded.All = append(encoded.All, &savepb.Tombstone{Channel: t.Channel, Message: t.Message, Deletion: t.Deletion})
	}
	return encoded
}

// DecodeTombstones checks and returns them.
func DecodeTombstones(encoded *savepb.Tombstones) (all []Tombstone, err error) {
	for _, one := range encoded.GetAll() {
		t := Tombstone{Channel: one.Channel}
		t.Message, err = chain.NextRecord(one.Message)
		if err == nil && len(one.Deletion) > 0 {
			t.Deletion, err = chain.NextRecord(one.Deletion)
		}
		if err != nil || !t.Message.Erased() || t.Deletion != nil && t.Deletion.Deletes() != t.Message.ID() {
			return nil, errors.New("a tombstone is garbled")
		}
		all = append(all, t)
	}
	return all, nil
}
