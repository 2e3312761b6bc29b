package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

// caller is a client that is about to meet a case of denials.txt.
type caller struct {
	*shardline.Peer
	outbox *shardline.Outbox
	// user is whose posts it makes, and as is that too if the peer is a backend's.
	user, as, channel string
	// own is a message of the user's, and others is not.
	own, others shardline.ID
	cursor      shardline.StateCursor
}

func (c *caller) options() []shardline.SendOption {
	if c.as == "" {
		return nil
	}
	return []shardline.SendOption{shardline.As(c.as)}
}

type publicCall struct {
	// takesAs is set if a backend can make it for a user, and stored if it is repeated until it is final.
	takesAs, stored bool
	// moderatesOnly is set if its grant never allows posting.
	moderatesOnly bool
	make          func(context.Context, *caller) error
}

var mood = shardline.StateKey{Name: "mood"}

var publicCalls = map[string]publicCall{
	"Send": {takesAs: true, make: func(ctx context.Context, c *caller) error {
		return errorOf(c.Send(ctx, c.channel, nil, c.options()...))
	}},
	"Outbox": {takesAs: true, stored: true, make: func(ctx context.Context, c *caller) error {
		post, err := c.outbox.Send(c.channel, nil, c.options()...)
		if err != nil {
			return err
		}
		return errorOf(post.Wait(ctx))
	}},
	"Delete": {takesAs: true, make: func(ctx context.Context, c *caller) error {
		return errorOf(c.Delete(ctx, c.channel, c.own, c.options()...))
	}},
	"Delete by a moderator": {moderatesOnly: true, make: func(ctx context.Context, c *caller) error {
		return errorOf(c.Delete(ctx, c.channel, c.others))
	}},
	"SetState": {takesAs: true, make: func(ctx context.Context, c *caller) error {
		return c.SetState(ctx, c.channel, mood, nil, c.options()...)
	}},
	"SetState of a shared entry": {moderatesOnly: true, make: func(ctx context.Context, c *caller) error {
		return c.SetState(ctx, c.channel, shardline.StateKey{Name: "topic", Shared: true}, nil)
	}},
	"ClearState": {takesAs: true, make: func(ctx context.Context, c *caller) error {
		return c.ClearState(ctx, c.channel, mood, c.options()...)
	}},
	"Signal": {takesAs: true, make: func(ctx context.Context, c *caller) error {
		return c.Signal(ctx, c.channel, nil, 0, c.options()...)
	}},
	"Heads":   {make: func(ctx context.Context, c *caller) error { return errorOf(c.Heads(ctx, []string{c.channel})) }},
	"Message": {make: func(ctx context.Context, c *caller) error { return errorOf(c.Message(ctx, c.channel, c.own)) }},
	"History": {make: func(ctx context.Context, c *caller) error {
		return firstError(c.History(ctx, shardline.Query{Channel: c.channel}).Messages())
	}},
	"State": {make: func(ctx context.Context, c *caller) error {
		return errorOf(c.State(ctx, shardline.StateQuery{Channel: c.channel}))
	}},
	"FollowState": {make: func(ctx context.Context, c *caller) error {
		return firstError(c.FollowState(ctx, shardline.StateQuery{Channel: c.channel}, c.cursor))
	}},
	"Presence": {make: func(ctx context.Context, c *caller) error { return errorOf(c.Presence(ctx, []string{"bob"})) }},
	"Subscribe": {make: func(ctx context.Context, c *caller) error {
		s, err := c.Subscribe(ctx, map[string]shardline.Position{c.channel: shardline.Start()})
		if err != nil {
			return err
		}
		defer s.Close()
		return awaitKind(s.Events(ctx), shardline.EventMessage, func(e shardline.Event) (shardline.EventKind, error) { return e.Kind, e.Err })
	}},
	"Watch": {make: func(ctx context.Context, c *caller) error {
		w, err := c.Watch([]string{c.channel}, shardline.WatchOptions{})
		if err != nil {
			return err
		}
		defer w.Close()
		return awaitKind(w.Events(ctx), shardline.EventHead, func(e shardline.WatchEvent) (shardline.EventKind, error) { return e.Kind, e.Err })
	}},
	"Listen": {make: func(ctx context.Context, c *caller) error {
		l, err := c.Listen(c.channel)
		if err != nil {
			return err
		}
		defer l.Close()
		return awaitKind(l.Events(ctx), shardline.EventSignalCount, func(e shardline.SignalEvent) (shardline.EventKind, error) { return e.Kind, e.Err })
	}},

	"POST messages":   overHTTP("POST /v1/messages?channel=$CHANNEL$AS", "hello", ""),
	"DELETE messages": overHTTP("DELETE /v1/messages?channel=$CHANNEL&id=$ID$AS", "", ""),
	"PUT state":       overHTTP("PUT /v1/state?channel=$CHANNEL&name=mood$AS", "fine", ""),
	"DELETE state":    overHTTP("DELETE /v1/state?channel=$CHANNEL&name=mood$AS", "", ""),
	"POST signals":    overHTTP("POST /v1/signals?channel=$CHANNEL$AS", "typing", ""),
	"GET messages":    overHTTP("GET /v1/messages?channel=$CHANNEL", "", ""),
	"GET state":       overHTTP("GET /v1/state?channel=$CHANNEL", "", ""),
	"POST heads":      overHTTP("POST /v1/heads", `{"channels":["$CHANNEL"]}`, ""),
	"POST presence":   overHTTP("POST /v1/presence", `{"users":["bob"]}`, ""),
	"GET changes":     overHTTP("GET /v1/state/changes?channel=$CHANNEL&after=$CURSOR", "", "event: entry"),
	"GET events":      overHTTP("GET /v1/events?channel=$CHANNEL&signals=true", "", "event: signal_count"),
	"POST watch":      overHTTP("POST /v1/watch", `{"channels":["$CHANNEL"],"online":true}`, "event: online"),
}

func errorOf[T any](_ T, err error) error { return err }

func firstError[T any](steps iter.Seq2[T, error]) error {
	for _, err := range steps {
		return err
	}
	return errors.New("it yields nothing")
}

func awaitKind[E any](events iter.Seq2[E, error], wanted shardline.EventKind, parts func(E) (shardline.EventKind, error)) error {
	for event, err := range events {
		switch kind, denial := parts(event); {
		case err != nil || kind == wanted:
			return err
		case kind == shardline.EventDenied:
			return denial
		}
	}
	return errors.New("there are no more events")
}

// overHTTP makes a request. A stream succeeds once it has brought some text.
func overHTTP(line, body, awaited string) publicCall {
	return publicCall{takesAs: strings.Contains(line, "$AS"), make: func(ctx context.Context, c *caller) error {
		as := ""
		if c.as != "" {
			as = "&user=" + c.as
		}
		fill := strings.NewReplacer("$CHANNEL", c.channel, "$AS", as, "$ID", c.own.String(), "$CURSOR", string(c.cursor)).Replace
		answer := serveHTTP(ctx, c.Peer, fill(line), strings.NewReader(fill(body)), func(text string) bool { return awaited != "" && strings.Contains(text, awaited) })
		switch text := answer.Body.String(); {
		case answer.Code == http.StatusForbidden || strings.Contains(text, "event: denied"):
			return &shardline.DeniedError{Reason: text}
		case answer.Code >= http.StatusTooManyRequests:
			return fmt.Errorf("%w: %s", shardline.ErrUnavailable, text)
		case answer.Code >= http.StatusMultipleChoices || !strings.Contains(text, awaited):
			return fmt.Errorf("%d: %s", answer.Code, text)
		}
		return nil
	}}
}

// serveHTTP returns when the answer is whole, or is enough.
func serveHTTP(ctx context.Context, peer *shardline.Peer, line string, body io.Reader, enough func(text string) bool) *httptest.ResponseRecorder {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	method, path, _ := strings.Cut(line, " ")
	request := httptest.NewRequestWithContext(ctx, method, "http://localhost"+path, body)
	request.Header.Set("Authorization", "Bearer token")
	server, answer := httpapi.New("token"), httptest.NewRecorder()
	server.Attach(peer)
	server.ServeHTTP(flushWatcher{answer, func() {
		if enough(answer.Body.String()) {
			hangUp()
		}
	}}, request)
	return answer
}

type flushWatcher struct {
	*httptest.ResponseRecorder
	flushed func()
}

func (w flushWatcher) Flush() { w.flushed() }
