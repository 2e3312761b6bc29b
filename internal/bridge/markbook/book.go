// Package markbook keeps a bridge's marks of all shards, in memory and on disk.
package markbook

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/identity"
)

// Book is the latest mark of each shard. A book that is behind only proves less, so no fault of its files stops
// a bridge. One that said too much would stall a shard, so only intact records of this network are believed.
type Book struct {
	network identity.Key
	// Only main is synced. The spare is for a data folder that is emptied or restored while the host stays up.
	main, spare *file
	changed     chan struct{}

	mu       sync.Mutex
	byShard  []marks.Mark
	times    []Time
	messages []Message
}

// Open reads both files, and writes neither.
func Open(main, spare Place, network identity.Key, shards int, logger *slog.Logger) *Book {
	b := &Book{
		network: network, main: &file{Place: main, synced: true, logger: logger}, spare: &file{Place: spare, logger: logger},
		changed: make(chan struct{}, 1), byShard: make([]marks.Mark, shards), times: make([]Time, shards), messages: make([]Message, shards),
	}
	inMain, inSpare := b.main.read(), b.spare.read()
	for shard := range uint32(shards) {
		b.byShard[shard] = decode(inMain, network, shard)
		b.Note(shard, decode(inSpare, network, shard))
		b.times[shard] = b.decodeTime(inMain, shard)
		b.NoteTime(shard, b.decodeTime(inSpare, shard))
	}
	b.takeMessages(inMain)
	b.takeMessages(inSpare)
	return b
}

// Note keeps a mark if it is the shard's latest, and returns the latest before it. It never waits for the disk.
func (b *Book) Note(shard uint32, mark marks.Mark) (before marks.Mark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	before = b.byShard[shard]
	if mark.Compare(before) > 0 {
		b.byShard[shard] = mark
		b.noteChange()
	}
	return before
}

func (b *Book) noteChange() {
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// Of returns a shard's mark, or none for a shard that the network lacks.
func (b *Book) Of(shard uint32) marks.Mark {
	b.mu.Lock()
	defer b.mu.Unlock()
	if shard >= uint32(len(b.byShard)) {
		return marks.Mark{}
	}
	return b.byShard[shard]
}

// All returns the marks by shard.
func (b *Book) All() []marks.Mark {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.byShard)
}

// Keep stores the marks when they have changed, with a pause after each time, and once more when ctx ends.
func (b *Book) Keep(ctx context.Context, pause func() time.Duration) {
	defer b.main.close()
	defer b.spare.close()
	for ctx.Err() == nil {
		select {
		case <-b.changed:
			b.store()
		case <-ctx.Done():
		}
		select {
		case <-time.After(pause()):
		case <-ctx.Done():
		}
	}
	if len(b.changed) > 0 {
		b.store()
	}
}

func (b *Book) store() {
	content := b.appendMessages(b.appendTimes(encode(b.All(), b.network)))
	b.spare.write(content)
	b.main.write(content)
}
