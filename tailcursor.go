package shardline

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/shardline/shardline/internal/proto/identity"
)

// TailCursor is a place in every shard, good on any peer of the network. Store it in the same transaction as what
// the messages changed, and each is applied exactly once across restarts.
type TailCursor string

// The places from which a first [Peer.Tail] begins.
const (
	// TailNow is after all that has been acknowledged.
	TailNow TailCursor = ""
	// TailStart is before the oldest message that retention has kept.
	TailStart TailCursor = "start"
)

var errBadTailCursor = invalid(errors.New("that is not a cursor of a tail of this network"))

// tailPlace is a shard's part of a cursor: all that it had saved in an epoch, through a stamp.
type tailPlace struct {
	stamp uint64
	epoch uint32
}

// tailChecksum tells a cursor from one that is cut short or another network's, either of which would skip messages.
func tailChecksum(network identity.Key, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(network[:]), crc32.IEEETable, data)
}

// encodeTailCursor writes each stamp as its distance from the one before, since every event of a stream carries them all.
func encodeTailCursor(network identity.Key, places []tailPlace) TailCursor {
	data, previous := make([]byte, 0, 512), uint64(0)
	for _, place := range places {
		data = binary.AppendUvarint(binary.AppendVarint(data, int64(place.stamp-previous)), uint64(place.epoch))
		previous = place.stamp
	}
	return TailCursor(base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, tailChecksum(network, data))))
}

func (c TailCursor) decode(network identity.Key, shards int) (places []tailPlace, err error) {
	if c == TailNow || c == TailStart {
		return make([]tailPlace, shards), nil
	}
	data, err := base64.RawURLEncoding.DecodeString(string(c))
	end := len(data) - crc32.Size
	if err != nil || end < 0 || binary.BigEndian.Uint32(data[end:]) != tailChecksum(network, data[:end]) {
		return nil, errBadTailCursor
	}
	var stamp uint64
	for data = data[:end]; len(data) > 0; {
		distance, first := binary.Varint(data)
		epoch, second := binary.Uvarint(data[max(first, 0):])
		if first <= 0 || second <= 0 {
			return nil, errBadTailCursor
		}
		stamp += uint64(distance)
		places, data = append(places, tailPlace{stamp, uint32(epoch)}), data[first+second:]
	}
	if len(places) != shards {
		return nil, errBadTailCursor
	}
	return places, nil
}
