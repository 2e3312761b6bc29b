package roster

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/proto/wire"
)

// sameBeats lets a section's members share their routine beats, which at one instant hardly differ. A driver then
// encodes each once, and a round leaves no garbage for each member.
type sameBeats struct {
	draft wire.Beat
	// encoded is the draft's, and sent are the latest that differ.
	encoded []byte
	sent    [4]encodedBeat
}

type encodedBeat struct {
	beat    *wire.Beat
	encoded []byte
}

// settle returns a beat that will not change. That is the one given, unless it is the draft.
func (s *sameBeats) settle(beat *wire.Beat) *wire.Beat {
	if beat != &s.draft {
		return beat
	}
	size := beat.SizeVT()
	s.encoded = slices.Grow(s.encoded[:0], size)[:size]
	// The generated code has no error to return for what it has encoded itself.
	_, _ = beat.MarshalToSizedBufferVT(s.encoded)
	for _, earlier := range s.sent {
		if earlier.beat != nil && bytes.Equal(earlier.encoded, s.encoded) {
			return earlier.beat
		}
	}
	copy(s.sent[1:], s.sent[:])
	s.sent[0] = encodedBeat{new(wire.Beat), slices.Clone(s.encoded)}
	_ = s.sent[0].beat.UnmarshalVTUnsafe(s.sent[0].encoded)
	return s.sent[0].beat
}
