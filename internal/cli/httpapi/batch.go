package httpapi

import (
	"bytes"
	"sync"
)

// batchBytes is how much of a stream is gathered for one write.
const batchBytes = 128 << 10

var batches = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// newBatch returns an empty buffer, which is to go back to batches.
func newBatch() *bytes.Buffer {
	batch, _ := batches.Get().(*bytes.Buffer)
	batch.Reset()
	return batch
}
