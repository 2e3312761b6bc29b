package httpapi

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline"
)

const digestBytes = 4

// bookmark is a stream's place in all its channels. Its text form is an event's id: a digest of the
// sorted channel names, then for each a varint of twice the seq, plus one if an epoch follows. Then
// comes the time of each that is past the start, as a signed varint of the step from the one before.
// The names stay out, since a request that resumes gives them again, and nothing in it is
// particular to one peer. A channel that has no place yet has seq 0 and, against the rule, an epoch
// of 0 after it. If there is one, the time that stands for its "now" comes last.
type bookmark struct {
	channels []string
	cursors  []shardline.Cursor
	// unplaced marks the channels that are to start as the request says, as of startsMs.
	unplaced []bool
	startsMs int64
	resumed  bool
	digest   []byte
	scratch  []byte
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
		digest:   hash.Sum(nil)[:digestBytes],
	}
}

func (b *bookmark) set(channel string, cursor shardline.Cursor) {
	if i, found := slices.BinarySearch(b.channels, channel); found {
		b.cursors[i], b.unplaced[i] = cursor, false
	}
}

// begin takes a new stream's cursors, and the time from which its other channels start. One that
// resumes keeps the time that it came with.
func (b *bookmark) begin(cursors map[string]shardline.Cursor, starts time.Time) {
	for i, channel := range b.channels {
		if cursor, placed := cursors[channel]; placed {
			b.set(channel, cursor)
		} else if !b.resumed {
			b.unplaced[i], b.startsMs = true, starts.UnixMilli()
		}
	}
}

func (b *bookmark) appendText(dst []byte) []byte {
	raw := append(b.scratch[:0], b.digest...)
	for i, cursor := range b.cursors {
		if cursor.Epoch == 0 && !b.unplaced[i] {
			raw = binary.AppendUvarint(raw, cursor.Seq<<1)
		} else {
			raw = binary.AppendUvarint(binary.AppendUvarint(raw, cursor.Seq<<1|1), uint64(cursor.Epoch))
		}
	}
	var lastMs int64
	for _, cursor := range b.cursors {
		if cursor.Seq > 0 {
			raw, lastMs = binary.AppendVarint(raw, cursor.TimeMs-lastMs), cursor.TimeMs
		}
	}
	if slices.Contains(b.unplaced, true) {
		raw = binary.AppendVarint(raw, b.startsMs)
	}
	b.scratch = raw
	return base64.RawURLEncoding.AppendEncode(dst, raw)
}

func (b *bookmark) parse(text string) error {
	wrong := problemf(CodeInvalid, "Last-Event-ID %.40q is not an event's id from a stream of exactly these channels", text)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	raw, sameChannels := bytes.CutPrefix(raw, b.digest)
	if err != nil || !sameChannels {
		return wrong
	}
	rest := bytes.NewReader(raw)
	for i := range b.cursors {
		var epoch uint64
		place, err := binary.ReadUvarint(rest)
		if err == nil && place&1 == 1 {
			epoch, err = binary.ReadUvarint(rest)
		}
		if err != nil || epoch > math.MaxUint32 {
			return wrong
		}
		b.cursors[i], b.unplaced[i] = shardline.Cursor{Seq: place >> 1, Epoch: uint32(epoch)}, place == 1 && epoch == 0
	}
	if err = b.readTimes(rest); err == nil && slices.Contains(b.unplaced, true) {
		b.startsMs, err = binary.ReadVarint(rest)
	}
	if err != nil || rest.Len() > 0 {
		return wrong
	}
	b.resumed = true
	return nil
}

func (b *bookmark) readTimes(rest *bytes.Reader) error {
	var lastMs int64
	for i := range b.cursors {
		if b.cursors[i].Seq > 0 {
			step, err := binary.ReadVarint(rest)
			if err != nil {
				return err
			}
			lastMs += step
			b.cursors[i].TimeMs = lastMs
		}
	}
	return nil
}
