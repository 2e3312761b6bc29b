package rawfile

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"google.golang.org/protobuf/encoding/protowire"
)

// Log yields the writes in the content of the write-ahead log with a file number.
func Log(data []byte, number uint64) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		for stretch := range Stretches(data, number) {
			for _, w := range stretch.Writes {
				if !yield(w) {
					return
				}
			}
		}
	}
}

// Stretch is a sound batch of a log, or all that lies between two.
type Stretch struct {
	// Content is a copy, without the chunks' headers. The Writes of a Sound one share its memory.
	Content []byte
	Writes  []Write
	Sound   bool
	// Proven is set if it is sound, and lies where no user's bytes can.
	Proven bool
	// Trailing is set for what follows the last sound batch.
	Trailing bool
	pieces   []piece
}

// Save puts a changed Content back in the log. Chunks that were sound stay so.
func (s Stretch) Save() {
	rest := s.Content
	for _, p := range s.pieces {
		if rest = rest[copy(p.bytes, rest):]; p.chunk != nil {
			binary.LittleEndian.PutUint32(p.chunk, Sum(p.chunk[typeAt:]))
		}
	}
}

// Stretches yields those of the write-ahead log with a file number, in order.
func Stretches(data []byte, number uint64) iter.Seq[Stretch] {
	return func(yield func(Stretch) bool) {
		pieces, done := piecesOf(data, uint32(number)), 0
		var due uint64
		for first, end := range wholeBatches(pieces) {
			batch := stretchOf(pieces[first:end])
			batch.Proven = !slices.ContainsFunc(batch.pieces, func(p piece) bool { return p.doubtful })
			if batch.Writes, batch.Sound = readBatch(batch.Content); !batch.Sound {
				continue
			} else if done < first {
				due = 0
			}
			if !batch.Proven && !batch.follows(due) {
				break
			} else if done < first && !yield(stretchOf(pieces[done:first])) || !yield(batch) {
				return
			}
			if done = end; len(batch.Writes) > 0 {
				due = batch.Writes[len(batch.Writes)-1].Number + 1
			}
		}
		rest := stretchOf(pieces[done:])
		rest.Trailing = true
		yield(rest)
	}
}

// follows reports whether a batch has the number that is due, if that is known.
func (s Stretch) follows(due uint64) bool {
	// Each table that the database takes in uses up a number outside the log.
	const mostSkipped = 1 << 12
	return due == 0 || len(s.Writes) == 0 || due <= s.Writes[0].Number && s.Writes[0].Number <= due+mostSkipped
}

// wholeBatches yields the bounds of each run of sound chunks from a batch's beginning to its end.
func wholeBatches(pieces []piece) iter.Seq2[int, int] {
	return func(yield func(first, end int) bool) {
		first, whole := 0, false
		for i, p := range pieces {
			if p.beginsBatch {
				first, whole = i, true
			}
			if whole && p.endsBatch && !yield(first, i+1) {
				return
			}
			whole = whole && p.chunk != nil && !p.endsBatch
		}
	}
}

func stretchOf(pieces []piece) Stretch {
	s := Stretch{pieces: pieces}
	for _, p := range pieces {
		s.Content = append(s.Content, p.bytes...)
	}
	return s
}

// readBatch is used in place of Pebble's reader, which trusts its input.
func readBatch(batch []byte) (writes []Write, sound bool) {
	header, sound := batchrepr.ReadHeader(batch)
	rest := batch[min(batchrepr.HeaderLen, len(batch)):]
	field := func() []byte {
		value, size := protowire.ConsumeBytes(rest)
		rest, sound = rest[max(size, 0):], sound && size > 0
		return value
	}
	for sound && len(rest) > 0 {
		kind := pebble.InternalKeyKind(rest[0])
		rest = rest[1:]
		w := Write{Op: opOf(kind), Key: field(), Number: uint64(header.SeqNum) + uint64(len(writes))}
		if w.Op != Delete || kind == pebble.InternalKeyKindDeleteSized {
			w.Value = field()
		}
		if kind != pebble.InternalKeyKindLogData {
			writes = append(writes, w)
		}
	}
	if !sound || len(writes) != int(header.Count) {
		return nil, false
	}
	return writes, true
}
