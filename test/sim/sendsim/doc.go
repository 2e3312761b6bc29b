// Package sendsim joins real outboxes to real desks, over a model of the path, the log and its disk.
// It has only tests.
package sendsim
