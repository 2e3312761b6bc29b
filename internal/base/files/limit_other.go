//go:build !unix

package files

// Limit returns the most handles that the process may have open.
func Limit() int { return 1 << 24 }
