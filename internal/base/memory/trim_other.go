//go:build !linux || !cgo

package memory

func trimAbove(uint64) {}
