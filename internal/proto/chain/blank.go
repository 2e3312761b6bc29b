package chain

import (
	"crypto/sha256"
	"slices"
)

// In a damaged file no byte can move, so a post cannot become an erased record there. It is blanked instead: its payload
// becomes zeros, and its salt zeros and then the tag that an erased record has. The tag shows a recovery which sends were
// behind the post. Before store format 11 it was zeros too.

const tagOffset = SaltBytes - tagBytes

// SaltAndPayload returns those of a record that is not Erased. They share its memory.
func (r Record) SaltAndPayload() (salt, payload []byte) { return r.Text()[:SaltBytes], r.Payload() }

// AllZeros reports whether some bytes are.
func AllZeros(data []byte) bool {
	return !slices.ContainsFunc(data, func(b byte) bool { return b != 0 })
}

// Blank overwrites a post's salt and payload.
func Blank(salt, payload []byte) {
	if sum := sha256.Sum256(salt); !AllZeros(salt) {
		clear(salt)
		copy(salt[tagOffset:], sum[:])
	}
	clear(payload)
}

// IsBlanked reports whether a salt and a payload look as Blank leaves them.
func IsBlanked(salt, payload []byte) bool { return AllZeros(salt[:tagOffset]) && AllZeros(payload) }

// EraseBlanked returns the erased record that stands for a blanked post. Its hash is not the post's.
func EraseBlanked(r Record) Record {
	erased := Record(AppendErased(nil, r))
	if salt := r.Salt(); !AllZeros(salt[:]) {
		clear(erased[len(erased)-erasedBytes:])
		copy(erased[len(erased)-tagBytes:], salt[tagOffset:])
	}
	return erased
}

// WasBlanked reports whether the record came from EraseBlanked.
func (r Record) WasBlanked() bool {
	return r.LacksSaltTag() || r.Erased() && AllZeros(r[len(r)-erasedBytes:][:sha256.Size])
}

// LacksSaltTag reports whether the record came from EraseBlanked, and nothing is left of its salt.
func (r Record) LacksSaltTag() bool { return r.Erased() && r.HasSalt(make([]byte, SaltBytes)) }
