package cli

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

// useOneThread leaves a peer's process one thread, unless $GOMAXPROCS is set. A peer handles one
// message at a time, and waking a second thread for it only costs CPU. It returns what to call for
// each full batch of a download.
func useOneThread() (noteBatch func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	runtime.GOMAXPROCS(1)
	return new(lender).noteBatch
}

// lender adds threads during a fast download, which one would decrypt, verify and encode in turn.
type lender struct {
	mu sync.Mutex
	// batches counts those of the present second.
	batches int
	lent    bool
}

func (l *lender) noteBatch() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.batches++; l.batches == 1 && !l.lent {
		time.AfterFunc(time.Second, l.review)
	}
	if l.batches == fastBatches && !l.lent {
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
