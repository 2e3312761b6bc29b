package httpapi

import (
	"context"
	"net/http"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline"
)

// Signal is the data of a signal event. An empty text withdraws the user's last.
type Signal struct {
	Channel string `json:"channel"`
	User    string `json:"user"`
	// Text is the payload if that is UTF-8. Otherwise Base64 is.
	Text       *string `json:"text,omitempty"`
	Base64     []byte  `json:"base64,omitempty"`
	LifetimeMs int64   `json:"lifetime_ms"`
}

// ChannelCount is the data of a signal_count or an online event.
type ChannelCount struct {
	Channel string `json:"channel"`
	Count   int    `json:"count"`
}

// EventSignalsStalled is apart from EventStalled, since the channel's messages may well flow.
const EventSignalsStalled = "signals_stalled"

func (s *Server) signal(w http.ResponseWriter, r *http.Request) error {
	p := parseParams(r.URL.RawQuery, "channel", "user", "lifetime_ms")
	channel, options, lifetimeMs := p.one("channel"), p.actingFor(), int64(p.number("lifetime_ms", 1))
	if most := shardline.MaxSignalLifetime.Milliseconds(); lifetimeMs > most {
		p.failf("lifetime_ms: %d is over the limit of %d", lifetimeMs, most)
	}
	if p.err != nil {
		return p.err
	}
	payload, err := readBody(w, r, shardline.MaxSignalBytes)
	if err != nil {
		return err
	}
	if err := s.peer.Signal(r.Context(), channel, payload, time.Duration(lifetimeMs)*time.Millisecond, options...); err != nil {
		return err
	}
	w.WriteHeader(http.StatusAccepted)
	return nil
}

// listenerFor returns nil for a stream without signals.
func (s *Server) listenerFor(request EventsRequest, channels []string) (listener *shardline.Listener, err error) {
	if request.Signals {
		listener, err = s.peer.Listen(channels...)
	}
	return listener, err
}

// addSignals writes a listener's events beside the stream's own, until the returned function is called.
func (s *stream) addSignals(ctx context.Context, listener *shardline.Listener) (stop func()) {
	var writing sync.WaitGroup
	writing.Go(func() {
		for event, err := range listener.Events(ctx) {
			if err == nil {
				s.signalEvent(listener, event)
			}
		}
	})
	return func() {
		listener.Close()
		writing.Wait()
	}
}

// signalEvent leaves denials to the stream's subscription, so it listens again to a channel that that still has.
func (s *stream) signalEvent(listener *shardline.Listener, event shardline.SignalEvent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch event.Kind {
	case shardline.EventSignal:
		signal := Signal{Channel: event.Channel, User: event.User, Base64: event.Payload, LifetimeMs: event.Lifetime.Milliseconds()}
		if utf8.Valid(event.Payload) {
			signal.Text, signal.Base64 = new(string(event.Payload)), nil
		}
		s.write(string(event.Kind), false, signal)
	case shardline.EventSignalCount:
		s.write(string(event.Kind), false, ChannelCount{event.Channel, event.Count})
	case shardline.EventDenied:
		if s.denied[event.Channel] {
			break
		}
		if err := listener.Add(event.Channel); err != nil {
			s.write(EventSignalsStalled, false, Notice{Channel: event.Channel, Detail: err.Error()})
		}
	case shardline.EventStalled:
		s.write(EventSignalsStalled, false, Notice{Channel: event.Channel, Detail: event.Err.Error()})
	}
	s.flush()
}
