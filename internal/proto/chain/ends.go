package chain

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

// MaxEnds is how many ends a cursor carries. It is small, since every event of a stream carries those of all its shards.
const MaxEnds = 4

// An end is its epoch (2 bytes) and its stamp (8).
const endBytes = 10

// End is where a force cut an epoch off: the shard kept its messages through Stamp.
type End struct {
	Epoch uint32
	Stamp Stamp
}

// FormatEnds returns the text in which a cursor carries the latest of a shard's ends, which come oldest first.
func FormatEnds(ends []End) string {
	var data []byte
	for _, end := range ends[max(len(ends)-MaxEnds, 0):] {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(data, uint16(end.Epoch)), uint64(end.Stamp))
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

// ParseEnds undoes FormatEnds.
func ParseEnds(text string) (ends []End, err error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err == nil && len(data)%endBytes == 0 {
		for end := range slices.Chunk(data, endBytes) {
			ends = append(ends, End{uint32(binary.BigEndian.Uint16(end)), Stamp(binary.BigEndian.Uint64(end[2:]))})
		}
	}
	if FormatEnds(ends) != text {
		return nil, fmt.Errorf("%.60q is not the ends of a cursor", text)
	}
	return ends, nil
}

// WithEnds gives a cursor its shard's ends, and returns it. One of epoch 0 needs none.
func WithEnds(cursor *wire.Cursor, ends string) *wire.Cursor {
	if cursor.GetEpoch() > 0 {
		cursor.Ends = ends
	}
	return cursor
}

// TermTag names a shard's term by its first stamp. Every rollback begins a term, so two histories that have parted differ in
// it, whatever their clocks did. It is never 0, and is short since a tail's cursor has one for each shard.
func TermTag(start Stamp) uint32 { return uint32(start%(1<<27-1)) + 1 }
