package httpapi

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"github.com/shardline/shardline"
)

// keepAliveTime is the longest that a stream stays silent.
const keepAliveTime = 15 * time.Second

// stream writes server-sent events. A failed write cancels the request's context, which ends them.
type stream struct {
	// mu is shared with the keep-alive timer.
	mu       sync.Mutex
	w        http.ResponseWriter
	batch    *bytes.Buffer
	appendID func([]byte) []byte
	// mark is nil in a tail.
	mark        *bookmark
	keepAlive   *time.Timer
	onFullBatch func()
	// denied are the channels that have left the stream.
	denied map[string]bool
	// looking and lookedAt are about the look for a newer level.
	looking  bool
	lookedAt time.Time
}

func openStream(w http.ResponseWriter, appendID func([]byte) []byte, onFullBatch func()) *stream {
	beginEvents(w)
	s := &stream{w: w, appendID: appendID, onFullBatch: onFullBatch, denied: map[string]bool{}}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepAlive = time.AfterFunc(keepAliveTime, s.comment)
	return s
}

func (s *stream) comment() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.w != nil {
		s.pending().WriteString(":\n\n")
		s.flush()
		s.keepAlive.Reset(keepAliveTime)
	}
}

func (s *stream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keepAlive.Stop()
	s.flush()
	s.w = nil
}

// ready carries an id, so that a client cut off before its first message still misses nothing.
func (s *stream) ready(cursors map[string]shardline.Cursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write(EventReady, true, Notice{Cursors: cursors})
	s.flush()
}

// event writes an event, and holds it back for one write if more follow at once.
func (s *stream) event(event shardline.Event, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch channel := event.Channel; event.Kind {
	case shardline.EventMessage:
		s.mark.set(channel, event.Message.Cursor())
		s.message(event.Message)
	case shardline.EventReset:
		s.mark.set(channel, event.Cursor)
		s.write(EventReset, true, Notice{Channel: channel, Cursor: new(event.Cursor)})
	case shardline.EventExpired:
		s.mark.set(channel, event.Cursor)
		s.write(EventExpired, true, Notice{Channel: channel, Cursor: new(event.Cursor)})
	case shardline.EventGap:
		s.mark.set(channel, event.Cursor)
		s.write(EventGap, true, Notice{Channel: channel, Cursor: new(event.Cursor), Skipped: event.Skipped})
	case shardline.EventResumed:
		s.mark.set(channel, event.Cursor)
		s.write(EventResumed, true, Notice{Channel: channel, Cursor: new(event.Cursor)})
	case shardline.EventStalled:
		s.write(EventStalled, false, Notice{Channel: channel, Detail: event.Err.Error()})
	case shardline.EventCaughtUp:
		s.write(EventCaughtUp, false, Notice{Channel: channel})
	case shardline.EventProgress:
		s.write(EventProgress, false, Notice{Progress: new(event.Progress)})
	case shardline.EventStatus:
		s.write(EventStatus, false, Notice{State: event.State})
	case shardline.EventDenied:
		s.denied[channel] = true
		s.write(EventDenied, false, Notice{Channel: channel, Detail: event.Err.Error()})
	}
	if !more || s.pending().Len() >= batchBytes {
		s.flush()
	}
}

func (s *stream) message(message shardline.Message) {
	kind := EventMessage
	if !message.Deletes.IsZero() {
		kind = EventDeleted
	}
	s.pending().Write(append(AppendMessage(s.head(kind, true), message), '\n'))
}

// head returns an event up to its data, in the batch's spare room.
func (s *stream) head(kind string, moved bool) []byte {
	head := append(append(s.pending().AvailableBuffer(), "event: "...), kind...)
	if moved {
		head = s.appendID(append(head, "\nid: "...))
	}
	return append(head, "\ndata: "...)
}

func (s *stream) write(kind string, moved bool, data any) {
	batch := s.pending()
	batch.Write(s.head(kind, moved))
	encodeLine(batch, data)
	batch.WriteByte('\n')
}

// pending returns the unwritten events. An idle stream holds no buffer.
func (s *stream) pending() *bytes.Buffer {
	if s.batch == nil {
		s.batch = newBatch()
	}
	return s.batch
}

func (s *stream) flush() {
	if s.pending().Len() >= batchBytes {
		s.onFullBatch()
	}
	_, _ = s.pending().WriteTo(s.w)
	_ = http.NewResponseController(s.w).Flush()
	batches.Put(s.batch)
	s.batch = nil
}
