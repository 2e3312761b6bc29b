package history

import "github.com/shardline/shardline/internal/crowd"

// Share lets the reads of one link send a page at a time for each priority. They all wake when the
// link has drained, and a page from each would overflow its queue.
type Share map[crowd.Priority]chan struct{}

// NewShare returns the share of a link that has no reads yet.
func NewShare() Share {
	return Share{crowd.Live: make(chan struct{}, 1), crowd.Small: make(chan struct{}, 1), crowd.Large: make(chan struct{}, 1)}
}
