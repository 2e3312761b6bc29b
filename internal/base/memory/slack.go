package memory

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// Go lets a heap double between collections. A calm server with many links needs minutes to fill that room, and holds
// it all the while. One that meets a crowd fills it in a second, and should not collect more often (journal/link-memory.md).
const (
	// calmCycle is the time's worth of garbage that the heap has room for.
	calmCycle = 15 * time.Second
	// The room is at least leastSlack bytes, and between these percentages of the live heap.
	leastSlack                = 32 << 20
	leastPercent, mostPercent = 30, 100
	// percentStep keeps changes rare, since each stops the world.
	percentStep = 10
)

var fitting atomic.Bool

// FitSlack keeps the collector's room to what the process uses, for as long as that runs, unless GOGC is set.
func FitSlack() {
	if os.Getenv("GOGC") != "" || fitting.Swap(true) {
		return
	}
	go func() {
		heap := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
		pace := slack{percent: mostPercent}
		for range time.Tick(time.Second) {
			metrics.Read(heap)
			if pace.afterSecond(heap[0].Value.Uint64(), heap[1].Value.Uint64()) {
				debug.SetGCPercent(pace.percent)
			}
		}
	}()
}

type slack struct {
	allocated uint64
	// rate is in bytes a second. It rises at once, and falls by half each second.
	rate    float64
	percent int
}

// afterSecond takes the bytes allocated so far and those that are live, and reports whether the percentage has changed.
func (s *slack) afterSecond(allocated, live uint64) bool {
	s.rate, s.allocated = max(float64(allocated-s.allocated), s.rate/2), allocated
	wanted := int(min(100*max(s.rate*calmCycle.Seconds(), leastSlack)/float64(live+1), mostPercent))
	before := s.percent
	s.percent = max(wanted/percentStep*percentStep, leastPercent)
	return s.percent != before
}
