package httpapi

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
)

// The kinds of server-sent event whose data are a StateEntry and a StateCount.
const (
	EventEntry = "entry"
	EventCount = "count"
)

// StateEntry is an entry of a channel's state. A shared one has no user, and one that has been cleared no value.
type StateEntry struct {
	Name   string       `json:"name"`
	User   string       `json:"user"`
	About  shardline.ID `json:"about,omitzero"`
	Shared bool         `json:"shared,omitempty"`
	// Text is the value if that is UTF-8. Otherwise Base64 is.
	Text    *string `json:"text,omitempty"`
	Base64  []byte  `json:"base64,omitempty"`
	Cleared bool    `json:"cleared,omitempty"`
}

// StateChange is a write to an entry, in a tail or an export.
type StateChange struct {
	ID      shardline.ID       `json:"id"`
	Channel string             `json:"channel"`
	Time    time.Time          `json:"time"`
	Sender  shardline.Identity `json:"sender"`
	StateEntry
	// By wrote a shared entry.
	By       string       `json:"by,omitempty"`
	Key      string       `json:"key"`
	FirstID  shardline.ID `json:"first_id,omitzero"`
	Deletes  shardline.ID `json:"deletes,omitzero"`
	NameHash string       `json:"name_hash,omitempty"`
}

// StateCount says how many entries have a name.
type StateCount struct {
	Name  string       `json:"name"`
	About shardline.ID `json:"about,omitzero"`
	Count int          `json:"count"`
}

// StateEnd is the last line of a whole read.
type StateEnd struct {
	End    bool                  `json:"end"`
	Cursor shardline.StateCursor `json:"cursor"`
}

func entryOf(e shardline.StateEntry) StateEntry {
	entry := StateEntry{Name: e.Name, User: e.User, About: e.About, Shared: e.Shared, Cleared: e.Cleared}
	if !utf8.Valid(e.Value) {
		entry.Base64 = e.Value
	} else if !e.Cleared {
		entry.Text = new(string(e.Value))
	}
	return entry
}

func (p *params) flag(name string) bool {
	if value := p.one(name); p.Has(name) && value != "true" && value != "false" {
		p.failf("%s: %.40q is neither true nor false", name, value)
	}
	return p.Get(name) == "true"
}

// messages reads IDs that are given one by one, or with commas between them. The zero ID would stand for no message.
func (p *params) messages(name string) (ids []shardline.ID) {
	for _, list := range p.Values[name] {
		for text := range strings.SplitSeq(list, ",") {
			id, err := shardline.ParseID(text)
			if ids = append(ids, id); err != nil {
				p.failf("%s: %v", name, err)
			} else if id.Seq() == 0 {
				p.failf("%s: no message has the ID %v", name, id)
			}
		}
	}
	return ids
}

func (s *Server) writeState(w http.ResponseWriter, r *http.Request) error {
	p := parseParams(r.URL.RawQuery, "channel", "name", "about", "shared", "user")
	channel, key := p.one("channel"), shardline.StateKey{Name: p.one("name"), Shared: p.flag("shared")}
	if about := p.messages("about"); len(about) > 1 {
		p.failf("an entry can be about only one message")
	} else if len(about) == 1 {
		key.About = about[0]
	}
	sendKey := cmp.Or(r.Header.Get("Idempotency-Key"), rand.Text())
	options := append(sendOptions(p, r), shardline.WithKey(sendKey))
	if p.err != nil {
		return p.err
	}
	value, err := readBody(w, r, shardline.MaxValueBytes)
	switch {
	case err != nil:
		return err
	case r.Method == http.MethodDelete:
		err = s.peer.ClearState(r.Context(), channel, key, options...)
	default:
		err = s.peer.SetState(r.Context(), channel, key, value, options...)
	}
	if err != nil {
		return problemOfSend(err, sendKey)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (p *params) stateQuery() shardline.StateQuery {
	if p.Has("user") && p.one("user") == "" {
		p.failf("user is empty")
	}
	return shardline.StateQuery{
		Channel: p.one("channel"), Prefix: p.one("prefix"), About: p.messages("about"),
		User: p.one("user"), Shared: p.flag("shared"), Count: p.flag("count"), Expand: p.one("expand"), Author: p.flag("author"),
	}
}

func (s *Server) readState(w http.ResponseWriter, r *http.Request) error {
	p := parseParams(r.URL.RawQuery, "channel", "prefix", "user", "shared", "count", "expand", "author", "about")
	query := p.stateQuery()
	if p.err != nil {
		return p.err
	}
	batch := newBatch()
	defer batches.Put(batch)
	w.Header().Set("Content-Type", "application/x-ndjson")
	end := StateEnd{End: true}
	for page, err := range s.peer.StatePages(r.Context(), query) {
		if err != nil && end.Cursor == "" {
			return err
		} else if err != nil {
			// As in history, the client gets whole lines, no end line and a broken transfer.
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
		for _, count := range page.Counts {
			encodeLine(batch, StateCount(count))
		}
		for _, entry := range page.Entries {
			encodeLine(batch, entryOf(entry))
		}
		_, _ = batch.WriteTo(w)
		end.Cursor = page.Cursor
	}
	encodeLine(batch, end)
	_, _ = batch.WriteTo(w)
	return nil
}

func (s *Server) followState(w http.ResponseWriter, r *http.Request) error {
	p := parseStreamParams(r, "channel", "prefix", "user", "shared", "count", "expand", "author", "after")
	query := p.stateQuery()
	cursor := shardline.StateCursor(cmp.Or(lastEventID(r), p.one("after")))
	if cursor == "" {
		p.failf("after must be the cursor of a GET /v1/state")
	}
	if p.err != nil {
		return p.err
	}
	var out *stream
	for changes, err := range s.peer.FollowState(r.Context(), query, cursor) {
		_, denied := errors.AsType[*shardline.DeniedError](err)
		reset := errors.Is(err, shardline.ErrStateReset)
		if out == nil && err != nil && !reset {
			return err
		} else if out == nil {
			out = openStream(w, func(id []byte) []byte { return append(id, cursor...) }, s.OnFullBatch)
			defer out.close()
			out.notice(EventReady, true, Notice{})
		}
		switch {
		case reset:
			out.notice(EventReset, false, Notice{Channel: query.Channel, Detail: err.Error()})
		case denied:
			out.notice(EventDenied, false, Notice{Channel: query.Channel, Detail: err.Error()})
		case err == nil:
			out.changes(changes, &cursor)
		}
	}
	return nil
}

func (s *stream) notice(kind string, withID bool, notice Notice) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write(kind, withID, notice)
	s.flush()
}

// changes moves the stream's cursor. Only the last event has the new one, so a client that is cut off among them gets them all again.
// An id without an event comes first, by which that client is also reset if a rollback loses what it has had of them.
func (s *stream) changes(changes shardline.ChannelState, cursor *shardline.StateCursor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(changes.Counts)+len(changes.Entries) > 1 {
		// The peer has checked both.
		from, _ := chain.ParseID(string(*cursor))
		to, _ := chain.ParseID(string(changes.Cursor))
		fmt.Fprintf(s.pending(), "id: %v\n\n", chain.NewID(to.Stamp(), from.Shard(), from.Epoch(), from.Seq()))
	}
	*cursor = changes.Cursor
	for i, count := range changes.Counts {
		s.write(EventCount, len(changes.Entries) == 0 && i == len(changes.Counts)-1, StateCount(count))
	}
	for i, entry := range changes.Entries {
		s.write(EventEntry, i == len(changes.Entries)-1, entryOf(entry))
	}
	s.flush()
}
