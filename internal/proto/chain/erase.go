package chain

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A message is deleted by a later record of its channel, whose payload is its ID. It then stays in the
// chain as an erased record, which has in place of the salt and the payload:
//
//	their hash (32) | the salt's tag (8)
//
// The salt goes too, or a short payload could be guessed from the hash.
const (
	tagBytes    = 8
	erasedBytes = sha256.Size + tagBytes
)

// DeletionKey is a deletion's send key. It is the same on all of a user's devices, and nothing that a program would choose for a post.
func DeletionKey(id ID) string {
	sum := sha256.Sum256(append([]byte("shardline deletion key\x00"), id[:]...))
	return base64.RawURLEncoding.EncodeToString(sum[:16])
}

// Deletes returns the message that a deletion names. It is zero for any other record.
func (r Record) Deletes() ID {
	if r.Kind() != wire.Kind_KIND_DELETION {
		return ID{}
	}
	return IDFromBytes(r.Payload())
}

// HasSalt reports whether the record was sent with a salt. The answer outlasts its erasure.
func (r Record) HasSalt(salt []byte) bool {
	if !r.Erased() {
		return string(r[r.saltOffset():][:SaltBytes]) == string(salt)
	}
	sum := sha256.Sum256(salt)
	return string(r[len(r)-tagBytes:]) == string(sum[:tagBytes])
}

// AppendErased appends a record without its payload. One that has no text stays as it is.
func AppendErased(dst []byte, r Record) []byte {
	if r.Erased() || r.Lost() || r.Kind() == wire.Kind_KIND_DELETION {
		return append(dst, r...)
	}
	saltAt := r.saltOffset()
	salted, tag := sha256.Sum256(r[saltAt:]), sha256.Sum256(r[saltAt:][:SaltBytes])
	dst = binary.BigEndian.AppendUint32(dst, uint32(saltAt+erasedBytes-lengthBytes))
	dst = append(append(dst, erasedByte(r.Kind())), r[idOffset:saltAt]...)
	return append(append(dst, salted[:]...), tag[:tagBytes]...)
}

// AppendErasedAs appends an erased record that has some fields, and the hashes of another record's text.
func AppendErasedAs(dst []byte, r Record, f Fields) []byte {
	dst, erased := AppendErased(dst, AppendRecord(nil, f)), AppendErased(nil, r)
	return append(dst[:len(dst)-erasedBytes], erased[len(erased)-erasedBytes:]...)
}

// Deleted returns the messages that the run's deletions name.
func (r Run) Deleted() (ids []ID) {
	for seq := r.after + 1; seq <= r.Through(); seq++ {
		if id := r.Record(seq).Deletes(); !id.IsZero() {
			ids = append(ids, id)
		}
	}
	return ids
}

// Erase returns the run without the payloads of some messages. Its hashes, and so its seal, stay the same.
func (r Run) Erase(ids []ID) Run {
	seqs := map[uint64]bool{}
	for _, id := range ids {
		if id.Seq() > r.after && id.Seq() <= r.Through() {
			seqs[id.Seq()] = true
		}
	}
	if len(seqs) == 0 {
		return r
	}
	erased := Run{after: r.after, previous: r.previous, records: make([]byte, 0, len(r.records)), marks: slices.Clone(r.marks)}
	for i := range erased.marks {
		if seq := r.after + uint64(i) + 1; seqs[seq] {
			erased.records = AppendErased(erased.records, r.Record(seq))
		} else {
			erased.records = append(erased.records, r.Record(seq)...)
		}
		erased.marks[i].end = len(erased.records)
	}
	return erased
}

// Accounted reports whether the run has the deletion of each message that is erased in it. Anyone can
// erase a record without breaking a seal, so only such a run is believed from a relay.
func (r Run) Accounted() bool {
	var owed map[ID]bool
	for seq := r.after + 1; seq <= r.Through(); seq++ {
		if record := r.Record(seq); record.Erased() {
			if owed == nil {
				owed = map[ID]bool{}
			}
			owed[record.ID()] = true
		} else if owed != nil {
			delete(owed, record.Deletes())
		}
	}
	return len(owed) == 0
}
