package httpapi

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"math/bits"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

const (
	// fewChannels have a short bookmark without levels.
	fewChannels = 32
	// levelsMark begins the text of a bookmark with levels. It is not of base64url.
	levelsMark = '.'
)

// A level stands for the places of many channels at once. It has one message ID for each home shard,
// and a channel is at the level if it has had exactly its messages up to that ID. A home saves in
// the order of IDs, so it has lost one of those only if it has lost that one too.
type level struct {
	ids map[int]shardline.ID
	// ends has those of the homes that have been forced.
	ends map[int]string
	// raw and rawEnds are its parts of a bookmark.
	raw, rawEnds []byte
}

// startLevel has no ID, so its channels have had no message.
var startLevel = newLevel(nil, nil)

func newLevel(ids map[int]shardline.ID, ends map[int]string) *level {
	raw := binary.AppendUvarint(nil, uint64(len(ids)))
	var last chain.Stamp
	for _, home := range slices.Sorted(maps.Keys(ids)) {
		id := ids[home]
		for _, number := range []uint64{uint64(home), uint64(id.Shard()) ^ uint64(home), uint64(id.Epoch()), id.Seq()} {
			raw = binary.AppendUvarint(raw, number)
		}
		raw, last = binary.AppendVarint(raw, int64(id.Stamp()-last)), id.Stamp()
	}
	return &level{ids, ends, raw, appendLevelEnds(nil, ends)}
}

func (l *level) position(home int) shardline.Position {
	if id, found := l.ids[home]; found {
		return shardline.AfterID(id).WithEnds(l.ends[home])
	}
	return shardline.Start()
}

// levelOf returns nil for a channel that needs a cursor of its own.
func (b *bookmark) levelOf(i int) *level {
	if b.levels[i] == nil && b.starts[i] == nil && b.cursors[i] == (shardline.Cursor{}) {
		return startLevel
	}
	return b.levels[i]
}

// appendLevels writes the levels in use, each channel's as a few bits, and the indexes of the channels
// that are at none, which it also returns.
func (b *bookmark) appendLevels(raw []byte, own []int) ([]byte, []int) {
	used := b.used[:0]
	for i := range b.channels {
		if at := b.levelOf(i); at == nil {
			own = append(own, i)
		} else if !slices.Contains(used, at) {
			used = append(used, at)
		}
	}
	raw = binary.AppendUvarint(raw, uint64(len(used)))
	for i, one := range used {
		if i == 0 && b.homes != 0 {
			raw = one.appendWithHomes(raw, b.homes)
		} else {
			raw = append(raw, one.raw...)
		}
	}
	width, start := widthFor(len(used)), len(raw)
	raw = append(raw, make([]byte, (width*len(b.channels)+7)/8)...)
	for i := range b.channels {
		for bit, number := i*width, max(slices.Index(used, b.levelOf(i)), 0); number > 0; bit, number = bit+1, number>>1 {
			raw[start+bit/8] |= byte(number&1) << (bit % 8)
		}
	}
	raw = binary.AppendUvarint(raw, uint64(len(own)))
	next := 0
	for _, i := range own {
		raw, next = binary.AppendUvarint(raw, uint64(i-next)), i+1
	}
	b.used = used
	return raw, own
}

// homesDigest tells where the channels have their homes. Levels mean nothing in a network where those are others.
func (b *bookmark) homesDigest(homeOf func(channel string) int) uint32 {
	var homes []byte
	for _, channel := range b.channels {
		homes = binary.AppendVarint(homes, int64(homeOf(channel)))
	}
	return crc32.ChecksumIEEE(homes)%(chain.MaxShards*(chain.MaxEpoch+1)-1) + 1
}

// appendWithHomes writes the digest as the shard and epoch of one more ID, with no time or seq. A peer of 0.9.0, to which
// a client may turn next, takes that for the start.
func (l *level) appendWithHomes(raw []byte, homes uint32) []byte {
	count, size := binary.Uvarint(l.raw)
	for _, number := range []uint64{count + 1, 0, uint64(homes / (chain.MaxEpoch + 1)), uint64(homes % (chain.MaxEpoch + 1)), 0, 0} {
		raw = binary.AppendUvarint(raw, number)
	}
	return append(raw, l.raw[size:]...)
}

func widthFor(levels int) int { return bits.Len(uint(max(levels-1, 0))) }

var errOutOfRange = errors.New("a number is out of range")

// numbers reads varints, and keeps the first thing wrong with them.
type numbers struct {
	*bytes.Reader
	err error
}

func (n *numbers) upTo(most uint64) uint64 {
	number, err := binary.ReadUvarint(n)
	if err == nil && number > most {
		err = errOutOfRange
	}
	if n.err = cmp.Or(n.err, err); n.err != nil {
		return 0
	}
	return number
}

func (n *numbers) signed() int64 {
	number, err := binary.ReadVarint(n)
	n.err = cmp.Or(n.err, err)
	return number
}

func (b *bookmark) readLevel(from *numbers) *level {
	ids := map[int]shardline.ID{}
	var stamp chain.Stamp
	for range from.upTo(uint64(from.Len())) {
		home := from.upTo(chain.MaxShards - 1)
		shard, epoch, seq := from.upTo(chain.MaxShards-1)^home, from.upTo(chain.MaxEpoch), from.upTo(chain.MaxSeq)
		if stamp += chain.Stamp(from.signed()); from.err != nil {
			break
		} else if homes := uint32(shard*(chain.MaxEpoch+1) + epoch); stamp == 0 && seq == 0 && homes != 0 {
			b.homes = homes
			continue
		}
		ids[int(home)] = chain.NewID(stamp, uint32(shard), uint32(epoch), seq)
	}
	return newLevel(ids, nil)
}

// readLevels undoes appendLevels.
func (b *bookmark) readLevels(from *numbers) (own []int) {
	used := make([]*level, from.upTo(uint64(len(b.channels))))
	for i := range used {
		used[i] = b.readLevel(from)
	}
	b.used = used
	width := widthFor(len(used))
	packed := make([]byte, (width*len(b.channels)+7)/8)
	_, _ = from.Read(packed)
	for i := range b.channels {
		number := 0
		for bit := range width {
			number |= int(packed[(i*width+bit)/8]>>((i*width+bit)%8)&1) << bit
		}
		if number < len(used) {
			b.levels[i] = used[number]
		} else if len(used) > 0 {
			from.err = errOutOfRange
		}
	}
	next := 0
	for range from.upTo(uint64(len(b.channels))) {
		if next += int(from.upTo(uint64(len(b.channels)))); next >= len(b.channels) {
			from.err = errOutOfRange
			return nil
		}
		own, b.levels[next] = append(own, next), nil
		next++
	}
	if len(used) == 0 && len(own) < len(b.channels) {
		from.err = errOutOfRange
	}
	return own
}
