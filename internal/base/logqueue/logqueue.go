// Package logqueue keeps a slow or stuck log from holding up the node that writes to it.
package logqueue

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	maxRecords = 4096
	// flushTime is how long a node that is ending waits for its last lines.
	flushTime = time.Second
)

// Handler passes records on from a goroutine of its own. Past a bound it drops them, and later says how many.
type Handler struct {
	next slog.Handler
	*queue
}

type queue struct {
	root    slog.Handler
	mu      sync.Mutex
	waiting []func()
	dropped int
	// idle is closed once all is written. It is nil while no goroutine runs.
	idle chan struct{}
}

// New puts a queue in front of a handler, unless it has one.
func New(next slog.Handler) Handler {
	if queued, ok := next.(Handler); ok {
		return queued
	}
	return Handler{next, &queue{root: next}}
}

// Enabled implements slog.Handler.
func (h Handler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.next.Enabled(ctx, level)
}

// WithAttrs implements slog.Handler.
func (h Handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return Handler{h.next.WithAttrs(attrs), h.queue}
}

// WithGroup implements slog.Handler.
func (h Handler) WithGroup(name string) slog.Handler { return Handler{h.next.WithGroup(name), h.queue} }

// Handle implements slog.Handler, and never waits. A logged value must not change afterwards.
func (h Handler) Handle(ctx context.Context, record slog.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.waiting) >= maxRecords {
		h.dropped++
		return nil
	}
	record = record.Clone()
	h.waiting = append(h.waiting, func() { _ = h.next.Handle(ctx, record) })
	if h.idle == nil {
		h.idle = make(chan struct{})
		go h.drain()
	}
	return nil
}

func (q *queue) drain() {
	for {
		q.mu.Lock()
		writes, dropped := q.waiting, q.dropped
		if q.waiting, q.dropped = nil, 0; len(writes) == 0 {
			close(q.idle)
			q.idle = nil
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		for _, write := range writes {
			write()
		}
		if dropped > 0 {
			slog.New(q.root).Warn("the log was not read in time, and lines were dropped", "lines", dropped)
		}
	}
}

// Flush waits a moment for the queued records to be written.
func (q *queue) Flush() {
	q.mu.Lock()
	idle := q.idle
	q.mu.Unlock()
	if idle != nil {
		select {
		case <-idle:
		case <-time.After(flushTime):
		}
	}
}
