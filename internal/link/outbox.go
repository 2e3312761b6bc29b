package link

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/proto/wire"
)

// keptBytes is the most room that an outbox keeps between writes. Each round uses every outbox again, so
// the collector never frees them, and all would come to be as large as a page.
const keptBytes = 1 << 10

// Shared is a frame that has been encoded once for many links.
type Shared struct {
	frame   *wire.Frame
	encoded []byte
}

// Share encodes a message, which must not change afterwards.
func Share(message wire.Message) *Shared {
	frame := wire.Wrap(message)
	return &Shared{frame, appendFrame(nil, frame, frame.SizeVT())}
}

func appendFrame(buffer []byte, frame *wire.Frame, size int) []byte {
	buffer = binary.BigEndian.AppendUint32(slices.Grow(buffer, headerBytes+size), uint32(size))
	end := len(buffer) + size
	// The generated code has no error to return.
	_, _ = frame.MarshalToSizedBufferVT(buffer[len(buffer):end])
	return buffer[:end]
}

// outbox is the frames that wait for a link's next write. Shared ones are copied only then, so a round
// holds no buffer for each link, and does its copying outside its driver's lock.
type outbox struct {
	bytes  int
	own    []byte
	shared []sharedAt
	// few is the first room for shared, so that queueing touches no other memory.
	few [4]sharedAt
	// borrowed is set while own is a buffer from the pool. It holds the outbox's small one meanwhile.
	borrowed *[]byte
}

// sharedAt is a shared frame that goes after so many of an outbox's own bytes.
type sharedAt struct {
	*Shared
	after int
}

var outboxes = sync.Pool{New: func() any {
	o := new(outbox)
	o.shared = o.few[:0]
	return o
}}

func takeOutbox() *outbox {
	o, _ := outboxes.Get().(*outbox)
	return o
}

func (o *outbox) size() int {
	if o == nil {
		return 0
	}
	return o.bytes
}

// add returns the frame as it has been encoded.
func (o *outbox) add(frame *wire.Frame, size int) []byte {
	start := len(o.own)
	if o.borrowed == nil && start+headerBytes+size > keptBytes {
		o.borrowed = takeBuffer()
		o.own, *o.borrowed = append(*o.borrowed, o.own...), o.own
	}
	o.own = appendFrame(o.own, frame, size)
	return o.own[start:]
}

// empty passes all the frames to write, and gives the outbox back.
func (o *outbox) empty(write func(frames []byte) error) error {
	defer o.release()
	switch {
	case len(o.shared) == 0:
		return write(o.own)
	case len(o.shared) == 1 && len(o.own) == 0:
		return write(o.shared[0].encoded)
	}
	whole, from := takeBuffer(), 0
	defer returnBuffer(whole)
	*whole = slices.Grow(*whole, o.bytes)
	for _, part := range o.shared {
		*whole, from = append(append(*whole, o.own[from:part.after]...), part.encoded...), part.after
	}
	return write(append(*whole, o.own[from:]...))
}

func (o *outbox) release() {
	if o.borrowed != nil {
		o.own, *o.borrowed = *o.borrowed, o.own
		returnBuffer(o.borrowed)
		o.borrowed = nil
	}
	clear(o.shared)
	clear(o.few[:])
	o.bytes, o.own, o.shared = 0, o.own[:0], o.shared[:0]
	outboxes.Put(o)
}
