package cluster

import (
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

// Delivery is a message and when a Reader got it.
type Delivery struct {
	httpapi.Message
	At time.Time
}

// Notice is any other event that a Reader got.
type Notice struct {
	Kind string
	// Delivered is how many messages came before it.
	Delivered int
	httpapi.Notice
}

// Reader is a client of a stream of events. It never reconnects by itself.
type Reader struct {
	Name string

	t     testing.TB
	query url.Values
	stop  func()

	mu sync.Mutex
	// start is where each channel's first stream began.
	start      map[string]shardline.Cursor
	place      string
	deliveries []Delivery
	notices    []Notice
	ended      bool
}

// Subscribe opens a stream of the channels from now on, and returns once it is ready.
func (l *Ledger) Subscribe(peer *Node, channels ...string) *Reader {
	l.t.Helper()
	reader := NewReader(l.t, peer, url.Values{"channel": channels})
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readers = append(l.readers, reader)
	return reader
}

// NewReader opens a stream that no Ledger checks, and returns once it is ready.
func NewReader(t testing.TB, peer *Node, query url.Values) *Reader {
	t.Helper()
	reader := &Reader{Name: peer.Name, t: t, query: query, stop: func() {}}
	t.Cleanup(reader.Leave)
	reader.Resume(peer)
	return reader
}

// Leave closes the stream.
func (r *Reader) Leave() { r.stop() }

// Resume goes on from the last event's id, on any peer.
func (r *Reader) Resume(peer *Node) {
	r.t.Helper()
	r.Leave()
	ctx, cancel := context.WithCancel(context.Background())
	defer time.AfterFunc(Patience, cancel).Stop()
	var events *apiclient.Events
	err := apiclient.Retry(ctx, func() (err error) {
		events, err = peer.Client.Events(ctx, r.query, r.place)
		return err
	})
	if err != nil {
		r.t.Fatalf("subscribing on %s: %v", peer.Name, err)
	}
	first, err := events.Next()
	if err != nil || first.Kind != httpapi.EventReady {
		r.t.Fatalf("the first event on %s is %q, not ready: %v", peer.Name, first.Kind, err)
	}
	r.record(first, nil)
	done := make(chan struct{})
	r.stop = func() { cancel(); <-done }
	go func() {
		defer close(done)
		defer events.Close()
		for r.record(events.Next()) { //nolint:revive // The condition does the work.
		}
	}()
}

func (r *Reader) record(event apiclient.Event, err error) (goesOn bool) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended = err != nil; r.ended {
		return false
	}
	if event.ID != "" {
		r.place = event.ID
	}
	if event.Kind == httpapi.EventMessage || event.Kind == httpapi.EventDeleted {
		r.deliveries = append(r.deliveries, Delivery{At: now})
		err = json.Unmarshal(event.Data, &r.deliveries[len(r.deliveries)-1].Message)
	} else {
		notice := Notice{Kind: event.Kind, Delivered: len(r.deliveries)}
		err = json.Unmarshal(event.Data, &notice.Notice)
		if r.notices = append(r.notices, notice); r.start == nil {
			r.start = notice.Cursors
		}
	}
	if err != nil {
		r.t.Errorf("%s got a garbled %s event: %v", r.Name, event.Kind, err)
	}
	return true
}

// Deliveries returns the messages so far, as they came.
func (r *Reader) Deliveries() []Delivery {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.deliveries)
}

// Notices returns the events of one kind so far.
func (r *Reader) Notices(kind string) []Notice {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(r.notices), func(n Notice) bool { return n.Kind != kind })
}

// Ended reports whether the stream has closed.
func (r *Reader) Ended() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ended
}

// History returns a whole answer from a peer, following retry hints.
func History(t testing.TB, peer *Node, query url.Values) (messages []httpapi.Message, end httpapi.End) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	err := apiclient.Retry(ctx, func() (err error) {
		end, err = peer.Client.History(ctx, query, func(line []byte) error {
			messages = append(messages, httpapi.Message{})
			return json.Unmarshal(line, &messages[len(messages)-1])
		})
		return err
	})
	if err != nil {
		t.Fatalf("history %s on %s: %v", query.Encode(), peer.Name, err)
	}
	return messages, end
}
