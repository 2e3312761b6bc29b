// Package chain defines a channel's log: message IDs, records, the hash chain and signatures on it.
package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Limits on the parts of a message.
const (
	MaxNameBytes    = 128
	MaxPayloadBytes = 128 << 10
	SaltBytes       = 16
)

const (
	lengthBytes  = 4
	idOffset     = lengthBytes + 1
	senderOffset = idOffset + len(ID{})
	userOffset   = senderOffset + len(identity.Key{})
)

// ErrPayloadTooLarge reports a payload over MaxPayloadBytes.
var ErrPayloadTooLarge = errors.New("the payload is over the limit of 128 KiB")

var errGarbled = errors.New("garbled record")

// CheckName checks a channel name, user name or send key; what says which it is.
func CheckName(what, name string) error {
	switch {
	case name == "":
		return fmt.Errorf("the %s is empty", what)
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the %s has %d bytes, over the limit of %d", what, len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return fmt.Errorf("the %s is not UTF-8", what)
	}
	return nil
}

// CheckChannel checks a channel name.
func CheckChannel(name string) error { return CheckName("channel name", name) }

// Hash is a link of the chain. It is zero before a channel's first message.
type Hash [sha256.Size]byte

// Short returns enough of the hash to tell two honest chains apart.
func (h Hash) Short() uint64 { return binary.BigEndian.Uint64(h[:]) }

// Record is an encoded message, the same on disk and on the wire:
//
//	length of the rest (4, big-endian) | kind (1) | ID (16) | sender (32) |
//	user's length (1) | user | send key's length (1) | send key | salt (16) | payload
//
// The send key's field can also hold a first ID, as firstid.go describes.
// Its methods need a record from AppendRecord or NextRecord.
type Record []byte

// Fields are the parts of a record, within the limits above.
type Fields struct {
	Kind      wire.Kind
	ID        ID
	Sender    identity.Key
	User, Key string
	Salt      [SaltBytes]byte
	Payload   []byte
	// FirstID is zero unless the post was first saved under another ID.
	FirstID ID
}

// AppendRecord appends the encoded record to dst.
func AppendRecord(dst []byte, f Fields) []byte {
	key := keyField(f.Key, f.FirstID)
	size := userOffset + 1 + len(f.User) + 1 + len(key) + SaltBytes + len(f.Payload)
	dst = binary.BigEndian.AppendUint32(slices.Grow(dst, size), uint32(size-lengthBytes))
	dst = append(append(append(dst, kindByte(f.Kind)), f.ID[:]...), f.Sender[:]...)
	dst = append(append(dst, byte(len(f.User))), f.User...)
	dst = append(append(dst, byte(len(key))), key...)
	return append(append(dst, f.Salt[:]...), f.Payload...)
}

// NextRecord returns the record at the start of data, without copying it.
func NextRecord(data []byte) (Record, error) {
	if len(data) <= userOffset {
		return nil, errGarbled
	}
	size := int64(binary.BigEndian.Uint32(data)) + lengthBytes
	if size > int64(len(data)) || size <= int64(userOffset) {
		return nil, errGarbled
	}
	r := Record(data[:size:size])
	if r.keyOffset() >= len(r) || !r.fitsItsKind() {
		return nil, errGarbled
	}
	return r, nil
}

func (r Record) keyOffset() int  { return userOffset + 1 + int(r[userOffset]) }
func (r Record) saltOffset() int { return r.keyOffset() + 1 + int(r[r.keyOffset()]) }

// ID returns the message's ID.
func (r Record) ID() ID { return ID(r[idOffset:]) }

// Sender returns the identity key of the device that sent the message.
func (r Record) Sender() identity.Key { return identity.Key(r[senderOffset:]) }

// User returns the user that the sender's grant named.
func (r Record) User() []byte { return r[userOffset+1 : r.keyOffset()] }

// Key returns the send key.
func (r Record) Key() []byte {
	key, _ := r.splitKeyField()
	return key
}

// Salt returns the salt of the payload's hash, unless the record is Erased.
func (r Record) Salt() [SaltBytes]byte { return [SaltBytes]byte(r[r.saltOffset():]) }

// Payload returns the payload, which shares the record's memory.
func (r Record) Payload() []byte {
	if r.Erased() {
		return nil
	}
	return r[r.saltOffset()+SaltBytes:]
}

// Extend returns the chain hash after the record. It covers the payload only through its salted
// hash, so that a payload can be erased without breaking the chain.
func (r Record) Extend(previous Hash) Hash {
	var scratch [len(Hash{})*2 + userOffset + 2*(1+255)]byte
	input := append(scratch[:0], previous[:]...)
	input = append(input, r[lengthBytes:r.saltOffset()]...)
	if r.Erased() {
		input[len(previous)] = kindByte(r.Kind())
		return sha256.Sum256(append(input, r[r.saltOffset():][:sha256.Size]...))
	}
	salted := sha256.Sum256(r[r.saltOffset():])
	return sha256.Sum256(append(input, salted[:]...))
}
