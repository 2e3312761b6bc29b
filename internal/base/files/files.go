// Package files says how many files the process may have open, and where it may make one.
package files

// StoreShare returns how many of a limit are kept for the store.
func StoreShare(limit int) int { return min(limit*2/5, 1100) }
