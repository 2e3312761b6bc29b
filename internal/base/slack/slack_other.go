//go:build !linux

// Package slack lets the kernel serve a process's timers together.
package slack

// Loosen does nothing: only Linux has timer slack.
func Loosen() {}
