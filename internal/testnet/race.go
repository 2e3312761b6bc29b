//go:build race

package testnet

import (
	"runtime"
	"sync"
	"testing"
)

var narrowed struct {
	sync.Mutex
	tests, processors int
}

// spareRaceDetector leaves the process one processor while a test runs on virtual time. With more,
// timers in a synctest bubble crash the race detector (Go issue 78156).
func spareRaceDetector(t *testing.T) {
	narrowed.Lock()
	defer narrowed.Unlock()
	if narrowed.tests++; narrowed.tests == 1 {
		narrowed.processors = runtime.GOMAXPROCS(1)
	}
	t.Cleanup(func() {
		narrowed.Lock()
		defer narrowed.Unlock()
		if narrowed.tests--; narrowed.tests == 0 {
			runtime.GOMAXPROCS(narrowed.processors)
		}
	})
}
