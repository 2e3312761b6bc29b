package phone

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/shardline/shardline/internal/proto/wire"
)

const headerBytes = 4

// FrameReader puts frames together from WebSocket messages, which may end anywhere.
type FrameReader struct {
	// seals, if set, has the runs that other phones have read already.
	seals *Seals
	// begun is the start of a frame.
	begun []byte
}

// Take returns the frames that a message completes. They share no memory with it.
func (r *FrameReader) Take(message []byte) (frames []*wire.Frame, err error) {
	rest := message
	if r.begun != nil {
		r.begun = append(r.begun, message...)
		rest = r.begun
	}
	for len(rest) >= headerBytes {
		size := int(binary.BigEndian.Uint32(rest))
		if size > wire.MaxFrameBytes {
			return nil, errors.New("a frame is over the limit")
		}
		if len(rest) < headerBytes+size {
			break
		}
		frame, err := r.seals.decode(rest[headerBytes:][:size])
		if err != nil {
			return nil, err
		}
		frames, rest = append(frames, frame), rest[headerBytes+size:]
	}
	if len(rest) == 0 {
		r.begun = nil
	} else if len(rest) != len(r.begun) {
		r.begun = bytes.Clone(rest)
	}
	return frames, nil
}

func decode(body []byte) (*wire.Frame, error) {
	frame := new(wire.Frame)
	return frame, frame.UnmarshalVTUnsafe(bytes.Clone(body))
}
