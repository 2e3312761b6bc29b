package httpapi

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline"
)

const digestBytes = 4

// bookmark is a stream's place in all its channels. Its text form is an event's id: a digest of the
// sorted channel names, then for each a varint of twice the seq, plus one if an epoch follows. Then
// comes the time of each that is past the start, as a signed varint of the step from the one before.
// The names stay out, since a request that resumes gives them again, and nothing in it is
// particular to one peer. A channel that has no place yet has seq 0 and, against the rule, an epoch
// of 0 after it. If there is one, the time that stands for its "now" comes last. With many channels,
// the levels follow the digest, and only the channels that are at none have a seq and a time.
type bookmark struct {
	channels []string
	cursors  []shardline.Cursor
	// unplaced marks the channels that are to start as the request says, as of startsMs.
	unplaced []bool
	startsMs int64
	resumed  bool
	// levels has each channel's, or nil. A channel reaches the newest when its cursor is at its goal.
	levels []*level
	newest *level
	goals  []shardline.Cursor
	// repeated counts the cursors that have been written since that level was made.
	repeated int

	digest, scratch []byte
	own             []int
}

func newBookmark(sortedChannels []string) *bookmark {
	hash := sha256.New()
	for _, channel := range sortedChannels {
		hash.Write(append([]byte{byte(len(channel))}, channel...))
	}
	return &bookmark{
		channels: sortedChannels,
		cursors:  make([]shardline.Cursor, len(sortedChannels)),
		unplaced: make([]bool, len(sortedChannels)),
		levels:   make([]*level, len(sortedChannels)),
		goals:    make([]shardline.Cursor, len(sortedChannels)),
		digest:   hash.Sum(nil)[:digestBytes],
	}
}

func (b *bookmark) set(channel string, cursor shardline.Cursor) {
	if i, found := slices.BinarySearch(b.channels, channel); found {
		if b.cursors[i], b.unplaced[i], b.levels[i] = cursor, false, nil; cursor == b.goals[i] && cursor.Seq > 0 {
			b.levels[i] = b.newest
		}
	}
}

// begin takes a new stream's cursors, and the time from which its other channels start. One that
// resumes keeps the time that it came with.
func (b *bookmark) begin(cursors map[string]shardline.Cursor, starts time.Time) {
	for i, channel := range b.channels {
		if cursor, placed := cursors[channel]; placed {
			b.cursors[i], b.unplaced[i] = cursor, false
		} else if !b.resumed && b.levels[i] == nil {
			b.unplaced[i], b.startsMs = true, starts.UnixMilli()
		}
	}
}

func (b *bookmark) appendText(dst []byte) []byte {
	raw, own := append(b.scratch[:0], b.digest...), b.own[:0]
	if len(b.channels) > fewChannels {
		dst = append(dst, levelsMark)
		raw, own = b.appendLevels(raw, own)
	} else {
		own = b.appendAll(own)
	}
	for _, i := range own {
		if cursor := b.cursors[i]; cursor.Epoch == 0 && !b.unplaced[i] {
			raw = binary.AppendUvarint(raw, cursor.Seq<<1)
		} else {
			raw = binary.AppendUvarint(binary.AppendUvarint(raw, cursor.Seq<<1|1), uint64(cursor.Epoch))
		}
	}
	var lastMs int64
	for _, i := range own {
		if cursor := b.cursors[i]; cursor.Seq > 0 {
			raw, lastMs = binary.AppendVarint(raw, cursor.TimeMs-lastMs), cursor.TimeMs
		}
	}
	if slices.Contains(b.unplaced, true) {
		raw = binary.AppendVarint(raw, b.startsMs)
	}
	b.scratch, b.own, b.repeated = raw, own, b.repeated+len(own)
	return base64.RawURLEncoding.AppendEncode(dst, raw)
}

func (b *bookmark) appendAll(own []int) []int {
	for i := range b.channels {
		own = append(own, i)
	}
	return own
}

func (b *bookmark) parse(text string) error {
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
	for _, i := range own {
		var epoch uint64
		place := rest.upTo(math.MaxUint64)
		if place&1 == 1 {
			epoch = rest.upTo(math.MaxUint32)
		}
		b.cursors[i], b.unplaced[i] = shardline.Cursor{Seq: place >> 1, Epoch: uint32(epoch)}, place == 1 && epoch == 0
	}
	var lastMs int64
	for _, i := range own {
		if b.cursors[i].Seq > 0 {
			lastMs += rest.signed()
			b.cursors[i].TimeMs = lastMs
		}
	}
	if slices.Contains(b.unplaced, true) {
		b.startsMs = rest.signed()
	}
	if rest.err != nil || rest.Len() > 0 {
		return wrong
	}
	b.resumed = true
	return nil
}
