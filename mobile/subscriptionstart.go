package mobile

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/follow"
)

// stallTime is how long a connected client waits for a channel's place before it tells of a stall. It outlasts an election.
const stallTime = 4 * time.Second

// call is a subscription's start from now.
type call struct {
	last int
	// at is by the peer's own time, and sinceBoot by the phone's.
	at, sinceBoot time.Duration
	// latest is by the phone's clock, if the call was an earlier run's. That clock may have been set back since.
	latest time.Time
}

// start gives the subscription a place that does not move, however late the client connects.
func (s *Subscription) start(options *SubscribeOptions) (err error) {
	from, untimed := options.From, false
	if from == FromStored {
		if from, untimed, err = s.file.read(s.channel); err != nil {
			return err
		}
	}
	place, sinceBoot := shardline.Start(), s.client.cursors.sinceBoot()
	switch from {
	case FromStored, FromNow:
		s.untimed = &call{last: int(options.Last), at: s.client.node.Now(), sinceBoot: sinceBoot}
		s.tieToCall()
		return nil
	case FromStart:
	default:
		if place, err = parseCursor(s.channel, from); err != nil {
			return err
		}
	}
	if !untimed {
		s.moveTo(place)
		return nil
	}
	start := inside(place)
	calledAt := start.AsOf.Time().Add(follow.CommitReach)
	age := max(time.Since(calledAt), s.file.leastAge(sinceBoot))
	s.untimed = &call{last: int(start.Last), at: s.client.node.Now() - age, sinceBoot: sinceBoot - age, latest: calledAt}
	s.tieToCall()
	return nil
}

// tieToCall goes by the network's time. Until a bridge has told that, the phone's stands in, in case the app is killed first.
// A message is stamped before it is saved, so one that is acknowledged after the call can be a little older.
func (s *Subscription) tieToCall() {
	called, now := s.untimed, s.client.node.Time()
	if now.IsZero() {
		now = time.Now()
	} else {
		s.untimed = nil
	}
	calledAt := now.Add(called.at - s.client.node.Now())
	if !called.latest.IsZero() && called.latest.Before(calledAt) {
		calledAt = called.latest
	}
	s.moveTo(heldUp(shardline.Last(called.last).AsOf(calledAt.Add(-follow.CommitReach)), reading.FromUnseenHead))
}

// heldUp has the home move a tied start back to where a stall began, since that may have held up older messages.
func heldUp(start shardline.Position, from reading.Origin) shardline.Position {
	if at := inside(start); at.From == reading.FromHead || at.From == reading.FromUnseenHead {
		at.From = from
		_ = start.UnmarshalBinary(at.Marshal()) // It cannot fail.
	}
	return start
}

func inside(position shardline.Position) reading.Position {
	stored, _ := position.MarshalBinary() // Neither this nor its reverse can fail.
	at, _ := reading.ParsePosition(stored)
	return at
}

// place opens the peer's subscription.
func (s *Subscription) place(ctx context.Context) (*shardline.Subscription, error) {
	for s.untimed != nil {
		if s.tieToCall(); s.untimed == nil {
			break
		}
		// Any answer brings the time, and this one also a denial.
		probe, err := s.subscribe(ctx, shardline.Now())
		if err != nil {
			return nil, err
		}
		probe.Close()
	}
	if s.stalled {
		s.moveTo(heldUp(s.from, reading.FromGuessedHead))
	}
	return s.subscribe(ctx, s.from.Newest(s.newest))
}

// subscribe fails at the start of a stall, and tells the handler. The peer would do that only beside a channel that has a place.
func (s *Subscription) subscribe(ctx context.Context, from shardline.Position) (*shardline.Subscription, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var subscription *shardline.Subscription
	answer := make(chan error, 1)
	go func() {
		var err error
		subscription, err = s.client.peer.Subscribe(ctx, map[string]shardline.Position{s.channel: from})
		answer <- err
	}()
	looks, connectedLooks := time.Tick(time.Second), time.Duration(0)
	for {
		select {
		case err := <-answer:
			return subscription, err
		case <-looks:
		}
		if connectedLooks++; s.client.peer.Status().State == shardline.StateConnecting {
			connectedLooks = 0
		}
		if !s.stalled && connectedLooks*time.Second >= stallTime {
			break
		}
	}
	if cancel(); <-answer == nil {
		subscription.Close()
	}
	if s.untimed != nil {
		// The event's cursor must not rest on the phone's clock.
		s.tieToCall()
	}
	stall := fmt.Errorf("%w: the channel's shard does not answer", shardline.ErrUnavailable)
	return nil, cmp.Or(s.tellStall(stall), stall)
}

// tellStall takes the cause of a stall, or nil at its end.
func (s *Subscription) tellStall(cause error) error {
	kind := shardline.EventResumed
	if cause != nil {
		kind = shardline.EventStalled
	}
	if s.stalled == (cause != nil) {
		return nil
	}
	s.stalled = cause != nil
	return s.handle(shardline.Event{Kind: kind, Err: cause}, s.from)
}
