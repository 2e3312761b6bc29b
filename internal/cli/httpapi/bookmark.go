package httpapi

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

const (
	digestBytes = 4
	// firstStart stands where an epoch would, for the first of a bookmark's starts.
	firstStart = chain.MaxEpoch + 1
)

// bookmark is a stream's place in all its channels. Its text form is an event's id: a digest of the
// sorted channel names, then for each a varint of twice the seq, plus one if an epoch follows. Then
// comes the time of each that is past the start, as a signed varint of the step from the one before.
// The names stay out, since a request that resumes gives them again, and nothing in it is
// particular to one peer. A channel that has no cursor yet has seq 0, and in place of an epoch
// firstStart plus the number of its start. Those positions come last, each after its length. With many
// channels, the levels follow the digest, and only the channels that are at none have a seq and a time.
// Once a shard has been forced, the ends of its epochs follow all that.
//
// Up to release 0.3.0 such a channel had an epoch of 0, and one time came last, as of which it starts as the request says.
type bookmark struct {
	channels []string
	cursors  []shardline.Cursor
	// starts has the position of each channel that has no cursor yet, and nil for the others.
	starts []*shardline.Position
	// levels has each channel's, or nil. A channel reaches the newest when its cursor is at its goal.
	levels []*level
	newest *level
	goals  []shardline.Cursor
	// repeated counts the cursors that have been written since that level was made.
	repeated int

	// homes is what homesDigest gave for the network of its levels, or 0 if that is not known.
	homes uint32

	digest, scratch []byte
	own             []int
	// used are the levels of the text that was last written or read, in its order.
	used []*level
}

func newBookmark(sortedChannels []string) *bookmark {
	hash := sha256.New()
	for _, channel := range sortedChannels {
		hash.Write(append([]byte{byte(len(channel))}, channel...))
	}
	return &bookmark{
		channels: sortedChannels,
		cursors:  make([]shardline.Cursor, len(sortedChannels)),
		starts:   make([]*shardline.Position, len(sortedChannels)),
		levels:   make([]*level, len(sortedChannels)),
		goals:    make([]shardline.Cursor, len(sortedChannels)),
		digest:   hash.Sum(nil)[:digestBytes],
	}
}

func (b *bookmark) set(channel string, cursor shardline.Cursor) {
	if i, found := slices.BinarySearch(b.channels, channel); found {
		b.cursors[i], b.starts[i], b.levels[i] = cursor, nil, nil
		if b.atGoal(i) {
			b.levels[i] = b.newest
		}
	}
}

// begin takes a new stream's places. A channel stays at its level unless the subscription has had to start it otherwise.
func (b *bookmark) begin(asked, placed map[string]shardline.Position) {
	for i, channel := range b.channels {
		position := placed[channel]
		if cursor, has := position.Cursor(); has {
			b.cursors[i], b.starts[i] = cursor, nil
		} else if b.levels[i] == nil || position != asked[channel] {
			// How much a catch-up brings is for each request to say.
			b.cursors[i], b.starts[i], b.levels[i] = shardline.Cursor{}, new(position.Newest(0)), nil
		}
	}
}

// position returns a channel's place.
func (b *bookmark) position(i int, homeOf func(channel string) int) shardline.Position {
	switch {
	case b.levels[i] != nil:
		return b.levels[i].position(homeOf(b.channels[i]))
	case b.starts[i] != nil:
		return *b.starts[i]
	}
	return shardline.At(b.cursors[i])
}

func (b *bookmark) appendText(dst []byte) []byte {
	raw, own := append(b.scratch[:0], b.digest...), b.own[:0]
	if len(b.channels) > fewChannels {
		dst = append(dst, levelsMark)
		raw, own = b.appendLevels(raw, own)
	} else {
		own = b.appendAll(own)
	}
	var starts []byte
	numbers := map[shardline.Position]uint64{}
	for _, i := range own {
		switch cursor, start := b.cursors[i], b.starts[i]; {
		case start != nil:
			if _, written := numbers[*start]; !written {
				data, _ := start.MarshalBinary()
				numbers[*start], starts = uint64(len(numbers)), append(append(starts, byte(len(data))), data...)
			}
			raw = binary.AppendUvarint(append(raw, 1), firstStart+numbers[*start])
		case cursor.Epoch == 0:
			raw = binary.AppendUvarint(raw, cursor.Seq<<1)
		default:
			raw = binary.AppendUvarint(binary.AppendUvarint(raw, cursor.Seq<<1|1), uint64(cursor.Epoch))
		}
	}
	var lastMs int64
	for _, i := range own {
		if cursor := b.cursors[i]; cursor.Seq > 0 {
			raw, lastMs = binary.AppendVarint(raw, cursor.TimeMs-lastMs), cursor.TimeMs
		}
	}
	raw = b.appendEnds(append(raw, starts...), own)
	b.scratch, b.own, b.repeated = raw, own, b.repeated+len(own)
	return base64.RawURLEncoding.AppendEncode(dst, raw)
}

func (b *bookmark) appendAll(own []int) []int {
	for i := range b.channels {
		own = append(own, i)
	}
	return own
}

// parse needs the request's positions only for an id of release 0.3.0 or earlier.
func (b *bookmark) parse(text string, requested map[string]shardline.Position) error {
	wrong := problemf(CodeInvalid, "Last-Event-ID %.40q is not an event's id from a stream of exactly these channels", text)
	text, levelled := strings.CutPrefix(text, string(levelsMark))
	raw, err := base64.RawURLEncoding.DecodeString(text)
	raw, sameChannels := bytes.CutPrefix(raw, b.digest)
	if err != nil || !sameChannels || levelled && len(b.channels) <= fewChannels {
		return wrong
	}
	rest, own := &numbers{Reader: bytes.NewReader(raw)}, b.appendAll(nil)
	if levelled {
		own = b.readLevels(rest)
	}
	var unplaced []int
	for _, i := range own {
		var epoch uint64
		place := rest.upTo(math.MaxUint64)
		if place&1 == 1 {
			epoch = rest.upTo(math.MaxUint32)
		}
		if b.cursors[i] = (shardline.Cursor{Seq: place >> 1, Epoch: uint32(epoch)}); place == 1 && (epoch == 0 || epoch >= firstStart) {
			unplaced = append(unplaced, i)
		}
	}
	var lastMs int64
	for _, i := range own {
		if b.cursors[i].Seq > 0 {
			lastMs += rest.signed()
			b.cursors[i].TimeMs = lastMs
		}
	}
	b.readStarts(rest, unplaced, requested)
	b.readEnds(rest, own)
	if rest.err != nil || rest.Len() > 0 {
		return wrong
	}
	return nil
}

// readStarts gives each of some channels the start that its epoch stands for.
func (b *bookmark) readStarts(from *numbers, unplaced []int, requested map[string]shardline.Position) {
	var starts []*shardline.Position
	var asOf time.Time
	for n, i := range unplaced {
		epoch := int64(b.cursors[i].Epoch)
		switch number := epoch - firstStart; {
		case epoch == 0:
			if n == 0 {
				asOf = time.UnixMilli(from.signed())
			}
			b.starts[i] = new(requested[b.channels[i]].AsOf(asOf))
		case number > int64(len(starts)):
			from.err = errOutOfRange
		case number == int64(len(starts)):
			data := make([]byte, from.upTo(math.MaxInt8))
			_, err := io.ReadFull(from, data)
			starts = append(starts, new(shardline.Position))
			from.err = cmp.Or(from.err, err, starts[number].UnmarshalBinary(data))
			fallthrough
		default:
			b.starts[i] = starts[number]
		}
		b.cursors[i] = shardline.Cursor{}
	}
}
