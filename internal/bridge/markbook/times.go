package markbook

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/shardline/shardline/internal/proto/chain"
)

// The times follow all the marks in a file, where a release that knows none never looks.
const (
	timeBytes       = 12
	timeRecordBytes = timeBytes + crc32.Size
)

// Time is a group time that a shard's log has committed. Hosts that go back use terms and indices again, but not times.
type Time struct {
	Epoch uint32
	Stamp chain.Stamp
}

// After orders times by epoch first.
func (t Time) After(other Time) bool {
	return t.Epoch > other.Epoch || t.Epoch == other.Epoch && t.Stamp > other.Stamp
}

// NoteTime keeps a time if it is the shard's latest, and returns the latest before it. It never waits for the disk.
func (b *Book) NoteTime(shard uint32, reached Time) (before Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if before = b.times[shard]; reached.After(before) {
		b.times[shard] = reached
		b.noteChange()
	}
	return before
}

// TimeOf returns a shard's latest time.
func (b *Book) TimeOf(shard uint32) Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.times[shard]
}

func (b *Book) appendTimes(content []byte) []byte {
	for shard := range uint32(len(b.times)) {
		reached := b.TimeOf(shard)
		content = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(content, reached.Epoch), uint64(reached.Stamp))
		content = binary.BigEndian.AppendUint32(content, checksum(content[len(content)-timeBytes:], b.network, shard))
	}
	return content
}

// decodeTime returns zero unless the shard's record is intact.
func (b *Book) decodeTime(content []byte, shard uint32) Time {
	record := intact(content, len(b.times)*recordBytes+int(shard)*timeRecordBytes, timeBytes, b.network, shard)
	if record == nil {
		return Time{}
	}
	return Time{Epoch: binary.BigEndian.Uint32(record), Stamp: chain.Stamp(binary.BigEndian.Uint64(record[4:]))}
}
