package shardline

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// The kinds of event that only a tail [WithState] has.
const (
	// EventState has the next Change.
	EventState EventKind = "state"
	// EventStateExpired says that the tail's cursor is over 30 days old, so that the shard may have forgotten some clearings
	// from before Through. Every current value still comes.
	EventStateExpired EventKind = "state_expired"
)

// MaxExcept bounds the prefixes that a [StateFilter] leaves out.
const MaxExcept = keyed.MaxExcept

const (
	// listingPatience is how long [Peer.Entries] waits for a shard.
	listingPatience = 30 * time.Second
	listedAtOnce    = 4
)

// StateFilter chooses among the entries of all channels. The zero value chooses all.
type StateFilter struct {
	// Prefix keeps the names that begin with it.
	Prefix string
	// Except leaves out the names that begin with any of these, such as those of read markers.
	Except []string
	// User keeps only that user's own entries.
	User string
}

func (f StateFilter) frame() *wire.EntryFilter {
	return &wire.EntryFilter{Prefix: f.Prefix, Except: slices.Clone(f.Except), User: f.User}
}

// TailOption changes what a [Tail] yields.
type TailOption func(*Tail)

// WithState has a tail also yield the writes to the entries that a filter chooses, in their order among the messages.
// Changes merge: a value that has already been replaced or cleared may be left out, and the later write follows.
// The entries about a message expire with it, and a tail that misses some so gets EventExpired. After EventReset a shard's
// entries may have earlier values again: drop them, and tail from [TailStart]. A tail cannot vouch for what [Peer.Entries] gave.
func WithState(filter StateFilter) TailOption {
	return func(t *Tail) { t.state = filter.frame() }
}

// StateChange is a saved write to an entry.
type StateChange struct {
	StateEntry
	Channel string
	// ID is the write's own, and sorts among the IDs of its shard's messages.
	ID     ID
	Time   time.Time
	Sender Identity
	// By is the user who wrote it, also if the entry is shared.
	By string
	// Key is a hash of the send key.
	Key string
	// FirstID is set if the value was first saved under that ID, and has been saved again by a recovery or because of its age.
	FirstID ID
	// Deletes is set, with Cleared and in place of Name, if an erasure has removed the value of the write with that ID
	// and the shard no longer knows the name. The tail may have had only an earlier write, so find the entry by NameHash.
	Deletes ID
	// NameHash is then [HashStateName] of the entry's name. It is empty, as User is, if only that one write has gone.
	NameHash string
}

// HashStateName returns the first 12 bytes of the SHA-256 of an entry's name, in base64url.
func HashStateName(name string) string { return keyed.HashName(name) }

func changeOf(log string, record chain.Record) StateChange {
	id := record.ID()
	c := StateChange{Channel: wire.ChannelOf(log), ID: id, Time: id.Time(), Sender: record.Sender(), By: string(record.User()), Deletes: record.Deletes()}
	if !c.Deletes.IsZero() {
		if slot, named := keyed.SlotOf(c.By, string(record.Key())); named {
			c.About, c.Shared, c.User, c.NameHash = slot.About, slot.Owner == "", slot.Owner, slot.NameHash
		}
		c.Cleared = true
		return c
	}
	write, _ := keyed.Parse(string(record.Key()), record.Payload()) // The home has left out any that is garbled.
	c.StateEntry = StateEntry{StateKey: StateKey{Name: write.Name, About: write.About, Shared: write.Shared}, Value: write.Value, Cleared: write.Clears}
	if c.Key = keyed.KeyHash(record); !c.Shared {
		c.User = c.By
	}
	if record.Displaced() {
		c.FirstID = record.FirstID()
	}
	return c
}

// Entries yields the last write to each current entry of all channels, once each and in no order. It needs the right to tail,
// and reflects every write that was acknowledged before the loop began. An error is yielded last, and means that some are missing.
func (p *Peer) Entries(ctx context.Context, filter StateFilter) iter.Seq2[StateChange, error] {
	return listed(ctx, p, filter, new(wire.Listing), changeOf)
}

func listed[T any](ctx context.Context, p *Peer, filter StateFilter, start *wire.Listing, of func(log string, record chain.Record) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		var err error
		pages := make(chan []byte, 1)
		go func() {
			defer close(pages)
			err = p.listEntries(ctx, filter.frame(), start, pages)
		}()
		for page := range pages {
			for len(page) > 0 {
				log, record, rest, _ := chain.NextNamed(page)
				if page = rest; !yield(of(string(log), record), nil) {
					return
				}
			}
		}
		if err != nil {
			yield(*new(T), publicError(err))
		}
	}
}

func (p *Peer) listEntries(ctx context.Context, filter *wire.EntryFilter, start *wire.Listing, pages chan<- []byte) error {
	if err := keyed.CheckFilter(filter); err != nil {
		return invalid(err)
	}
	joining, cancel := context.WithTimeoutCause(ctx, listingPatience, ErrUnavailable)
	defer cancel()
	shards, err := p.shards(joining)
	if err != nil {
		return err
	}
	lists, ctx := errgroup.WithContext(ctx)
	lists.SetLimit(listedAtOnce)
	for shard := range uint32(shards) {
		lists.Go(func() error {
			return p.node.ListEntries(ctx, shard, filter, start, listingPatience, func(page []byte) error {
				select {
				case pages <- page:
					return nil
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			})
		})
	}
	return lists.Wait()
}
