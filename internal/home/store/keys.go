package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A key is a kind, the shard (2 bytes) and what the kind adds. Numbers are big-endian. The kind
// comes first so that the short-lived logs of all shards lie together, apart from the messages.
const (
	kindChannel  = 'c' // name → channel
	kindGaps     = 'g' // → apply.Gaps, as two stamps (8) each
	kindHard     = 'h' // → savepb.Hard
	kindName     = 'k' // hash of channel, user and send key (16) → IDs, end to end
	kindLog      = 'l' // index (8) → term (8), data
	kindProgress = 'p' // → savepb.Progress
	kindRecord   = 'r' // name's length (1), name, seq (8) → chain hash (32), chain.Record

	prefixBytes = 3
	idBytes     = len(chain.ID{})
	hashBytes   = len(chain.Hash{})
	markBytes   = idBytes + hashBytes
)

// labelKey holds the format (1) and the network's key (32).
var labelKey = []byte("!shardline")

func prefix(kind byte, shard uint32, room int) []byte {
	return append(make([]byte, 0, prefixBytes+room), kind, byte(shard>>8), byte(shard))
}

func (s *Shard) bounds(kind byte) (lower, upper []byte) {
	return prefix(kind, s.number, 0), prefix(kind, s.number+1, 0)
}

func (s *Shard) logKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(prefix(kindLog, s.number, 8), index)
}

func (s *Shard) channelKey(channel string) []byte {
	return append(prefix(kindChannel, s.number, len(channel)), channel...)
}

func (s *Shard) recordKey(channel string, seq uint64) []byte {
	key := append(prefix(kindRecord, s.number, 1+len(channel)+8), byte(len(channel)))
	return binary.BigEndian.AppendUint64(append(key, channel...), seq)
}

func (s *Shard) nameKey(name apply.Name) []byte {
	text := make([]byte, 0, 3*(1+chain.MaxNameBytes))
	for _, part := range [...]string{name.Channel, name.User, name.Key} {
		text = append(append(text, byte(len(part))), part...)
	}
	sum := sha256.Sum256(text)
	return append(prefix(kindName, s.number, 16), sum[:16]...)
}

func nameOf(channel string, record chain.Record) apply.Name {
	return apply.Name{Channel: channel, User: string(record.User()), Key: string(record.Key())}
}

// channel says which of a channel's records count: those after gone, through head. Records past
// the head are staged by a snapshot. Those through swept have been deleted.
type channel struct {
	head, gone apply.Mark
	swept      uint64
}

func encodeMark(mark apply.Mark) []byte { return slices.Concat(mark.ID[:], mark.Hash[:]) }

func decodeMark(data []byte) (apply.Mark, error) {
	if len(data) != markBytes {
		return apply.Mark{}, damaged("a mark has %d bytes", len(data))
	}
	return apply.Mark{ID: chain.ID(data), Hash: chain.Hash(data[idBytes:])}, nil
}

func (c channel) encode() []byte {
	return binary.BigEndian.AppendUint64(append(encodeMark(c.head), encodeMark(c.gone)...), c.swept)
}

// decodeChannel reads nil as a channel without messages.
func decodeChannel(data []byte) (c channel, err error) {
	if data == nil {
		return c, nil
	}
	if len(data) != 2*markBytes+8 {
		return c, damaged("a channel's state has %d bytes", len(data))
	}
	c.head, _ = decodeMark(data[:markBytes])
	c.gone, _ = decodeMark(data[markBytes : 2*markBytes])
	c.swept = binary.BigEndian.Uint64(data[2*markBytes:])
	return c, nil
}

func decodeRecord(value []byte) (chain.Record, apply.Mark, error) {
	record, err := chain.NextRecord(value[min(hashBytes, len(value)):])
	if err != nil {
		return nil, apply.Mark{}, damaged("%w", err)
	}
	return record, apply.Mark{ID: record.ID(), Hash: chain.Hash(value)}, nil
}
