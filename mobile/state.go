package mobile

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/shardline/shardline"
)

// StateKey names an entry of a channel's state, for a write.
type StateKey struct {
	Name string
	// About is the ID of the message to which the entry belongs, or empty.
	About string
	// Shared means the channel's own entry, which only a moderator can write.
	Shared bool
	// SendKey is empty, unless the write repeats one whose outcome is unknown.
	SendKey string
}

// NewStateKey names one of the user's own entries.
func NewStateKey(name, about string) *StateKey { return &StateKey{Name: name, About: about} }

// SetState gives an entry a value, which may be empty, and waits up to 13 s until that is saved. It does not use the outbox.
func (c *Client) SetState(channel string, key *StateKey, value []byte) error {
	return c.writeState(key, func(ctx context.Context, key shardline.StateKey, option shardline.SendOption) error {
		return c.peer.SetState(ctx, channel, key, value, option)
	})
}

// ClearState removes an entry. It is a write, as SetState is.
func (c *Client) ClearState(channel string, key *StateKey) error {
	return c.writeState(key, func(ctx context.Context, key shardline.StateKey, option shardline.SendOption) error {
		return c.peer.ClearState(ctx, channel, key, option)
	})
}

func (c *Client) writeState(key *StateKey, write func(context.Context, shardline.StateKey, shardline.SendOption) error) error {
	if key == nil {
		return failure(invalidf("a write needs a key"))
	}
	about, err := optionalID(key.About)
	if err != nil {
		return failure(err)
	}
	entry, option := shardline.StateKey{Name: key.Name, About: about, Shared: key.Shared}, shardline.WithKey(cmp.Or(key.SendKey, rand.Text()))
	return c.call(func(ctx context.Context) error { return write(ctx, entry, option) })
}

// StateQuery chooses among a channel's entries, as in docs/state.md.
type StateQuery struct {
	Channel, Prefix, User, Expand string
	Shared, Count, Author         bool
	about                         []shardline.ID
}

// NewStateQuery returns the query for a channel's entries that are about no message.
func NewStateQuery(channel string) *StateQuery { return &StateQuery{Channel: channel} }

// AddAbout makes it a query for the entries about some messages, of which this names one. It can have 200.
func (q *StateQuery) AddAbout(id string) error {
	about, err := shardline.ParseID(id)
	if err == nil {
		q.about = append(q.about, about)
	}
	return failure(err)
}

func (q *StateQuery) parse() shardline.StateQuery {
	q = cmp.Or(q, new(StateQuery))
	return shardline.StateQuery{
		Channel: q.Channel, Prefix: q.Prefix, About: slices.Clone(q.about), User: q.User, Shared: q.Shared, Count: q.Count, Expand: q.Expand, Author: q.Author,
	}
}

// Entry is an entry's latest value.
type Entry struct {
	Name, About string
	// User is empty in a shared entry.
	User string
	// Value is null if it is empty.
	Value []byte
	// Cleared is set, among changes, in an entry that no longer has a value.
	Cleared bool
}

// Text returns the value as text.
func (e *Entry) Text() string { return string(e.Value) }

// NameCount says how many entries have a name.
type NameCount struct {
	Name, About string
	Count       int64
}

// ChannelState is what a read has found, or what has changed since the last.
type ChannelState struct {
	// Cursor is for FollowState.
	Cursor  string
	entries []*Entry
	counts  []*NameCount
}

// EntriesSize returns the number of entries.
func (s *ChannelState) EntriesSize() int32 { return int32(len(s.entries)) }

// Entry returns one of them, or null if there is none at that index.
func (s *ChannelState) Entry(index int32) *Entry { return at(s.entries, index) }

// CountsSize returns the number of counts.
func (s *ChannelState) CountsSize() int32 { return int32(len(s.counts)) }

// Count returns one of them, or null if there is none at that index.
func (s *ChannelState) Count(index int32) *NameCount { return at(s.counts, index) }

func stateOf(found shardline.ChannelState) *ChannelState {
	state := &ChannelState{Cursor: string(found.Cursor)}
	for _, e := range found.Entries {
		state.entries = append(state.entries, &Entry{Name: e.Name, About: idText(e.About), User: e.User, Value: e.Value, Cleared: e.Cleared})
	}
	for _, c := range found.Counts {
		state.counts = append(state.counts, &NameCount{Name: c.Name, About: idText(c.About), Count: int64(c.Count)})
	}
	return state
}

// State waits for the entries or counts that a query chooses. It fails after 12 s without progress.
func (c *Client) State(query *StateQuery) (state *ChannelState, err error) {
	parsed := query.parse()
	err = c.call(func(ctx context.Context) error {
		found, err := c.peer.State(ctx, parsed)
		if err == nil {
			state = stateOf(found)
		}
		return err
	})
	return state, err
}

// StateEvent is one step of a follower. Its Kind is EventChanges or EventEnded.
type StateEvent struct {
	Kind    string
	Changes *ChannelState
	Failure *Failure
}

// StateHandler takes a follower's events. If it throws, the follower ends.
type StateHandler interface {
	OnState(event *StateEvent) error
}

// Follower follows a channel's state.
type Follower struct{ stream stream }

// Close ends the follower.
func (f *Follower) Close() { f.stream.stop() }

// FollowState gives a handler what changes after the cursor of a read, about any message or none. It does not wait.
func (c *Client) FollowState(query *StateQuery, cursor string, handler StateHandler) (*Follower, error) {
	if _, err := shardline.ParseID(cursor); err != nil || handler == nil {
		return nil, failure(invalidf("a follower needs a handler, and the cursor of a read of the state"))
	}
	f, parsed, after := new(Follower), query.parse(), shardline.StateCursor(cursor)
	run := func(ctx context.Context) error {
		for changes, err := range c.peer.FollowState(ctx, parsed, after) {
			if err == nil && len(changes.Entries)+len(changes.Counts) > 0 {
				err = handled(handler.OnState(&StateEvent{Kind: EventChanges, Changes: stateOf(changes)}))
			}
			if err != nil {
				return err
			}
			after = changes.Cursor
		}
		return nil
	}
	if err := c.startStream(&f.stream, run, func(why *Failure) { _ = handler.OnState(&StateEvent{Kind: EventEnded, Failure: why}) }); err != nil {
		return nil, err
	}
	return f, nil
}
