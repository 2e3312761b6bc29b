// Package reading is the core of a peer's reading side: subscriptions, and the ranges of a download. It does no IO.
// The public package drives it with goroutines, and the simulator with its events.
package reading

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Live is the peer's joined channels, which all its subscriptions share.
type Live interface {
	// Watch has Advanced and Denied called for channels that the subscription does not watch yet.
	Watch(channels []string) error
	Unwatch(channel string)
	// Window returns a channel's live window and its home's epoch.
	Window(channel string) (*follow.Window, uint32)
	// StartAfresh empties a window that the home has refuted.
	StartAfresh(channel string)
	Home(channel string) (shard, epoch uint32)
}

// Subscription gives each message of its channels once and in order. It holds only a cursor for each, which moves when
// the reader takes an event. It reads from a live window where that continues the cursor, and else has a catch-up fetched.
//
// Poll, and the methods that take a catch-up's results, may be called only while Buffered is false. Only then is each
// cursor at the end of all that has been decided.
type Subscription struct {
	wake  func()
	fetch Fetch

	channels map[string]*channel
	// denied has the places of the channels that a denial has removed.
	denied map[string]Position
	// Starts is the earliest time to which a channel that could not be placed has been tied.
	Starts time.Time

	// moved are the channels that may have something to read, and notices the events that wait for the next Poll.
	moved   []*channel
	notices []step
	// state is the peer's, and toldState what the reader takes it for.
	state, toldState uplink.State
	queue

	// begun are the catch-ups whose pages came with their places, until the next Poll.
	begun []*CatchUp
	// wanting are the channels that wait for a catch-up to be free.
	wanting  []*channel
	catchUps []*CatchUp
	progress Progress
}

// channel is a subscription's place in one channel.
type channel struct {
	name string
	from Position
	// cursor is just after the last event taken. untold stands for from until the reader has had its reset or expiry.
	cursor, untold          Cursor
	placed, queued, removed bool
	footprints              chain.Footprints
	denied                  *wire.Problem
	// stall asks for its place, if that was not found at once.
	stall *Stall

	// epoch and ends are the home's when it last found the cursor on the chain, and proof is what it said then.
	epoch uint32
	ends  string
	proof follow.Proof
	// checked is the Start of the live window at that time, and checking that for which it last asked.
	checked, checking uint64
	// target is the head at which it is caught up.
	target uint64
	// expected is how many messages its catch-up has still to bring.
	expected           uint64
	caughtUp, fetching bool
}

// NewSubscription returns one without channels. wake asks for a Poll, and may not call it itself.
func NewSubscription(wake func(), fetch Fetch) *Subscription {
	return &Subscription{
		wake: wake, fetch: fetch, channels: map[string]*channel{}, denied: map[string]Position{},
		state: uplink.Connected, toldState: uplink.Connected,
	}
}

// Remove leaves a channel, and forgets its place.
func (s *Subscription) Remove(live Live, name string) {
	s.dropUnreadDenial(name)
	delete(s.denied, name)
	if c := s.channels[name]; c != nil {
		s.remove(live, c)
	}
	// Close has removed the channels, and kept them for their places.
	delete(s.channels, name)
}

// dropUnreadDenial is for a channel that the reader has removed or added since it was denied.
func (s *Subscription) dropUnreadDenial(name string) {
	if _, denied := s.denied[name]; !denied {
		return
	}
	isDenial := func(one step) bool { return one.Kind == Denied && one.Channel == name }
	s.notices, s.ready = slices.DeleteFunc(s.notices, isDenial), slices.DeleteFunc(s.ready, isDenial)
}

// Close leaves every channel, and keeps their places.
func (s *Subscription) Close(live Live) {
	kept := maps.Clone(s.channels)
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		s.remove(live, kept[name])
	}
	s.channels = kept
}

// deny removes a channel, and keeps its place.
func (s *Subscription) deny(live Live, c *channel) {
	s.denied[c.name] = c.position()
	s.remove(live, c)
}

func (s *Subscription) remove(live Live, c *channel) {
	if !c.removed {
		c.removed = true
		delete(s.channels, c.name)
		live.Unwatch(c.name)
		s.mark(c)
	}
}

func (s *Subscription) mark(c *channel) {
	if c != nil && c.placed && !c.queued {
		c.queued, s.moved = true, append(s.moved, c)
		s.wake()
	}
}

// Advanced notes that a channel's live window has changed.
func (s *Subscription) Advanced(name string) { s.mark(s.channels[name]) }

// Denied notes that the peer has ended the watch on a channel, because no grant covers it.
func (s *Subscription) Denied(name string, problem *wire.Problem) {
	c := s.channels[name]
	c.denied = problem
	if !c.placed && c.stall != nil {
		c.stall.interrupt()
	}
	s.mark(c)
}

// StateChanged notes the peer's new state.
func (s *Subscription) StateChanged(state uplink.State) {
	s.state = state
	s.wake()
}

// Positions returns the place of each channel, also of those that are stalled or denied.
func (s *Subscription) Positions() map[string]Position {
	positions := maps.Clone(s.denied)
	for name, c := range s.channels {
		positions[name] = c.position()
	}
	return positions
}

// Cursors returns the cursor of each channel that has one.
func (s *Subscription) Cursors() map[string]Cursor {
	cursors := map[string]Cursor{}
	for name, c := range s.channels {
		if c.placed {
			cursors[name] = c.cursor
		} else if c.from.From == FromCursor {
			cursors[name] = c.from.Cursor
		}
	}
	return cursors
}

// Ends returns those of a channel's home, if they hold for all that the reader has.
func (s *Subscription) Ends(name string) string {
	if c := s.channels[name]; c != nil && c.settled() {
		return c.ends
	}
	return ""
}

// settled reports whether the reader has been told all that the home has said of the start.
func (c *channel) settled() bool { return c.placed && (c.cursor.Seq == 0 || c.cursor != c.untold) }

func (c *channel) position() Position {
	if !c.settled() {
		return c.from
	}
	return Position{From: FromCursor, Cursor: c.cursor, Newest: c.from.Newest}
}

// noteAsking comes before a search for the channel's place. A window that starts later may follow a rollback, of which the answer knows nothing.
func (c *channel) noteAsking(live Live) {
	window, _ := live.Window(c.name)
	c.checking = window.Start
}

// confirm takes the home's word that the channel is on its chain.
func (c *channel) confirm(span *wire.Span) {
	c.epoch, c.ends, c.checked, c.proof = span.Epoch, strings.Clone(span.Ends), c.checking, follow.ProofOf(span)
}
