// Package store runs the same saving and reading workloads on any replicated store, and checks
// every answer against what was acknowledged.
package store

import (
	"context"
	"fmt"
	"time"
)

// Servers is the number of server processes, each with a full copy.
const Servers = 3

// Cluster is a running store.
type Cluster interface {
	// Connect opens a client. Its number lets the cluster spread clients over the servers.
	Connect(ctx context.Context, number int) (Client, error)
	// PIDs lists the server processes.
	PIDs() []int
	// Doom returns the process that is in charge of a channel, and which the workload will stop.
	Doom(ctx context.Context, channel string) (pid int, err error)
	Close()
}

// Client is one connection to a store. It is safe for concurrent use.
type Client interface {
	// Save makes one attempt, and returns a number that rises within the channel. A repeat with the
	// same key saves nothing new.
	Save(ctx context.Context, channel, key string, payload []byte) (seq uint64, err error)
	// Fetch feeds every reader until it is done, as a returning subscriber would.
	Fetch(ctx context.Context, readers []*Reader) error
	// Dump feeds the readers all that their channels hold.
	Dump(ctx context.Context, readers map[string]*Reader) error
	Close()
}

// RetryError is a failed attempt to save that may be repeated.
type RetryError struct {
	Cause error
	After time.Duration
	// Refused is true when the store turned the message away, rather than leaving it in doubt.
	Refused bool
}

func (e *RetryError) Error() string { return fmt.Sprintf("try again in %v: %v", e.After, e.Cause) }
