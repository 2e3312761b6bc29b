//go:build cgo

package memory

// With cgo, Pebble takes its memory from malloc.
const storeIsOffHeap = true
