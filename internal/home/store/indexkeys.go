package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// The index says which record of a state log has each entry's value. Its keys begin with kindIndex and the shard, which alone
// make the key of its root. A group is a message's stamp (8, or zero for none) and the log's name after its length (1).
const (
	rowChange = 'c' // log, seq (8) → about (16), name after its length, owner; or nothing, if the entry is not known
	rowEntry  = 'e' // group, name, 0, owner → the record's ID
	rowMark   = 'm' // log → the ID of the last record that has been indexed
	rowTotal  = 't' // log → how many entries it has (8)
	rowName   = 'n' // group, name → how many entries have it (8)
	rowOwner  = 'o' // group, owner after its length → how many entries it has (8); and then the name's hash → slotValue
	rowPrint  = 'p' // log, seq (8) → the print of a replaced value

	rowMissing      = 'x' // log, the message's stamp (8), owner after its length, the name's hash → the ID of an erased latest write
	rowMissingTotal = 'y' // log → how many such rows it has (8)
	rowSwept        = 'w' // log → the ID of the last record before its start that has been looked at
	rowGivenUp      = 'z' // log → the seq (8) of the last record that a force has given up
)

// indexRoot says what the index belongs to, and how far it has followed the messages that are gone.
type indexRoot struct {
	Epoch uint32
	// Generation is random, so that a step can tell whether the index has been dropped under it.
	Generation    uint64
	Tombstones    Place
	ExpiredBefore chain.Stamp
	// Unplaced is set once a write has named a message that the copy lacks. An alias may yet say which it is.
	Unplaced bool
	// This makes the root longer than that of format 11, whose index took a missing value for none and so is built afresh.
	_ byte
}

func (r indexRoot) encode() []byte {
	data, _ := binary.Append(nil, binary.BigEndian, r) // Its size is fixed.
	return data
}

// readRoot returns the zero value if there is no index.
func (s *Shard) readRoot(from reader) (root indexRoot, err error) {
	value, err := s.store.get(from, s.setKey(kindIndex))
	if len(value) == binary.Size(root) {
		_, err = binary.Decode(value, binary.BigEndian, &root)
	}
	return root, err
}

func (s *Shard) markKey(log string) []byte {
	return appendName(s.setKey(kindIndex, []byte{rowMark}), log)
}

func (s *Shard) totalKey(log string) []byte {
	return appendName(s.setKey(kindIndex, []byte{rowTotal}), log)
}

func (s *Shard) indexedThrough(from reader, log string) (chain.ID, error) {
	value, err := s.store.get(from, s.markKey(log))
	return chain.IDFromBytes(value), err
}

func (s *Shard) changeKey(log string, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(s.setKey(kindIndex, []byte{rowChange}), log), seq)
}

func (s *Shard) printKey(log string, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(appendName(s.setKey(kindIndex, []byte{rowPrint}), log), seq)
}

// stampKey sorts before the rows about the message with a stamp. That alone names it here, since a force can change its epoch.
func (s *Shard) stampKey(row byte, about chain.Stamp) []byte {
	return binary.BigEndian.AppendUint64(append(prefix(kindIndex, s.number, 96), row), uint64(about))
}

func (s *Shard) groupKey(row byte, log string, about chain.ID) []byte {
	return appendName(s.stampKey(row, about.Stamp()), log)
}

// entry names one of a state log's.
type entry struct {
	log         string
	about       chain.ID
	name, owner string
}

func (e entry) slot() keyed.Slot {
	return keyed.Slot{About: e.about, Owner: e.owner, NameHash: keyed.HashName(e.name)}
}

func (s *Shard) entryKey(e entry) []byte {
	return append(append(append(s.groupKey(rowEntry, e.log, e.about), e.name...), 0), e.owner...)
}

// parseEntryKey gives the message only its stamp.
func parseEntryKey(key []byte) (e entry, err error) {
	const stampAt, logAt = prefixBytes + 1, prefixBytes + 1 + 8 + 1
	if len(key) < logAt || len(key) < logAt+int(key[logAt-1]) {
		return e, damaged("a key of the index has %d bytes", len(key))
	}
	nameAt := logAt + int(key[logAt-1])
	e.log, e.about = string(key[logAt:nameAt]), chain.NewID(chain.Stamp(binary.BigEndian.Uint64(key[stampAt:])), 0, 0, 0)
	e.name, e.owner, _ = strings.Cut(string(key[nameAt:]), "\x00")
	return e, nil
}

func (s *Shard) countKey(e entry) []byte {
	return append(s.groupKey(rowName, e.log, e.about), e.name...)
}

func (s *Shard) ownerKey(log string, slot keyed.Slot) []byte {
	return appendName(s.groupKey(rowOwner, log, slot.About), slot.Owner)
}

func (s *Shard) slotKey(log string, slot keyed.Slot) []byte {
	return append(s.ownerKey(log, slot), slot.NameHash...)
}

// latestIn returns the record that has a slot's value, or zero, and the entry's name.
func (s *Shard) latestIn(from reader, log string, slot keyed.Slot) (id chain.ID, name string, err error) {
	held, err := s.heldIn(from, log, slot)
	return held.id, held.name, err
}

// slotValue is stored as the record's ID and the entry's name. Once a value has been replaced, 0 and the locked secret follow.
type slotValue struct {
	id     chain.ID
	name   string
	locked []byte
}

func (v slotValue) encode() []byte {
	if v.locked == nil {
		return append(v.id[:], v.name...)
	}
	return slices.Concat(v.id[:], []byte(v.name), []byte{0}, v.locked)
}

// heldIn returns the zero value for a slot that has none.
func (s *Shard) heldIn(from reader, log string, slot keyed.Slot) (slotValue, error) {
	value, err := s.store.get(from, s.slotKey(log, slot))
	if len(value) < idBytes {
		return slotValue{}, err
	}
	name, locked, _ := bytes.Cut(value[idBytes:], []byte{0})
	return slotValue{chain.ID(value), string(name), locked}, nil
}

func (s *Shard) countAt(from reader, key []byte) (uint64, error) {
	value, err := s.store.get(from, key)
	return decodeCount(value), err
}

func decodeCount(value []byte) uint64 {
	if len(value) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

func (e entry) encode() []byte {
	return append(appendName(slices.Clone(e.about[:]), e.name), e.owner...)
}

// decodeEntry reads a change. It fails if the entry is not known.
func decodeEntry(log string, value []byte) (entry, bool) {
	const nameAt = idBytes + 1
	if len(value) < nameAt || len(value) < nameAt+int(value[idBytes]) {
		return entry{}, false
	}
	ownerAt := nameAt + int(value[idBytes])
	return entry{log, chain.ID(value), string(value[nameAt:ownerAt]), string(value[ownerAt:])}, true
}
