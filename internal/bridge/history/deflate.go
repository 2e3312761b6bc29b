package history

import (
	"bytes"
	"runtime"

	"github.com/klauspost/compress/flate"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// A cached page is compressed for the first reader that wants all of it so, and the result is kept with it.
// journal/compressed-pages.md has the figures behind these.
const (
	deflateLevel = 2
	// leastDeflated bytes of records take more than one packet.
	leastDeflated = 2 << 10
	// A page goes as it is unless compression saves a part in leastSaving.
	leastSaving = 8
)

// deflaters are the compressors that are not in use. A quarter of the processors may compress, and nobody waits for one.
type deflaters chan *flate.Writer

func newDeflaters() deflaters {
	free := make(deflaters, max(runtime.GOMAXPROCS(0)/4, 1))
	for range cap(free) {
		free <- nil
	}
	return free
}

// deflate returns nil if that would save too little. It has not tried if all compressors are busy.
func (d deflaters) deflate(records []byte) (deflated []byte, tried bool) {
	select {
	case writer := <-d:
		if writer == nil {
			writer, _ = flate.NewWriter(nil, deflateLevel) // The level is a valid one.
		}
		defer func() { d <- writer }()
		out := bytes.NewBuffer(make([]byte, 0, len(records)))
		writer.Reset(out)
		// Writes to a buffer cannot fail.
		_, _ = writer.Write(records)
		if _ = writer.Close(); out.Len() > len(records)-len(records)/leastSaving {
			return nil, true
		}
		return bytes.Clone(out.Bytes()), true
	default:
		return nil, false
	}
}

// deflate replaces a frame's records by their compressed form, if they are those of a cached page and that pays.
func (c *cache) deflate(view View, run chain.Run, frame *wire.Page) {
	key := pageKey{view, run.After()}
	c.mu.Lock()
	p, cached := c.pages.Peek(key)
	// A page has its bytes once it is loaded.
	whole := cached && p.bytes > 0 && p.Through() == run.Through() && run.Bytes() >= leastDeflated
	c.mu.Unlock()
	if !whole {
		return
	}
	if deflated := c.deflated(key, p); deflated != nil {
		frame.Deflated, frame.RecordBytes, frame.Run.Records = deflated, uint32(p.Bytes()), nil
	}
}

func (c *cache) deflated(key pageKey, p *page) []byte {
	p.deflating.Lock()
	defer p.deflating.Unlock()
	if p.tried {
		return p.deflated
	}
	p.deflated, p.tried = c.deflaters.deflate(p.Frame("", nil).Records)
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached, _ := c.pages.Peek(key); cached == p {
		c.grow(p, len(p.deflated))
	}
	return p.deflated
}
