package chain

import "github.com/shardline/shardline/internal/proto/wire"

// A record's first byte is its kind plus one. An erased record has the high bit set too, but for a post, which has erasedPost.
// Every kind has the same layout and the same hash, so a reader can verify one that it does not know.
const (
	erasedPost = 3
	erasedBit  = 0x80
)

func kindByte(kind wire.Kind) byte { return byte(kind) + 1 }

func erasedByte(kind wire.Kind) byte {
	if kind == wire.Kind_KIND_POST {
		return erasedPost
	}
	return kindByte(kind) | erasedBit
}

// Kind returns the record's kind, which this release may not know.
func (r Record) Kind() wire.Kind {
	if r[lengthBytes] == erasedPost {
		return wire.Kind_KIND_POST
	}
	return wire.Kind(r[lengthBytes]&^erasedBit) - 1
}

// Erased reports whether the record has lost its payload.
func (r Record) Erased() bool { return r[lengthBytes] != kindByte(r.Kind()) }

// Lost reports whether the record stands for one that damage has destroyed.
func (r Record) Lost() bool { return r.Kind() == wire.Kind_KIND_LOST }

// CountsAsPost reports whether the record adds to its channel's count of posts. A deleted post does, and so does a lost record.
func (r Record) CountsAsPost() bool { return r.Kind() == wire.Kind_KIND_POST || r.Lost() }

// Shown reports whether a reader of this release gives the record to its program. It skips any other.
func (r Record) Shown() bool {
	return r.Kind() == wire.Kind_KIND_POST || r.Kind() == wire.Kind_KIND_DELETION || r.Lost()
}

func (r Record) fitsItsKind() bool {
	switch kind, rest := r.Kind(), len(r)-r.saltOffset(); {
	case kind < 0 || kindByte(kind) == erasedPost:
		return false
	case kind == wire.Kind_KIND_DELETION:
		return !r.Erased() && rest == SaltBytes+len(ID{})
	case kind == wire.Kind_KIND_LOST:
		return !r.Erased() && rest == SaltBytes
	case r.Erased():
		return r[lengthBytes] == erasedByte(kind) && rest == erasedBytes
	default:
		return rest >= SaltBytes
	}
}
