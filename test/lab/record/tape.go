package record

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Mark is a fingerprint of one message. Its sender and each receiver work it out separately.
// A backlog message in its right place has the mark 0.
type Mark uint32

// MarkOf fingerprints a message's ID, user and send key. The lab's keys hold a payload checksum.
func MarkOf(id [16]byte, user, key string) Mark {
	text := append(append(append(make([]byte, 0, 96), id[:]...), user...), 0)
	return Mark(xxhash.Sum64(append(text, key...))) | 1
}

// Term is what a message adds to a digest. Digests are sums, so the checker can work out that of
// any range from the acknowledgments.
func (m Mark) Term(seq uint64) uint32 {
	if m == 0 {
		return 0
	}
	var text [12]byte
	binary.LittleEndian.PutUint64(text[:], seq)
	binary.LittleEndian.PutUint32(text[8:], uint32(m))
	return uint32(xxhash.Sum64(text[:]))
}

// Span is messages that arrived one after another, with the seqs from After+1 to Through.
type Span struct {
	After, Through uint64
	Digest         uint32
}

// Tape is messages in the order that they arrived. A faultless one has a single span.
type Tape struct {
	Spans []Span `json:",omitempty"`
	// Garbled counts messages that were wrong in themselves: a payload that does not match its key,
	// an ID that does not ascend with its seq, or a time outside the range that was asked for.
	Garbled int `json:",omitempty"`
}

// Add notes the next arrival.
func (t *Tape) Add(seq uint64, mark Mark) {
	if len(t.Spans) == 0 || t.Spans[len(t.Spans)-1].Through+1 != seq {
		t.Spans = append(t.Spans, Span{After: seq - 1})
	}
	last := &t.Spans[len(t.Spans)-1]
	last.Through = seq
	last.Digest += mark.Term(seq)
}
