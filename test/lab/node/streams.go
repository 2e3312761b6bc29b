package node

import (
	"math"
	"slices"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/lab/record"
)

// stream is one channel of the peer, from a join to a leave.
type stream struct {
	record.Stream
	recorder recorder
	// cursor is what an app would store. It means nothing until the stream is placed.
	cursor       shardline.Cursor
	placed       bool
	subscription *shardline.Subscription
	samples      []sample
	// lastMissed is when the last message came that was saved during an absence.
	lastMissed int64
	// joinedAt is the time of its join line, if the peer was online then.
	joinedAt *int64
}

func newStream(channel string, from int64) *stream {
	s := &stream{Stream: record.Stream{Channel: channel, From: from, Until: record.Never}, lastMissed: record.Always}
	s.recorder.tape = &s.Tape
	return s
}

// unknownStart is the After of a join that has no place yet. It is still owed all that is saved after its From.
const unknownStart = math.MaxUint32

// place notes where the stream's first Subscribe put it, and when that returned.
func (s *stream) place(cursor shardline.Cursor, now int64) {
	s.cursor, s.After, s.placed = cursor, cursor.Seq, true
	if now <= s.From {
		s.From, s.Joined = now, 0
	} else if s.Joined == record.Never {
		s.Joined = now
	}
}

func (a *actor) openStream(channel string) *stream {
	if i := slices.IndexFunc(a.streams, func(s *stream) bool { return s.Channel == channel && s.Until == record.Never }); i >= 0 {
		return a.streams[i]
	}
	return nil
}

// join gives the channel a subscription of its own, so that no event from before an earlier leave
// can be taken for one of the new stream.
func (a *actor) join(line Line) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.openStream(line.Channel) != nil {
		return
	}
	s := newStream(line.Channel, a.joinDeadline(line.At))
	s.After, s.Joined = unknownStart, record.Never
	a.streams = append(a.streams, s)
	if a.session != nil {
		s.joinedAt = &line.At
		a.follow(a.session, []*stream{s})
	}
}

func (a *actor) leave(line Line) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if s := a.openStream(line.Channel); s != nil {
		if s.Until = line.At; s.subscription != nil && a.session != nil {
			s.subscription.Remove(s.Channel)
		}
	}
}

// follow subscribes to streams in the background.
func (a *actor) follow(s *session, streams []*stream) {
	s.tasks.Go(func() {
		if subscription := a.subscribe(s, streams); subscription != nil {
			a.consume(s, subscription, streams)
		}
	})
}

// subscribe returns nil if there is nothing to subscribe to, or the session ended first.
func (a *actor) subscribe(s *session, streams []*stream) (subscription *shardline.Subscription) {
	if len(streams) == 0 {
		return nil
	}
	from := map[string]*shardline.Cursor{}
	for _, st := range streams {
		from[st.Channel] = nil
		if st.placed {
			from[st.Channel] = new(st.cursor)
		}
	}
	var cursors map[string]shardline.Cursor
	err := Persist(s.ctx, func() (err error) {
		subscription, cursors, err = s.client.subscribe(s.ctx, from)
		a.joining.noteAttempt(err)
		return err
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil {
		if s.ctx.Err() == nil {
			a.fail("subscribing: %v", err)
		}
		return nil
	}
	now := a.clock().NowUS()
	for _, st := range streams {
		if st.subscription = subscription; !st.placed {
			cursor, located := cursors[st.Channel]
			joins := st.After == unknownStart
			if st.place(cursor, now/1000); joins && !located {
				// The channel's home is stalled, so only its first message will show where the subscription began.
				st.After = unknownStart
			}
			if st.joinedAt != nil && a.clockAfterAbsence(*st.joinedAt, now/1000) == *st.joinedAt {
				a.figures.Join.Add(now-*st.joinedAt*1000, 1)
			}
		}
		if st.Until != record.Never {
			subscription.Remove(st.Channel)
		}
	}
	if back, _ := a.latestReturn(now); back != nil && s.resumed.CompareAndSwap(true, false) {
		back.ready = now
	}
	a.progress++
	return subscription
}

func (a *actor) consume(s *session, subscription *shardline.Subscription, streams []*stream) {
	byChannel := map[string]*stream{}
	for _, st := range streams {
		byChannel[st.Channel] = st
	}
	<-a.cast.started
	for event, err := range subscription.Events(s.ctx) {
		a.mu.Lock()
		st := byChannel[event.Channel]
		switch {
		case err != nil:
			if s.ctx.Err() == nil {
				a.fail("the subscription ended: %v", err)
			}
		case event.Kind == shardline.EventMessage && st == nil:
			a.fail("got a message of %q, which it never joined", event.Channel)
		case event.Kind == shardline.EventMessage:
			if st.cursor = event.Message.Cursor(); st.After == unknownStart {
				st.After = event.Message.Seq - 1
			}
			a.noteDelivery(st, &event.Message, st.recorder.add(&event.Message))
		case event.Kind == shardline.EventReset, event.Kind == shardline.EventExpired, event.Kind == shardline.EventDenied:
			a.fail("got the event %v in %q, at %+v: %v", event.Kind, event.Channel, event.Cursor, event.Err)
		}
		a.mu.Unlock()
	}
}
