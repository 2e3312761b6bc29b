package group

import (
	"sync"
	"time"
)

// queue passes work to one goroutine, which takes all that waits at once. Putting never blocks,
// so whoever puts must bound what it puts.
type queue[T any] struct {
	ready chan struct{}

	mu     sync.Mutex
	items  []T
	closed bool
	// wokenAt is when an unhurried item last signalled.
	wokenAt time.Time
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

// put reports false once the queue is closed.
func (q *queue[T]) put(items ...T) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed && len(items) > 0 {
		q.items = append(q.items, items...)
		signal(q.ready)
	}
	return !q.closed
}

// putUnhurried is put for an item that can wait until the reader comes by itself, as long as that is within a time.
// It wakes only a reader that no such item has woken for that long.
func (q *queue[T]) putUnhurried(item T, within time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return false
	}
	if q.items = append(q.items, item); time.Since(q.wokenAt) >= within {
		q.wokenAt = time.Now()
		signal(q.ready)
	}
	return true
}

func (q *queue[T]) take() []T {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items = nil
	return items
}

// close leaves what has been put for a last take.
func (q *queue[T]) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed {
		q.closed = true
		close(q.ready)
	}
}

// signal wakes the reader of a channel with room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
