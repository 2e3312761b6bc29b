package load

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/record"
)

// rewatchGap is the wait between a watcher's connections.
const rewatchGap = 500 * time.Millisecond

// watcher is a client that can watch. It connects once, and returns when that connection ends.
type watcher interface {
	watch(ctx context.Context, channels []string, take func(kind string, head watchedHead)) error
}

// watchedHead is the data of a watch's event, as the HTTP API gives it.
type watchedHead struct {
	Channel, ID string
	Seq, Posts  uint64
	Preview     *watchedPreview
}

type watchedPreview struct {
	ID, User, Text string
	Base64         []byte
	Truncated      bool
}

func (h watchedHead) recorded() record.Watched {
	head := record.Watched{Channel: h.Channel, At: record.Now(), Seq: h.Seq, ID: h.ID, Posts: h.Posts}
	if p := h.Preview; p != nil {
		if head.Preview = (&record.Preview{ID: p.ID, User: p.User}); !p.Truncated {
			head.Preview.Digest = record.Digest(append(p.Base64, p.Text...))
		}
	}
	return head
}

// startWatchers starts one that stays on every peer, one that roams, and the stranger's.
func (l *Load) startWatchers() {
	repeat := func(visit func(*rand.Rand)) {
		l.spawn(&l.listeners, func(random *rand.Rand) {
			for visit(random); pause(l.listening, rewatchGap); {
				visit(random)
			}
		})
	}
	for _, peer := range l.Peers {
		repeat(func(*rand.Rand) { peer.watchOnce(l.listening, record.Watch{Channels: l.Channels}, l.Out) })
	}
	repeat(func(random *rand.Rand) {
		visit, leave := context.WithTimeout(l.listening, about(random, time.Second))
		defer leave()
		pick(random, l.Peers).watchOnce(visit, record.Watch{Channels: l.Channels}, l.Out)
	})
	if l.Stranger != nil {
		repeat(func(*rand.Rand) {
			l.Stranger.watchOnce(l.listening, record.Watch{Channels: l.Channels, Forbidden: true}, l.Out)
		})
	}
}

// watchOnce records a watch until ctx ends, the connection does, or every channel is denied.
func (p *Peer) watchOnce(ctx context.Context, w record.Watch, out *record.Writer) {
	client, can := p.client.(watcher)
	if !can {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.Peer, w.Began, w.Denied = p.Name, record.Now(), map[string]record.Time{}
	conclude(ctx, &w.Call, client.watch(ctx, w.Channels, func(kind string, head watchedHead) {
		switch kind {
		case "head":
			w.Heads = append(w.Heads, head.recorded())
		case record.EventDenied:
			if w.Denied[head.Channel] = record.Now(); len(w.Denied) == len(w.Channels) {
				cancel()
			}
		}
	}))
	out.Write(record.Entry{Watch: &w})
}

func (l library) watch(ctx context.Context, channels []string, take func(string, watchedHead)) error {
	watch, err := l.peer.Watch(channels, shardline.WatchOptions{Preview: true})
	if err != nil {
		return problemOf(err)
	}
	defer watch.Close()
	for event, err := range watch.Events(ctx) {
		if err != nil {
			return problemOf(err)
		}
		head := watchedHead{Channel: event.Channel, Seq: event.Head.Seq, Posts: event.Head.Posts}
		if !event.Head.ID.IsZero() {
			head.ID = event.Head.ID.String()
		}
		if p := event.Preview; p != nil {
			head.Preview = &watchedPreview{ID: p.ID.String(), User: p.User, Base64: slices.Clip(p.Payload), Truncated: p.Truncated}
		}
		take(string(event.Kind), head)
	}
	return errCutShort
}

func (c *httpClient) watch(ctx context.Context, channels []string, take func(string, watchedHead)) error {
	request, err := json.Marshal(map[string]any{"channels": channels, "preview": true})
	if err != nil {
		return err
	}
	body, err := c.do(ctx, http.MethodPost, "/v1/watch", nil, request)
	if err != nil {
		return err
	}
	defer body.Close()
	lines, kind := bufio.NewScanner(body), ""
	for lines.Scan() {
		switch name, value, _ := strings.Cut(lines.Text(), ": "); name {
		case "event":
			kind = value
		case "data":
			var head watchedHead
			if err := json.Unmarshal([]byte(value), &head); err != nil {
				return err
			}
			take(kind, head)
		}
	}
	return errors.Join(errCutShort, lines.Err())
}

func (p *Phone) watch(ctx context.Context, channels []string, take func(string, watchedHead)) error {
	process, name := p.process.Load(), rand.Uint32()
	err := process.Ask(phone.Request{"kind": "watch", "name": name, "channels": channels}, func(text []byte) (bool, error) {
		var event struct {
			watchedHead
			Kind, Detail string
		}
		if err := json.Unmarshal(text, &event); err != nil || event.Kind == "failed" {
			return true, errors.Join(err, errors.New(event.Detail))
		}
		take(event.Kind, event.watchedHead)
		return false, nil
	})(ctx)
	// A phone that is suspended answers only later.
	go ask(process, phone.Request{"kind": "unwatch", "name": name}, func(reply) {})(context.Background()) //nolint:errcheck // It may have died.
	return err
}
