//go:build unix

package files

import "syscall"

// Limit returns the most descriptors that the process may have open.
func Limit() int {
	var limit syscall.Rlimit
	// It fails only for a bad argument.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<24))
}
