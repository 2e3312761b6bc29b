package shardline

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// TailCursor is a place in every shard, good on any peer of the network. Store it in the same transaction as what
// the messages changed, and each is applied exactly once across restarts.
type TailCursor string

// The places from which a first [Peer.Tail] begins.
const (
	// TailNow is after all that has been acknowledged.
	TailNow TailCursor = ""
	// TailStart is before the oldest message that retention has kept. A tail that resumes before it has had anything of
	// a shard gets EventExpired for all that retention has ever removed there.
	TailStart TailCursor = "start"
)

var errBadTailCursor = invalid(errors.New("that is not a cursor of a tail of this network"))

// endsFollow is added to a place's epoch, by the number of earlier epochs whose ends follow it in a cursor.
const endsFollow = chain.MaxEpoch + 1

// tailChecksum tells a cursor from one that is cut short or another network's, either of which would skip messages.
func tailChecksum(network identity.Key, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(network[:]), crc32.IEEETable, data)
}

// encodeTailCursor writes each stamp as its distance from the one before, since every event of a stream carries them all.
// After the places comes each Merged that is still ahead, with its shard for an epoch.
func encodeTailCursor(network identity.Key, places []*wire.TailPlace) TailCursor {
	data, previous := make([]byte, 0, 512), uint64(0)
	write := func(place *wire.TailPlace, ends int) {
		data = binary.AppendVarint(data, int64(place.Stamp-previous))
		data, previous = binary.AppendUvarint(data, uint64(place.Epoch)+uint64(ends)*endsFollow), place.Stamp
	}
	for _, place := range slices.Concat(places, mergedOf(places)) {
		ends := place.Ends
		if place.Term != 0 {
			// It goes as an end of the place's own epoch, which earlier releases pass over. No release reads more than MaxEnds.
			term := &wire.TailPlace{Stamp: place.Stamp + uint64(place.Term), Epoch: place.Epoch}
			ends = append([]*wire.TailPlace{term}, ends[max(len(ends)+1-chain.MaxEnds, 0):]...)
		}
		write(place, len(ends))
		for _, end := range ends {
			write(end, 0)
		}
	}
	return TailCursor(base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, tailChecksum(network, data))))
}

func mergedOf(places []*wire.TailPlace) (merged []*wire.TailPlace) {
	for shard, place := range places {
		if place.IsBehindMerged() {
			merged = append(merged, &wire.TailPlace{Stamp: place.Merged.Stamp, Term: place.Merged.Term, Epoch: uint32(shard)})
		}
	}
	return merged
}

// decode returns places that have begun, unless the cursor is one of the two first ones. So a tail that had nothing
// of a shard when it stopped is told of what has expired there.
func (c TailCursor) decode(network identity.Key, shards int) (places []*wire.TailPlace, err error) {
	if c == TailNow || c == TailStart {
		return slices.Repeat([]*wire.TailPlace{{}}, shards), nil
	}
	data, err := base64.RawURLEncoding.DecodeString(string(c))
	end := len(data) - crc32.Size
	if err != nil || end < 0 || binary.BigEndian.Uint32(data[end:]) != tailChecksum(network, data[:end]) {
		return nil, errBadTailCursor
	}
	var stamp, endsLeft uint64
	for data = data[:end]; len(data) > 0; {
		distance, first := binary.Varint(data)
		epoch, second := binary.Uvarint(data[max(first, 0):])
		if first <= 0 || second <= 0 || epoch/endsFollow > chain.MaxEnds {
			return nil, errBadTailCursor
		}
		stamp, data = stamp+uint64(distance), data[first+second:]
		if place := (&wire.TailPlace{Stamp: stamp, Epoch: uint32(epoch % endsFollow)}); endsLeft > 0 {
			last := places[len(places)-1]
			if endsLeft--; place.Epoch == last.Epoch {
				last.Term = uint32(place.Stamp - last.Stamp)
			} else {
				last.Ends = append(last.Ends, place)
			}
		} else {
			place.Begun, places, endsLeft = true, append(places, place), epoch/endsFollow
		}
	}
	if len(places) < shards || endsLeft > 0 {
		return nil, errBadTailCursor
	}
	for _, merged := range places[shards:] {
		if int(merged.Epoch) >= shards {
			return nil, errBadTailCursor
		}
		places[merged.Epoch].Merged = &wire.TailPlace{Stamp: merged.Stamp, Term: merged.Term}
	}
	return places[:shards], nil
}

// endsOf returns a place's ends as a channel's cursor carries them.
func endsOf(place *wire.TailPlace) string {
	var ends []chain.End
	for _, end := range place.Ends {
		ends = append(ends, chain.End{Epoch: end.GetEpoch(), Stamp: chain.Stamp(end.GetStamp())})
	}
	return chain.FormatEnds(ends)
}

// placeWithin returns the place after one of an answer's messages.
func placeWithin(answer *wire.Tailed, stamp chain.Stamp) *wire.TailPlace {
	place := &wire.TailPlace{Stamp: uint64(stamp), Epoch: answer.Next.Epoch, Ends: answer.Next.Ends, Merged: answer.Next.Merged}
	if begun, _ := slices.BinarySearch(answer.TermStarts, place.Stamp); begun > 0 {
		place.Term = chain.TermTag(chain.Stamp(answer.TermStarts[begun-1]))
	}
	return place
}
