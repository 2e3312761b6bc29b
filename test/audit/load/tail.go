package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// tailer is a backend that obeys a tail. It records what that does to each channel, so every check of a subscriber holds it too.
type tailer struct {
	*subscriber
	cursor shardline.TailCursor
	ids    map[string][]shardline.ID
	// skip is, for a tail from now, each channel's head just after it began. Older messages may come first.
	skip map[string]uint64
}

// Tail adds a tail that stays, from now, and two that roam, from the start. The peers are of the Go package, with the right to tail.
func (l *Load) Tail(peers []*Peer) {
	steady := l.newTailer(record.Stream{Name: "tail-stays", Peer: peers[0].Name}, shardline.TailNow)
	l.spawn(&l.listeners, func(*rand.Rand) {
		for l.listening.Err() == nil {
			steady.connect(l.listening, peers[0])
		}
	})
	// The second is away for long enough to miss a whole outage.
	for i, away := range []time.Duration{shortVisit, dozeTime} {
		t := l.newTailer(record.Stream{Name: fmt.Sprint("tail-roams-", i), After: "start"}, shardline.TailStart)
		l.spawn(&l.listeners, func(random *rand.Rand) {
			for l.listening.Err() == nil {
				visit, leave := context.WithTimeout(l.listening, about(random, longVisit/2))
				t.connect(visit, pick(random, peers))
				leave()
				pause(l.talking, about(random, away))
			}
		})
	}
}

func (l *Load) newTailer(stream record.Stream, from shardline.TailCursor) *tailer {
	stream.Channels, stream.Tail = l.Channels, true
	return &tailer{subscriber: l.subscribe(stream), cursor: from, ids: map[string][]shardline.ID{}, skip: map[string]uint64{}}
}

// tailing is a peer whose one subscriber is a tailer.
type tailing struct {
	library
	*tailer
}

func (t *tailer) connect(ctx context.Context, peer *Peer) {
	t.subscriber.connect(ctx, &Peer{Name: peer.Name, client: tailing{peer.client.(library), t}})
}

func (t tailing) follow(ctx context.Context, _ *subscriber) error {
	tail, err := t.peer.Tail(ctx, t.cursor)
	if err != nil {
		return problemOf(err)
	}
	defer tail.Close()
	start, err := t.start(ctx)
	if err != nil {
		return problemOf(err)
	}
	t.take(record.EventReady, line{Cursors: start}, record.Message{})
	defer func() { t.cursor = tail.Cursor() }()
	for event, err := range tail.Events(ctx) {
		if err != nil {
			return problemOf(err)
		}
		t.obey(event)
	}
	return errCutShort
}

// start returns where a tail from now must be whole from, since it names no place in any channel.
func (t tailing) start(ctx context.Context) (map[string]shardline.Cursor, error) {
	if t.cursor != shardline.TailNow {
		return nil, nil
	}
	heads, err := t.peer.Heads(ctx, t.Channels)
	start := map[string]shardline.Cursor{}
	for _, head := range heads {
		start[head.Channel], t.skip[head.Channel] = shardline.CursorAt(head.ID), head.Seq
		if head.Seq > 0 {
			t.ids[head.Channel] = []shardline.ID{head.ID}
		}
	}
	return start, err
}

func (t *tailer) obey(event shardline.TailEvent) {
	switch m := event.Message; event.Kind {
	case shardline.EventMessage:
		if slices.Contains(t.Channels, m.Channel) && m.Seq > t.skip[m.Channel] {
			t.ids[m.Channel], t.skip[m.Channel] = append(t.ids[m.Channel], m.ID), 0
			t.take(record.EventMessage, line{}, messageOf(m))
		}
	case shardline.EventCaughtUp:
		for _, channel := range t.Channels {
			t.take(record.EventCaughtUp, line{Channel: channel}, record.Message{})
		}
	case shardline.EventReset:
		for channel, ids := range t.ids {
			first := slices.IndexFunc(ids, func(id shardline.ID) bool {
				return int(id.Shard()) == event.Shard && id.String() > event.Through.String()
			})
			if first < 0 {
				continue
			}
			// The faults come after a tail's start, so only a reset to the very beginning goes back beyond it.
			var cursor shardline.Cursor
			if t.ids[channel] = ids[:first]; first > 0 {
				cursor = shardline.CursorAt(ids[first-1])
			}
			t.take(record.EventReset, line{Channel: channel, Cursor: cursor}, record.Message{})
		}
	}
}
