// Package heap measures a test's memory. Such a test must not run in parallel with others.
package heap

import "runtime"

// LiveBytes returns the size of all that is still reachable.
func LiveBytes() int64 {
	// A sync.Pool outlasts one collection, and an object with a finalizer another.
	for range 3 {
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
