package httpapi

import (
	"os"
	"runtime"
	"sync"
	"time"
)

const (
	// fastBatches in a second are a download that one thread would hold back.
	fastBatches = 16
	fastThreads = 4
)

// threads lends a peer's process more threads during a fast download. It otherwise runs on one,
// which costs least for a message at a time, but would decrypt, verify and encode in turn.
var threads lender

type lender struct {
	mu sync.Mutex
	// batches counts those of the present second.
	batches int
	lent    bool
}

// noteBatch counts a full batch.
func (l *lender) noteBatch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.batches++; l.batches == 1 && !l.lent {
		time.AfterFunc(time.Second, l.review)
	}
	if l.batches == fastBatches && runtime.GOMAXPROCS(0) == 1 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.NumCPU(), fastThreads))
		l.lent = true
	}
}

func (l *lender) review() {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case !l.lent:
	case l.batches >= fastBatches:
		time.AfterFunc(time.Second, l.review)
	default:
		runtime.GOMAXPROCS(1)
		l.lent = false
	}
	l.batches = 0
}
