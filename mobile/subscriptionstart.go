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

// call is a subscription's start from now, at the peer's own time.
type call struct {
	last int
	at   time.Duration
}

// start gives the subscription a place that does not move, however late the client connects.
func (s *Subscription) start(options *SubscribeOptions) (err error) {
	from := options.From
	if from == FromStored {
		if from, err = s.file.read(s.channel); err != nil {
			return err
		}
	}
	place := shardline.Start()
	switch from {
	case FromStored, FromNow:
		s.untimed = &call{last: int(options.Last), at: s.client.node.Now()}
		s.tieToCall()
		return nil
	case FromStart:
	default:
		if place, err = parseCursor(s.channel, from); err != nil {
			return err
		}
	}
	s.moveTo(place)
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
	s.moveTo(shardline.Last(called.last).AsOf(now.Add(called.at - s.client.node.Now() - follow.CommitReach)))
}

// beforeStall has the home move a tied start back to where its stall began, since that may have held up older messages.
func beforeStall(start shardline.Position) shardline.Position {
	stored, _ := start.MarshalBinary() // Neither this nor its reverse can fail.
	if at, _ := reading.ParsePosition(stored); at.From == reading.FromHead {
		at.From = reading.FromGuessedHead
		_ = start.UnmarshalBinary(at.Marshal())
	}
	return start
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
		s.moveTo(beforeStall(s.from))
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
