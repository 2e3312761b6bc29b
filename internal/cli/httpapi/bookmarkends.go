package httpapi

// A bookmark's last part is there only if a level or a cursor has ends. For each level it has a count, and so many homes
// with their ends. For each cursor past epoch 0 it has a number. The first use of a number is followed by its ends.

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/proto/chain"
)

func (b *bookmark) appendEnds(raw []byte, own []int) []byte {
	// A level without ends has only its count.
	if !slices.ContainsFunc(b.used, func(l *level) bool { return len(l.rawEnds) > 1 }) &&
		!slices.ContainsFunc(own, func(i int) bool { return b.cursors[i].Ends != "" }) {
		return raw
	}
	for _, l := range b.used {
		raw = append(raw, l.rawEnds...)
	}
	numbers := map[string]uint64{}
	for _, i := range own {
		cursor := b.cursors[i]
		switch number, written := numbers[cursor.Ends]; {
		case cursor.Epoch == 0:
		case written:
			raw = binary.AppendUvarint(raw, number)
		default:
			number = uint64(len(numbers))
			numbers[cursor.Ends], raw = number, appendPacked(binary.AppendUvarint(raw, number), cursor.Ends)
		}
	}
	return raw
}

func appendLevelEnds(raw []byte, ends map[int]string) []byte {
	forced := slices.DeleteFunc(slices.Sorted(maps.Keys(ends)), func(home int) bool { return ends[home] == "" })
	raw = binary.AppendUvarint(raw, uint64(len(forced)))
	for _, home := range forced {
		raw = appendPacked(binary.AppendUvarint(raw, uint64(home)), ends[home])
	}
	return raw
}

// appendPacked undoes the base64 of ends that a subscription has accepted, since the whole bookmark gets that again.
func appendPacked(raw []byte, ends string) []byte {
	data, _ := base64.RawURLEncoding.DecodeString(ends)
	return append(append(raw, byte(len(data))), data...)
}

func (b *bookmark) readEnds(from *numbers, own []int) {
	if from.err != nil || from.Len() == 0 {
		return
	}
	for _, l := range b.used {
		ends := map[int]string{}
		for range from.upTo(uint64(len(l.ids))) {
			home := int(from.upTo(chain.MaxShards - 1))
			ends[home] = readPacked(from)
		}
		*l = *newLevel(l.ids, ends)
	}
	var known []string
	for _, i := range own {
		if b.cursors[i].Epoch == 0 {
			continue
		}
		number := from.upTo(uint64(len(known)))
		if number == uint64(len(known)) {
			known = append(known, readPacked(from))
		}
		b.cursors[i].Ends = known[number]
	}
}

func readPacked(from *numbers) string {
	data := make([]byte, from.upTo(math.MaxInt8))
	_, short := io.ReadFull(from, data)
	ends := base64.RawURLEncoding.EncodeToString(data)
	_, wrong := chain.ParseEnds(ends)
	from.err = cmp.Or(from.err, short, wrong)
	return ends
}
