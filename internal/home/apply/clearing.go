package apply

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// A clearing is to one entry what an erasure is to a user: the tombstone of all its values until then. It stays for good, so no
// backup is too old for it. Like an alias, it has the form of a trace that matches no message, and names no user or channel.
//
// A value that has merely been replaced gets no tombstone. A copy that lacks the later write must keep the earlier one,
// or a force from that copy would leave the entry empty.

const clearingLabel = "+"

// NewClearing returns the tombstone of an entry's values up to the write with a first ID.
func NewClearing(log string, slot keyed.Slot, first chain.ID) Tombstone {
	return NewTombstone("", chain.AppendRecord(nil, chain.Fields{ID: first, User: nobody, Key: clearingName(log, slot).Key}), nil)
}

// clearingName has a key that is longer than any fingerprint.
func clearingName(log string, slot keyed.Slot) Name {
	about := binary.BigEndian.AppendUint64(nil, uint64(slot.About.Stamp()))
	sum := sha256.Sum256(slices.Concat(about, []byte{byte(len(log))}, []byte(log+slot.NameHash+slot.Owner)))
	return Name{User: nobody, Key: clearingLabel + base64.RawURLEncoding.EncodeToString(sum[:16])}
}

// IsClearing reports whether the tombstone came from NewClearing.
func (t Tombstone) IsClearing() bool {
	return t.IsTrace() && strings.HasPrefix(string(t.Message.Key()), clearingLabel)
}

// Outdoes reports whether a clearing reaches all that another under its name does.
func (t Tombstone) Outdoes(other Tombstone) bool {
	return t.IsClearing() && t.Reaches(other.Message.ID())
}

// Cleared reports whether a slot has been cleared since the write with a first ID.
func (j Judge) Cleared(log string, slot keyed.Slot, first chain.ID) (bool, error) {
	clearings, err := j.Tombstones(clearingName(log, slot))
	return slices.ContainsFunc(clearings, func(t Tombstone) bool { return t.Reaches(first) }), err
}
