package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

// heard is an event of a subscription or a tail. The first of each session has no kind, and says that it is ready.
type heard struct {
	kind shardline.EventKind
	// channel is empty in a tail's reset or expiry, which has a shard and an ID in place of a seq.
	channel string
	seq     uint64
	shard   int
	id      shardline.ID
}

// A session goes on from the place that the last one stored, and ends when take returns false.
type session func(ctx context.Context, peer *shardline.Peer, take func(heard) bool) error

// goSessions stores its positions as bytes.
func goSessions(start map[string]shardline.Position) session {
	var stored map[string][]byte
	return func(ctx context.Context, peer *shardline.Peer, take func(heard) bool) error {
		from := map[string]shardline.Position{}
		for channel, position := range start {
			if stored != nil {
				if err := position.UnmarshalBinary(stored[channel]); err != nil {
					return err
				}
			}
			from[channel] = position
		}
		s, err := peer.Subscribe(ctx, from)
		if err != nil {
			return err
		}
		defer func() {
			stored = map[string][]byte{}
			for channel, position := range s.Positions() {
				stored[channel], _ = position.MarshalBinary()
			}
			s.Close()
		}()
		if !take(heard{}) {
			return nil
		}
		for e, err := range s.Events(ctx) {
			if err != nil || !take(heard{kind: e.Kind, channel: e.Channel, seq: e.Cursor.Seq, id: e.Message.ID}) {
				return err
			}
		}
		return nil
	}
}

func tailSessions(cursor shardline.TailCursor) session {
	return func(ctx context.Context, peer *shardline.Peer, take func(heard) bool) error {
		tail, err := peer.Tail(ctx, cursor)
		if err != nil {
			return err
		}
		defer func() { cursor = tail.Cursor(); tail.Close() }()
		if !take(heard{}) {
			return nil
		}
		for e, err := range tail.Events(ctx) {
			event := heard{kind: e.Kind, shard: e.Shard, id: e.Through}
			if e.Kind == shardline.EventMessage {
				event.channel, event.seq, event.id = e.Message.Channel, e.Message.Seq, e.Message.ID
			}
			if err != nil || !take(event) {
				return err
			}
		}
		return nil
	}
}

// pipedAnswer passes on the body of a 200.
type pipedAnswer struct {
	*httptest.ResponseRecorder
	body io.Writer
}

func (a pipedAnswer) Write(data []byte) (int, error) {
	if a.Code != http.StatusOK {
		return len(data), nil
	}
	return a.body.Write(data)
}

// httpSessions resumes by Last-Event-ID, and does not repeat its start.
func httpSessions(start []httpapi.From) session {
	lastID := ""
	return func(ctx context.Context, peer *shardline.Peer, take func(heard) bool) error {
		var request httpapi.EventsRequest
		for _, from := range start {
			if lastID != "" {
				from = httpapi.From{Channel: from.Channel, Newest: from.Newest}
			}
			request.Channels = append(request.Channels, from)
		}
		body, _ := json.Marshal(request)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		asked := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/v1/events", bytes.NewReader(body))
		asked.Header.Set("Authorization", "Bearer secret")
		asked.Header.Set("Last-Event-ID", lastID)
		server := httpapi.New("secret")
		server.Attach(peer)
		in, out := io.Pipe()
		go func() {
			server.ServeHTTP(pipedAnswer{httptest.NewRecorder(), out}, asked)
			_ = out.Close()
		}()
		events := apiclient.ReadEvents(in)
		defer events.Close()
		for {
			e, err := events.Next()
			var data struct {
				httpapi.Message
				Cursor shardline.Cursor `json:"cursor"`
			}
			if err != nil || json.Unmarshal(e.Data, &data) != nil {
				return errors.Join(apiclient.ErrCutShort, err)
			}
			event := heard{kind: shardline.EventKind(e.Kind), channel: data.Channel, seq: max(data.Seq, data.Cursor.Seq), id: data.ID}
			if e.Kind == httpapi.EventReady {
				event = heard{}
			}
			if e.ID != "" {
				lastID = e.ID
			}
			if !take(event) {
				return nil
			}
		}
	}
}
