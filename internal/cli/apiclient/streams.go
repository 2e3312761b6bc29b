package apiclient

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

const (
	readBytes = 256 << 10
	// maxLineBytes holds the largest payload with every byte escaped.
	maxLineBytes = 2 << 20
)

// ErrCutShort reports a history without its end line, or a stream of events that has ended.
var ErrCutShort = errors.New("the peer's answer was cut short")

// wholeLines never yields a last line that lacks its newline, since that may be half of one.
func wholeLines(r io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, readBytes), maxLineBytes)
	lines.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) })
	return lines
}

// History hands each message's JSON to take, which must not keep it. After an error, the end still has the gaps at the start.
func (c Client) History(ctx context.Context, query url.Values, take func(message []byte) error) (end httpapi.End, err error) {
	body, header, err := c.openWithHeader(ctx, http.MethodGet, "/v1/messages?"+query.Encode(), nil, "", "")
	if err != nil {
		return end, err
	}
	defer body.Close()
	if seq, err := strconv.ParseUint(header.Get(httpapi.ResetHeader), 10, 64); err == nil {
		end.Reset = &shardline.Cursor{Seq: seq}
	}
	end.ExpiredThrough, _ = strconv.ParseUint(header.Get(httpapi.ExpiredHeader), 10, 64)
	for lines := wholeLines(body); lines.Scan(); {
		if bytes.HasPrefix(lines.Bytes(), []byte(`{"end":`)) {
			err = json.Unmarshal(lines.Bytes(), &end)
			// Reading to the end lets the connection be used again.
			lines.Scan()
			return end, err
		}
		if err := take(lines.Bytes()); err != nil {
			return end, err
		}
	}
	return end, ErrCutShort
}

// Event is one server-sent event. ID is empty unless the event moves the stream's place.
type Event struct {
	Kind, ID string
	Data     []byte
}

// Events is an open stream of events.
type Events struct {
	// OnIdle, if set, is called when all that has arrived is used up.
	OnIdle func()

	body  io.ReadCloser
	lines *bufio.Scanner
	data  []byte
}

// Events opens a stream. With a lastEventID it resumes one of the same channels.
func (c Client) Events(ctx context.Context, query url.Values, lastEventID string) (*Events, error) {
	return c.stream(ctx, "/v1/events?"+query.Encode(), lastEventID)
}

// Tail opens a stream of every channel. With a lastEventID it resumes one.
func (c Client) Tail(ctx context.Context, query url.Values, lastEventID string) (*Events, error) {
	return c.stream(ctx, "/v1/tail?"+query.Encode(), lastEventID)
}

func (c Client) stream(ctx context.Context, path, lastEventID string) (*Events, error) {
	body, err := c.open(ctx, http.MethodGet, path, nil, "Last-Event-ID", lastEventID)
	if err != nil {
		return nil, err
	}
	return ReadEvents(body), nil
}

// ReadEvents reads the events in an answer's body.
func ReadEvents(body io.ReadCloser) *Events {
	e := &Events{body: body}
	e.lines = wholeLines(readerFunc(func(p []byte) (int, error) {
		if e.OnIdle != nil {
			e.OnIdle()
		}
		return body.Read(p)
	}))
	return e
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// Close ends the stream.
func (e *Events) Close() error { return e.body.Close() }

// Next waits for an event, whose Data is valid until the next call.
func (e *Events) Next() (event Event, err error) {
	for e.lines.Scan() {
		line := e.lines.Bytes()
		if len(line) == 0 && event.Kind != "" {
			return event, nil
		} else if len(line) == 0 {
			// An id without an event is none of the next one's.
			event.ID = ""
		}
		switch field, value, _ := bytes.Cut(line, []byte(": ")); string(field) {
		case "event":
			event.Kind = string(value)
		case "id":
			event.ID = string(value)
		case "data":
			e.data = append(e.data[:0], value...)
			event.Data = e.data
		}
	}
	return Event{}, ErrCutShort
}
