package phone

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"github.com/shardline/shardline/internal/proto/wire"
)

const headerBytes = 4

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// FrameReader puts frames together from WebSocket messages, which may end anywhere.
type FrameReader struct {
	// begun is the start of a frame.
	begun []byte
}

// Take returns the frames that a message completes.
func (r *FrameReader) Take(message io.Reader) (frames []*wire.Frame, err error) {
	buffer, _ := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buffer)
	buffer.Reset()
	if _, err := buffer.ReadFrom(message); err != nil {
		return nil, err
	}
	rest := append(r.begun, buffer.Bytes()...)
	for len(rest) >= headerBytes {
		size := int(binary.BigEndian.Uint32(rest))
		if size > wire.MaxFrameBytes {
			return nil, errors.New("a frame is over the limit")
		}
		if len(rest) < headerBytes+size {
			break
		}
		frame := new(wire.Frame)
		if err := frame.UnmarshalVTUnsafe(rest[headerBytes:][:size]); err != nil {
			return nil, err
		}
		frames, rest = append(frames, frame), rest[headerBytes+size:]
	}
	r.begun = nil
	if len(rest) > 0 {
		r.begun = rest
	}
	return frames, nil
}
