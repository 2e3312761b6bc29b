package shardline

import (
	"time"

	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// ID names a message. IDs sort by time, as bytes and as text, and ascend with seq in a channel.
type ID = chain.ID

// Identity is a device's public key.
type Identity = identity.Key

// ParseID reads an ID's text form.
func ParseID(text string) (ID, error) {
	id, err := chain.ParseID(text)
	if err != nil {
		return ID{}, invalid(err)
	}
	return id, nil
}

// Message is a saved message.
type Message struct {
	ID      ID
	Channel string
	// Seq numbers a channel's messages from 1. Only a record of a kind that this release does not know leaves a gap.
	Seq uint64
	// Time is when the channel's home saved it.
	Time   time.Time
	Sender Identity
	// User is whom the sender's grant named.
	User string
	// Key is the sender's key for retries.
	Key string
	// Payload is shared with other readers and must not be changed. Keeping it keeps its whole
	// page in memory, so clone one that is kept for long.
	Payload []byte
	// Deleted is set on a message that has been deleted. It keeps its place, and has no payload.
	Deleted bool
	// Lost is set, with Deleted, on a message whose last copy damage has destroyed. It keeps its Seq, has no
	// user or key, and may have another ID and time than it had.
	Lost bool
	// Deletes is set if this is no post, but the deletion by User of the earlier message with that ID.
	// Drop any copy of that one.
	Deletes ID
	// FirstID is set only on a recovered post, which a force has displaced. The post was first saved under that ID, and may
	// now follow its sender's later ones. A reader that had it under that ID gets it a second time.
	FirstID ID

	ends string
}

func messageOf(channel string, record chain.Record, ends string) Message {
	id := record.ID()
	m := Message{
		ID: id, Channel: channel, Seq: id.Seq(), Time: id.Time(), Sender: record.Sender(),
		User: string(record.User()), Key: string(record.Key()), ends: cursorAt(id, ends).Ends,
		Deleted: record.Erased() || record.Lost(), Lost: record.Lost(), Deletes: record.Deletes(),
	}
	if record.Displaced() {
		m.FirstID = record.FirstID()
	}
	if m.Deletes.IsZero() {
		m.Payload = record.Payload()
	}
	return m
}

// Cursor returns the place just after the message.
func (m Message) Cursor() Cursor { return cursorAt(m.ID, m.ends) }

// CursorAt returns the place just after the message with an ID, in that message's channel. So a
// program may store the ID alone, at the price of the cursor's Ends.
func CursorAt(id ID) Cursor { return cursorAt(id, "") }

func cursorAt(id ID, ends string) Cursor { return Cursor(reading.CursorAt(id, ends)) }

// Cursor is a place in a channel, good on any peer. Store it in the same transaction as what the
// message changed, and each message is applied exactly once across restarts.
type Cursor struct {
	// Seq is the last message that has been seen, or 0 for none.
	Seq uint64 `json:"seq"`
	// Epoch tells that message from one that took its number after an operator restored the shard.
	Epoch uint32 `json:"epoch"`
	// TimeMs is when it was saved, in Unix milliseconds. It does the same after hosts were rolled back
	// with no new epoch. Only the channel's start has none.
	TimeMs int64 `json:"time_ms,omitempty"`
	// Ends says where earlier epochs were cut off, once the shard has been forced. Without it, the restore of a
	// backup from before the cursor's epoch resets the reader to the channel's start.
	Ends string `json:"ends,omitempty"`
	// Start is set, in place of the rest, for a channel that was stalled or denied before it had found its place.
	// It says where the channel was to begin.
	Start string `json:"start,omitempty"`
}

func cursorOf(c *wire.Cursor) Cursor { return Cursor(reading.CursorOf(c)) }
