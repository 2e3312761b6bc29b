package shardline

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

// keptReads is how many cursors of a channel stay. Within one history, the latest stands for all.
const keptReads = 8

// stateReads has the cursors of the latest reads of state. A follower from an older cursor must be reset if a rollback
// has lost one of those, since its caller holds what that read gave. The zero value is ready for use.
type stateReads struct {
	mu        sync.Mutex
	byChannel *lru.Cache[string, []chain.ID]
}

func (r *stateReads) note(channel string, cursor chain.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byChannel == nil {
		// New fails only for a size below 1.
		r.byChannel, _ = lru.New[string, []chain.ID](keyed.MaxFollowers)
	}
	cursors, _ := r.byChannel.Get(channel)
	if !slices.Contains(cursors, cursor) {
		r.byChannel.Add(channel, append(cursors[max(len(cursors)+1-keptReads, 0):], cursor))
	}
}

// beyond returns those with later writes than a cursor of the same epoch.
func (r *stateReads) beyond(channel string, cursor chain.ID) []chain.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byChannel == nil {
		return nil
	}
	cursors, _ := r.byChannel.Peek(channel)
	return slices.DeleteFunc(slices.Clone(cursors), func(read chain.ID) bool { return read.Epoch() != cursor.Epoch() || read.Stamp() <= cursor.Stamp() })
}

// forget follows a reset, after which the caller reads everything again.
func (r *stateReads) forget(channel string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byChannel != nil {
		r.byChannel.Remove(channel)
	}
}
