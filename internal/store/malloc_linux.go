package store

// Where cgo is on, Pebble takes its cache's blocks from malloc. By default glibc grows a heap for
// each thread, with one mprotect for each block, and those calls stall every page fault in the
// process. One heap that grows in large steps doubles the speed at which history is first read.

/*
#include <malloc.h>

#ifdef __GLIBC__
__attribute__((constructor)) static void grow_one_heap_in_large_steps(void) {
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_TOP_PAD, 16 << 20);
}
#endif
*/
import "C"
