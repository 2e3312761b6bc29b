package store

// #include <malloc.h>
// #ifndef __GLIBC__
// #define M_TOP_PAD 0
// static int mallopt(int option, int value) { return 0; }
// #endif
import "C"

// Where cgo is on, Pebble takes its cache's blocks from malloc. By default glibc grows each thread's
// heap with one mprotect for each block, and those calls stall every page fault in the process.
// With a pad as large as a heap, it maps each new heap whole. Memory is still taken only when used.
func init() { C.mallopt(C.M_TOP_PAD, 64<<20) }
