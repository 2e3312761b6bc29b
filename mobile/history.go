package mobile

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline"
)

const defaultLimit, maxLimit = 50, 10_000

// Message is a saved message.
type Message struct {
	ID      string
	Channel string
	Seq     int64
	// TimeMs is when it was saved, in Unix milliseconds.
	TimeMs int64
	User   string
	// Sender is the identity of the device, and Key the send key.
	Sender, Key string
	// Payload is null if it is empty.
	Payload []byte
	// Deleted is set on a message that has been deleted, and Lost too if damage has destroyed it.
	Deleted, Lost bool
	// Deletes is empty, unless this is no post but the deletion of the message with that ID.
	Deletes string
	// FirstID is empty, unless this is a recovered post that was first saved under that ID.
	FirstID string
}

// Text returns the payload as text.
func (m *Message) Text() string { return string(m.Payload) }

func messageOf(m shardline.Message) *Message {
	return &Message{
		ID: m.ID.String(), Channel: m.Channel, Seq: int64(m.Seq), TimeMs: m.Time.UnixMilli(), User: m.User, Sender: m.Sender.String(), Key: m.Key,
		Payload: slices.Clone(m.Payload), Deleted: m.Deleted, Lost: m.Lost, Deletes: idText(m.Deletes), FirstID: idText(m.FirstID),
	}
}

func idText(id shardline.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}

// optionalID gives the zero ID for an empty text. The zero ID's own text would pass for that.
func optionalID(text string) (id shardline.ID, err error) {
	if text == "" {
		return id, nil
	}
	if id, err = shardline.ParseID(text); err == nil && id.IsZero() {
		err = invalidf("no message has the ID %s", text)
	}
	return id, err
}

// Query is a range of one channel.
type Query struct {
	Channel string
	// After and Before are message IDs, which are left out, or empty.
	After, Before string
	// Limit is 50 if it is 0, and at most 10,000.
	Limit int32
	// Oldest has the limit keep the range's oldest messages, and not its newest.
	Oldest bool
}

// NewQuery returns the query for a channel's newest 50 messages.
func NewQuery(channel string) *Query { return &Query{Channel: channel} }

func (q *Query) parse() (shardline.Query, error) {
	if q == nil || q.Limit < 0 || q.Limit > maxLimit {
		return shardline.Query{}, invalidf("a query with a limit from 0 to %d is needed", maxLimit)
	}
	after, badAfter := optionalID(q.After)
	before, badBefore := optionalID(q.Before)
	return shardline.Query{Channel: q.Channel, After: after, Before: before, Limit: int(cmp.Or(q.Limit, defaultLimit)), Descending: !q.Oldest}, cmp.Or(badAfter, badBefore)
}

// Page is the answer to a Query, oldest first.
type Page struct {
	// More is whether the limit left out some of the range.
	More bool
	// ExpiredThrough is 0, unless retention may have removed some of the range, up to that seq.
	ExpiredThrough int64
	// Reset is set if the shard has lost the message that After names. Drop what you hold after ResetSeq.
	Reset    bool
	ResetSeq int64
	messages []*Message
}

// Size returns the number of messages.
func (p *Page) Size() int32 { return int32(len(p.messages)) }

// Get returns one of them, or null if there is none at that index.
func (p *Page) Get(index int32) *Message { return at(p.messages, index) }

// History waits for a page of a channel. It fails after 12 s without progress.
func (c *Client) History(query *Query) (page *Page, err error) {
	parsed, err := query.parse()
	if err != nil {
		return nil, failure(err)
	}
	err = c.call(func(ctx context.Context) (err error) {
		page, err = readPage(c.peer.History(ctx, parsed))
		return err
	})
	if err == nil && parsed.Descending {
		slices.Reverse(page.messages)
	}
	return page, err
}

func readPage(history *shardline.History) (*Page, error) {
	var messages []*Message
	for message, err := range history.Messages() {
		if err == nil {
			messages = append(messages, messageOf(message))
		} else if _, gap := errors.AsType[*shardline.ExpiredError](err); !gap {
			return nil, err
		}
	}
	end := history.End()
	page := &Page{More: end.More, ExpiredThrough: int64(end.ExpiredThrough), Reset: end.Reset != nil, messages: messages}
	if page.Reset {
		page.ResetSeq = int64(end.Reset.Seq)
	}
	return page, nil
}

// Message waits for the message with an ID. It fails with CodeNotFound if the channel has none.
func (c *Client) Message(channel, id string) (found *Message, err error) {
	parsed, err := shardline.ParseID(id)
	if err != nil {
		return nil, failure(err)
	}
	err = c.call(func(ctx context.Context) error {
		message, err := c.peer.Message(ctx, channel, parsed)
		if err == nil {
			found = messageOf(message)
		}
		return err
	})
	return found, err
}
