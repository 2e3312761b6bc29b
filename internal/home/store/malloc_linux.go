package store

// #include <malloc.h>
// #ifndef __GLIBC__
// #define M_ARENA_MAX 0
// #define M_TOP_PAD 0
// static int mallopt(int option, int value) { return 0; }
// #endif
import "C"

import (
	"runtime"
	"sync"
	"unsafe"
)

const (
	// heapBytes is the size of one of glibc's heaps.
	heapBytes = 64 << 20
	// pieceBytes is below the size from which malloc leaves its heaps alone.
	pieceBytes = 120 << 10
	// stretchers are more threads than the runtime starts before init. glibc deals arenas out in turn.
	stretchers = 16
)

// Where cgo is on, Pebble takes its cache's blocks from malloc. By default glibc gives each thread
// an arena, each of which keeps its own peak, and grows it with one mprotect for each block. Those
// calls stall every page fault in the process. So there are to be no more arenas, and each new heap
// is to be mapped whole.
func init() {
	C.mallopt(C.M_ARENA_MAX, 1)
	C.mallopt(C.M_TOP_PAD, heapBytes)
	prepareMalloc = sync.OnceFunc(stretchHeaps)
}

// stretchHeaps maps the rest of the heaps that were begun before init.
func stretchHeaps() {
	var (
		turn          sync.Mutex
		started, done sync.WaitGroup
	)
	started.Add(stretchers)
	for range stretchers {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			started.Done()
			started.Wait()
			turn.Lock()
			defer turn.Unlock()
			var pieces [heapBytes / pieceBytes * 15 / 16]unsafe.Pointer
			for i := range pieces {
				pieces[i] = C.malloc(pieceBytes)
			}
			for _, piece := range pieces {
				C.free(piece)
			}
		})
	}
	done.Wait()
}
