package httpapi

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/shardline/shardline"
)

// tail lets Last-Event-ID win, since a client that reconnects repeats its first request.
func (s *Server) tail(w http.ResponseWriter, r *http.Request) error {
	p := parseStreamParams(r, "after", "state", "state_prefix", "state_except")
	after, options := p.one("after"), p.tailOptions()
	if p.err != nil {
		return p.err
	}
	if p.Has("after") && after == "" {
		return problemf(CodeInvalid, "after is empty")
	}
	tail, err := s.peer.Tail(r.Context(), shardline.TailCursor(cmp.Or(lastEventID(r), after)), options...)
	if err != nil {
		return err
	}
	defer tail.Close()
	out := openStream(w, func(dst []byte) []byte { return append(dst, tail.Cursor()...) }, s.OnFullBatch)
	defer out.close()
	out.tailEvent(shardline.TailEvent{Kind: EventReady}, false)
	for event, err := range tail.Events(r.Context()) {
		if denial, ok := errors.AsType[*shardline.DeniedError](err); ok {
			event = shardline.TailEvent{Kind: shardline.EventDenied, Err: denial}
		}
		out.tailEvent(event, tail.Buffered())
	}
	return nil
}

func (p *params) tailOptions() []shardline.TailOption {
	filter := shardline.StateFilter{Prefix: p.one("state_prefix"), Except: p.Values["state_except"]}
	if p.flag("state") {
		return []shardline.TailOption{shardline.WithState(filter)}
	}
	if p.Has("state_prefix") || p.Has("state_except") {
		p.failf("state_prefix and state_except need state=true")
	}
	return nil
}

// tailEvent is event for a tail.
func (s *stream) tailEvent(event shardline.TailEvent, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch kind := string(event.Kind); event.Kind {
	case shardline.EventMessage:
		s.message(event.Message)
	case shardline.EventState:
		s.pending().Write(append(AppendStateChange(s.head(kind, true), event.Change), '\n'))
	case shardline.EventStateExpired:
		s.write(kind, false, Notice{Shard: new(event.Shard), Through: event.Through})
	case EventReady, shardline.EventCaughtUp:
		s.write(kind, true, Notice{})
	case shardline.EventReset, shardline.EventExpired:
		s.write(kind, true, Notice{Shard: new(event.Shard), Through: event.Through})
	case shardline.EventProgress:
		s.write(kind, false, Notice{Progress: new(event.Progress)})
	case shardline.EventStalled:
		s.write(kind, false, Notice{Shard: new(event.Shard), Detail: event.Err.Error()})
	case shardline.EventResumed:
		s.write(kind, false, Notice{Shard: new(event.Shard)})
	case shardline.EventDenied:
		s.write(kind, false, Notice{Detail: event.Err.Error()})
	}
	if !more || s.pending().Len() >= batchBytes {
		s.flush()
	}
}
