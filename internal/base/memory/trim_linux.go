package memory

// #include <malloc.h>
// #ifndef __GLIBC__
// static int malloc_trim(size_t pad) { return 0; }
// #endif
import "C"

import (
	"fmt"
	"os"
	"time"
)

// trimAbove has malloc give back its free pages whenever the process holds more than so many bytes. Each of glibc's
// arenas keeps its own peak of the store's cache. A trim locks them in turn, so it is not done while there is room.
func trimAbove(bytes uint64) {
	for range time.Tick(time.Second) {
		trimIfOver(bytes)
	}
}

func trimIfOver(bytes uint64) {
	if residentBytes() > bytes {
		C.malloc_trim(0)
	}
}

// residentBytes is 0 if the system does not say.
func residentBytes() uint64 {
	var all, resident uint64
	pages, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(pages), &all, &resident)
	return resident * uint64(os.Getpagesize())
}
