package store

// #include <malloc.h>
// #ifndef __GLIBC__
// #define M_ARENA_MAX 0
// #define M_TOP_PAD 0
// static int mallopt(int option, int value) { return 0; }
// #endif
import "C"

// Where cgo is on, Pebble takes its cache's blocks from malloc. By default glibc grows a heap for
// each thread, with one mprotect for each block, and those calls stall every page fault in the
// process. Few heaps that grow in large steps speed up the first read of history.
func init() {
	C.mallopt(C.M_ARENA_MAX, 1)
	C.mallopt(C.M_TOP_PAD, 16<<20)
}
