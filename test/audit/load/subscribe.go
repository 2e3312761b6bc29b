package load

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

const (
	roamers   = 6
	recallers = 4
	dozeTime  = 12 * time.Second
	// A roamer's visit is long only after one that brought nothing, as over a long round trip, or after the last post.
	shortVisit = 700 * time.Millisecond
	longVisit  = 3 * time.Second
)

// subscriber keeps its place as an app would, to resume from it on any peer.
type subscriber struct {
	record.Stream
	out         *record.Writer
	lastEventID string
	// byID has it resume after lastID, its one channel's last message, if no other event has moved it since.
	byID   bool
	lastID string
	// began is when its first connection that became ready was asked for.
	began, asked record.Time
	peer         string
	messages     int
	// torn is the link under the last connection, if that ended without a goodbye.
	torn string
	// afterEvent runs between events, while nothing is read.
	afterEvent func()

	// mu guards cursors against readers on other goroutines. It is nil before the first connection.
	mu      sync.Mutex
	cursors map[string]shardline.Cursor
}

func (l *Load) newSubscriber(stream record.Stream) *subscriber {
	stream.Name = l.Name + "." + stream.Name
	l.Out.Write(record.Entry{Stream: &stream})
	return &subscriber{Stream: stream, out: l.Out, afterEvent: func() {}}
}

// subscribe returns a subscriber that must have every message at the end.
func (l *Load) subscribe(stream record.Stream) *subscriber {
	s := l.newSubscriber(stream)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.subscribers = append(l.subscribers, s)
	return s
}

func (s *subscriber) write(event record.Event) {
	event.Stream, event.At = s.Name, record.Now()
	s.out.Write(record.Entry{Event: &event})
}

func (s *subscriber) take(kind string, data line, message record.Message) {
	event := record.Event{Kind: kind, State: data.State, Skipped: data.Skipped}
	s.mu.Lock()
	switch kind {
	case record.EventReady:
		// A channel that is stalled keeps the cursor that it had.
		had := s.cursors
		s.cursors, event.Asked, event.Peer, event.Cursors = map[string]shardline.Cursor{}, s.asked, s.peer, map[string]uint64{}
		maps.Copy(s.cursors, had)
		maps.Copy(s.cursors, data.Cursors)
		for channel, cursor := range data.Cursors {
			event.Cursors[channel] = cursor.Seq
		}
		s.began, event.Unplaced = cmp.Or(s.began, s.asked), s.unplaced()
	case record.EventMessage:
		event.Message = &message
		if s.messages++; s.byID {
			s.lastID = message.ID
		}
		if s.cursors != nil {
			s.cursors[message.Channel], _ = cursorOf(message.ID)
		}
	case record.EventCaughtUp, record.EventDenied, record.EventStalled:
		event.Channel = data.Channel
	case record.EventResumed:
		// A phone's has no cursor, and it needs none, since it reads from the start.
		if event.Channel, event.Seq = data.Channel, data.Cursor.Seq; slices.Contains(s.unplaced(), data.Channel) {
			s.cursors[data.Channel] = data.Cursor
		}
	case record.EventReset, record.EventExpired, record.EventGap, record.EventStored:
		event.Channel, event.Seq = data.Channel, data.Cursor.Seq
		s.cursors[data.Channel], s.lastID = data.Cursor, ""
	}
	s.mu.Unlock()
	s.write(event)
	s.afterEvent()
}

// unplaced returns the channels that have been stalled ever since it became ready.
func (s *subscriber) unplaced() []string {
	if s.cursors == nil || s.After == "start" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Channels), func(channel string) bool {
		_, placed := s.cursors[channel]
		return placed
	})
}

func (s *subscriber) connect(ctx context.Context, peer *Peer) {
	s.asked, s.peer, s.torn = record.Now(), peer.Name, ""
	call := &record.Call{Peer: peer.Name, Began: s.asked}
	conclude(ctx, call, peer.client.follow(ctx, s))
	s.write(record.Event{Kind: record.EventClosed, Call: call, Link: s.torn})
	pause(ctx, waitAfter(*call))
}

func (l *Load) allReached(heads map[string]shardline.Cursor) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !slices.ContainsFunc(l.subscribers, func(s *subscriber) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.cursors == nil || slices.ContainsFunc(s.Channels, func(channel string) bool {
			return s.cursors[channel].Epoch < heads[channel].Epoch || s.cursors[channel].Seq < heads[channel].Seq
		})
	})
}

// stay is a subscriber that stays connected.
func (l *Load) stay(peer *Peer, index int) {
	stream := record.Stream{Name: fmt.Sprint("stays-", index), Channels: l.Channels, Peer: peer.Name}
	if peer.isCommand() || peer.isPhone() || index%2 == 0 {
		stream.After = "start"
	}
	for s := l.subscribe(stream); l.listening.Err() == nil; {
		s.connect(l.listening, peer)
	}
}

// anyResumable picks a peer that can take a subscriber's place.
func (l *Load) anyResumable(random *rand.Rand, s *subscriber) *Peer {
	// Over HTTP, only an event's id can say from when a stalled channel counts.
	needsGo := s.lastEventID == "" && len(s.unplaced()) > 0
	return pick(random, slices.DeleteFunc(slices.Clone(l.Peers), func(p *Peer) bool {
		_, isGo := p.client.(library)
		return p.isCommand() || p.isPhone() || needsGo && !isGo
	}))
}

// roam joins late, from any kind of position, and keeps leaving and resuming on another peer.
func (l *Load) roam(random *rand.Rand, index int) {
	pause(l.talking, time.Duration(index)*time.Second)
	stream := record.Stream{Name: fmt.Sprint("roams-", index)}
	for _, i := range random.Perm(len(l.Channels))[random.IntN(len(l.Channels)):] {
		stream.Channels = append(stream.Channels, l.Channels[i])
	}
	switch index % 4 {
	case 0:
		stream.After = "start"
	case 1:
		stream.Last = 1 + random.IntN(30)
	case 2:
		stream.After, _ = l.someRange(random, pick(random, l.Channels))
	}
	l.visit(random, l.subscribe(stream))
}

// Skim adds subscribers that roam, and want only the newest messages of each catch-up.
func (l *Load) Skim() {
	for _, newest := range []int{1, 5, 20} {
		s := l.subscribe(record.Stream{Name: fmt.Sprint("skims-", newest), Channels: l.Channels, After: "start", Newest: newest})
		l.spawn(&l.listeners, func(random *rand.Rand) { l.visit(random, s) })
	}
}

// recall roams in one channel, and keeps only its last message's ID.
func (l *Load) recall(random *rand.Rand, index int) {
	s := l.subscribe(record.Stream{Name: fmt.Sprint("recalls-", index), Channels: l.Channels[index : index+1], After: "start"})
	s.byID = true
	l.visit(random, s)
}

func (l *Load) visit(random *rand.Rand, s *subscriber) {
	for stay := shortVisit; l.listening.Err() == nil; {
		visit, leave := context.WithTimeout(l.listening, about(random, stay))
		before := s.messages
		s.connect(visit, l.anyResumable(random, s))
		leave()
		if stay = shortVisit; s.messages == before || l.talking.Err() != nil {
			stay = longVisit
		}
		pause(l.talking, pick(random, []time.Duration{0, 0, 0, 200 * time.Millisecond, 3 * time.Second}))
	}
}

// doze is a subscriber that stays connected, but reads for only a second between long stops.
func (l *Load) doze(random *rand.Rand) {
	s, woke := l.subscribe(record.Stream{Name: "dozes", Channels: l.Channels, Dozes: true}), time.Now()
	s.afterEvent = func() {
		if time.Since(woke) > time.Second {
			pause(l.talking, dozeTime)
			woke = time.Now()
		}
	}
	for l.listening.Err() == nil {
		s.connect(l.listening, l.anyResumable(random, s))
	}
}
