package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// pieceBytes is what a pipe on Linux takes whole or not at all.
	pieceBytes = 4096
	// pieceGrace is how long a signalled tail waits for its reader to take the next piece.
	pieceGrace = 5 * time.Second
)

var errOutputStuck = errors.New("the output has stopped taking lines, so what came last may be cut short or come again")

// pacedWriter writes in small pieces, so that a slow reader can be told from one that is stuck.
type pacedWriter struct {
	to     io.Writer
	pieces atomic.Int64
}

func (w *pacedWriter) Write(data []byte) (written int, err error) {
	for piece := range slices.Chunk(data, pieceBytes) {
		n, err := w.to.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		w.pieces.Add(1)
	}
	return written, nil
}

// whileWriting returns when work does or, once ctx has ended, when a grace passes with nothing written.
func (w *pacedWriter) whileWriting(ctx context.Context, work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	for pieces := int64(-1); pieces != w.pieces.Load(); {
		pieces = w.pieces.Load()
		select {
		case err := <-done:
			return err
		case <-time.After(pieceGrace):
		}
	}
	return errOutputStuck
}
