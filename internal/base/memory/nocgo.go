//go:build !cgo

package memory

const storeIsOffHeap = false
