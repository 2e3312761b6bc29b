package shardline

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Subscription yields each message of its channels once and in order, from history or live as
// need be. It holds only a cursor for each, so a reader that stops costs nothing and loses nothing.
type Subscription struct {
	peer   *Peer
	ctx    context.Context
	cancel context.CancelFunc
	wake   chan struct{}
	// fetched carries catch-ups' results to the reader.
	fetched chan fetched
	reader

	// The peer's lock guards the rest.
	lanes map[string]*lane
	// moved are the lanes that may have something to read, and notices the events that need no page.
	moved   []*lane
	notices []notice
	// begun are the catch-ups that Add has asked for, until the reader takes them over.
	begun []*catchUp
	// state is the peer's newest state, if the reader has not been told it.
	state State
	// denied has the places of the channels that a denial has removed.
	denied map[string]Position
	// starts is the earliest time to which Add has tied a channel.
	starts time.Time
}

// lane is a subscription's place in one channel.
type lane struct {
	channel string
	// cursor is just after the last event yielded. Only the reader moves it.
	cursor  atomic.Pointer[Cursor]
	removed atomic.Bool
	// from, untold, placed, queued and denied are guarded by the peer's lock.
	from Position
	// askAgain has a stalled lane that others ask for be asked for itself.
	askAgain context.CancelFunc
	// untold is the cursor that stands for from until the reader has had its reset or expiry.
	untold         Cursor
	placed, queued bool
	denied         *wire.Problem

	// The rest is the reader's. epoch is the home's when it last found the cursor on the chain.
	epoch uint32
	// ends are the home's in that epoch. The peer's lock guards changes to them.
	ends string
	// checked is the Start of the live window at that time, and checking that for which it last asked.
	checked, checking uint64
	// proof is what the home said then.
	proof follow.Proof
	// target is the head at which the lane is caught up.
	target uint64
	// expected is how many messages its catch-up has still to bring.
	expected           uint64
	caughtUp, fetching bool
	// newest is the most that a catch-up may bring, or 0.
	newest uint64
}

// notice is an event, and the lane whose cursor it moves.
type notice struct {
	Event
	lane *lane
}

// Subscribe starts a subscription, as [Subscription.Add] on an empty one. ctx bounds only that.
func (p *Peer) Subscribe(ctx context.Context, from map[string]Position) (*Subscription, error) {
	s := &Subscription{
		peer: p, wake: make(chan struct{}, 1), fetched: make(chan fetched, 4), lanes: map[string]*lane{}, denied: map[string]Position{},
	}
	s.ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	p.node.Locked(func(live *peer.Live) { live.WatchState(watcher{s}) })
	if err := s.Add(ctx, from); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Add joins channels. Once it returns, no message acknowledged later is missed. It fails, and joins
// none, only if none can be placed. Otherwise each that could not gets [EventDenied] or [EventStalled].
func (s *Subscription) Add(ctx context.Context, from map[string]Position) error {
	channels := slices.Sorted(maps.Keys(from))
	if err := checkChannels(channels); err != nil {
		return err
	}
	for _, channel := range channels {
		if err := from[channel].check(); err != nil {
			return invalid(fmt.Errorf("the cursor for %q: %w", channel, err))
		}
	}
	lanes, err := s.open(channels, from)
	if err != nil {
		return err
	}
	var early *peer.Early
	// Early pages would bring all that the position names.
	limited := slices.ContainsFunc(channels, func(channel string) bool { return from[channel].limited() })
	s.peer.node.Locked(func(*peer.Live) {
		// One at a time, so that a reader that has stopped holds little.
		if len(s.begun) == 0 && !limited {
			early = new(peer.Early)
		}
	})
	began := time.Now()
	found, err := s.peer.locate(ctx, channels, from, early)
	s.peer.node.Locked(func(live *peer.Live) {
		var stalled []*lane
		called := live.NetworkTime().Add(-time.Since(began))
		for i, l := range lanes {
			switch l.from = from[l.channel]; {
			case err != nil:
				s.remove(live, l)
			case found.spans[i] != nil:
				s.place(live, l, found.spans[i], early.Begun())
			default:
				s.fixStart(l, called, found.committed[l.channel], !isDenial(found.failed[l.channel]))
				if s.setAside(live, l, found.failed[l.channel]) {
					stalled = append(stalled, l)
				}
			}
		}
		if early.Begun() {
			s.begun = append(s.begun, &catchUp{lanes: lanes, early: early})
		}
		if len(stalled) > 0 {
			go s.awaitStalled(stalled)
		}
	})
	return err
}

// watchAgain undoes a denial that came while Add waited, since a bridge has allowed the read that placed the lane.
func (s *Subscription) watchAgain(live *peer.Live, l *lane) {
	if l.denied != nil && !l.removed.Load() && live.Watch(watcher{s}, []string{l.channel}) == nil {
		l.denied = nil
	}
}

// open joins the meshes first, so that live delivery is ready by the time the positions are.
func (s *Subscription) open(channels []string, from map[string]Position) (lanes []*lane, err error) {
	s.peer.node.Locked(func(live *peer.Live) {
		if s.ctx.Err() != nil {
			err = ErrClosed
		} else if i := slices.IndexFunc(channels, func(channel string) bool { return s.lanes[channel] != nil }); i >= 0 {
			err = invalid(fmt.Errorf("the subscription already has channel %q", channels[i]))
		} else if err = live.Watch(watcher{s}, channels); err != nil {
			err = invalid(err)
		} else {
			for _, channel := range channels {
				s.lanes[channel] = &lane{channel: channel, from: from[channel], newest: from[channel].newest}
				lanes = append(lanes, s.lanes[channel])
			}
		}
	})
	return lanes, err
}

func (s *Subscription) place(live *peer.Live, l *lane, span *wire.Span, fetching bool) {
	s.watchAgain(live, l)
	window, _ := live.Window(l.channel)
	l.checked, l.checking, l.proof = window.Start, window.Start, follow.ProofOf(span)
	l.placed, l.epoch, l.target, l.fetching = true, span.Epoch, l.proof.Head.Seq(), fetching
	l.ends = strings.Clone(span.Ends)
	start := cursorOf(span.After)
	// The cursor moves over a reset or an expiry only when the reader is told of it.
	events := spanNotices(l, span)
	if len(events) > 0 {
		home, _ := live.Home(l.channel)
		l.untold = l.from.untilTold(span, home)
		start = l.untold
	}
	l.cursor.Store(&start)
	if !fetching {
		// Otherwise the catch-up sees the span too, and tells of them.
		s.notices = append(s.notices, events...)
	}
	s.mark(l)
}

func spanNotices(l *lane, span *wire.Span) (notices []notice) {
	if span.ResetTo != nil {
		notices = append(notices, notice{Event{Kind: EventReset, Channel: l.channel, Cursor: cursorOf(span.ResetTo)}, l})
	}
	if span.ExpiredThrough != 0 {
		notices = append(notices, notice{Event{Kind: EventExpired, Channel: l.channel, Cursor: cursorOf(span.After)}, l})
	}
	return notices
}

// gapNotice tells of what a catch-up's limit has left out. A first screenful's limit leaves out only
// what lies before the cursor.
func gapNotice(l *lane, span *wire.Span) []notice {
	from := l.cursor.Load().Seq
	if span.ResetTo != nil {
		from = span.ResetTo.Seq
	}
	if l.newest == 0 || !span.More || span.After.GetSeq() <= from {
		return nil
	}
	return []notice{{Event{Kind: EventGap, Channel: l.channel, Cursor: cursorOf(span.After), Skipped: span.After.Seq - from}, l}}
}

// Remove leaves channels. It skips those that the subscription does not have.
func (s *Subscription) Remove(channels ...string) {
	s.peer.node.Locked(func(live *peer.Live) {
		for _, channel := range channels {
			delete(s.denied, channel)
			if l := s.lanes[channel]; l != nil {
				s.remove(live, l)
			}
			// Close has removed the lanes, and kept them for their places.
			delete(s.lanes, channel)
		}
	})
}

// deny removes a lane, and keeps its place.
func (s *Subscription) deny(live *peer.Live, l *lane) {
	s.denied[l.channel] = l.position()
	s.remove(live, l)
}

func (s *Subscription) remove(live *peer.Live, l *lane) {
	if !l.removed.Swap(true) {
		delete(s.lanes, l.channel)
		live.Unwatch(watcher{s}, l.channel)
		s.mark(l)
	}
}

// Close leaves every channel, and ends a loop over Events with [ErrClosed]. Positions and Cursors still have the places.
func (s *Subscription) Close() {
	s.peer.node.Locked(func(live *peer.Live) {
		s.cancel()
		live.UnwatchState(watcher{s})
		kept := maps.Clone(s.lanes)
		for _, l := range kept {
			s.remove(live, l)
		}
		s.lanes = kept
	})
}

func (s *Subscription) mark(l *lane) {
	if l != nil && l.placed && !l.queued {
		l.queued, s.moved = true, append(s.moved, l)
		s.signal()
	}
}

func (s *Subscription) signal() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// watcher keeps the peer's callbacks out of Subscription's methods.
type watcher struct{ *Subscription }

func (w watcher) Advanced(channel string) { w.mark(w.lanes[channel]) }

func (w watcher) Denied(channel string, problem *wire.Problem) {
	l := w.lanes[channel]
	if l.denied = problem; !l.placed && l.askAgain != nil {
		l.askAgain()
	}
	w.mark(l)
}

func (w watcher) StateChanged(state State) {
	w.state = state
	w.signal()
}
