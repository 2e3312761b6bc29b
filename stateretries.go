package shardline

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// A peer remembers so many entries, and so many unsaved writes to each.
const (
	rememberedEntries = 10_000
	rememberedWrites  = 100
)

// writeOrder keeps the retry of an unsaved write from overwriting a later one. The home has no record of
// such a write, so only the peer that made both can tell which came first.
type writeOrder struct {
	mu sync.Mutex
	// entries have their writes in the order of the first calls.
	entries *simplelru.LRU[entryName, []*orderedWrite]
}

type entryName struct {
	StateKey
	channel, user string
}

// writeName is the same for a write and its retries.
type writeName struct {
	sendKey string
	value   [sha256.Size]byte
	clears  bool
}

type orderedWrite struct {
	writeName
	lastTry *Pending
	// overtaken is set once a later write has been saved.
	overtaken bool
}

// send starts a try, or ends it as saved if the write has been overtaken. It first waits for the later writes that are under way.
func (o *writeOrder) send(ctx context.Context, try *Pending, start func()) error {
	w := try.write
	entry, name := entryName{StateKey: StateKey{w.Name, w.About, w.Shared}, channel: try.ack.Channel}, writeName{try.key, sha256.Sum256(w.Value), w.Clears}
	if try.user != nil {
		entry.user = *try.user
	}
	for {
		later := o.sendUnlessBehind(entry, name, try, start)
		if later == nil {
			return nil
		}
		select {
		case <-later.done:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", &UnknownError{Key: try.key}, ctx.Err())
		}
	}
}

// sendUnlessBehind returns a later write whose outcome is open, or nil once it has dealt with the try.
func (o *writeOrder) sendUnlessBehind(entry entryName, name writeName, try *Pending, start func()) (later *Pending) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.entries == nil {
		o.entries, _ = simplelru.NewLRU[entryName, []*orderedWrite](rememberedEntries, nil) // It fails only for a size of zero.
	}
	writes, _ := o.entries.Get(entry)
	writes = unsavedOf(writes)
	at := slices.IndexFunc(writes, func(w *orderedWrite) bool { return w.writeName == name })
	if at < 0 {
		at, writes = len(writes), append(writes, &orderedWrite{writeName: name, lastTry: try})
	}
	own := writes[at]
	for _, w := range writes[at+1:] {
		if !w.lastTry.settled() {
			later = w.lastTry
		} else if w.lastTry.err == nil {
			own.overtaken = true
		}
	}
	switch {
	case own.overtaken:
		try.end(nil)
	case later != nil:
		return later
	default:
		own.lastTry = try
		start()
	}
	o.entries.Add(entry, writes)
	return nil
}

// unsavedOf drops the writes that the home has decided, and marks those that a saved one has overtaken.
func unsavedOf(writes []*orderedWrite) (unsaved []*orderedWrite) {
	laterSaved := false
	for _, w := range slices.Backward(writes) {
		if w.lastTry.settled() && !asksForRepeat(w.lastTry.err) {
			laterSaved = laterSaved || w.lastTry.err == nil
		} else if len(unsaved) < rememberedWrites {
			w.overtaken, unsaved = w.overtaken || laterSaved, append(unsaved, w)
		}
	}
	slices.Reverse(unsaved)
	return unsaved
}
