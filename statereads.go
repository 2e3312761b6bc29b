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
	byChannel *lru.Cache[string, []pastRead]
}

type pastRead struct {
	cursor chain.ID
	// spentFor has the followers that have been reset since, and whose callers have read again.
	spentFor map[stateFilter]bool
}

// stateFilter tells a channel's followers apart.
type stateFilter struct {
	prefix, user, expand  string
	shared, count, author bool
}

func (q StateQuery) filter() stateFilter {
	return stateFilter{q.Prefix, q.User, q.Expand, q.Shared, q.Count, q.Author}
}

func (r *stateReads) note(channel string, cursor chain.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byChannel == nil {
		// New fails only for a size below 1.
		r.byChannel, _ = lru.New[string, []pastRead](keyed.MaxFollowers)
	}
	reads := slices.DeleteFunc(r.of(channel), func(read pastRead) bool { return read.cursor == cursor })
	r.byChannel.Add(channel, append(reads[max(len(reads)+1-keptReads, 0):], pastRead{cursor, map[stateFilter]bool{}}))
}

// beyond returns those with later writes than a follower's cursor, and of its epoch.
func (r *stateReads) beyond(follower StateQuery, after chain.ID) (cursors []chain.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range r.of(follower.Channel) {
		if read.cursor.Epoch() == after.Epoch() && read.cursor.Stamp() > after.Stamp() && !read.spentFor[follower.filter()] {
			cursors = append(cursors, read.cursor)
		}
	}
	return cursors
}

// spend follows a reset, after which the caller reads that follower's entries again. Other followers still need theirs.
func (r *stateReads) spend(follower StateQuery) {
	r.mu.Lock()
	defer r.mu.Unlock()
	reads := r.of(follower.Channel)
	for _, read := range reads {
		read.spentFor[follower.filter()] = true
	}
	if len(reads) > 0 {
		r.byChannel.Add(follower.Channel, slices.DeleteFunc(reads, func(read pastRead) bool { return len(read.spentFor) >= keyed.MaxFollowers }))
	}
}

// of needs mu.
func (r *stateReads) of(channel string) (reads []pastRead) {
	if r.byChannel != nil {
		reads, _ = r.byChannel.Peek(channel)
	}
	return reads
}
