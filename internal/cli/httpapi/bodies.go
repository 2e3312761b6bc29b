package httpapi

import (
	"encoding/json"
	"time"

	"github.com/shardline/shardline"
)

// Ack is the answer to a send that was saved.
type Ack struct {
	ID      shardline.ID `json:"id"`
	Channel string       `json:"channel"`
	Seq     uint64       `json:"seq"`
	SavedBy []string     `json:"saved_by"`
}

// Message is a line of history, and the data of a message event.
type Message struct {
	ID      shardline.ID       `json:"id"`
	Channel string             `json:"channel"`
	Seq     uint64             `json:"seq"`
	Time    time.Time          `json:"time"`
	Sender  shardline.Identity `json:"sender"`
	User    string             `json:"user"`
	Key     string             `json:"key"`
	// FirstID is set only on a recovered post. See shardline.Message.
	FirstID shardline.ID `json:"first_id,omitzero"`
	// Text is the payload if that is UTF-8. Otherwise Base64 is.
	Text   *string `json:"text,omitempty"`
	Base64 []byte  `json:"base64,omitempty"`
	// With either of these there is no payload. See shardline.Message.
	Deleted bool         `json:"deleted,omitempty"`
	Lost    bool         `json:"lost,omitempty"`
	Deletes shardline.ID `json:"deletes,omitzero"`
}

// End is the last line of a history that is whole.
type End struct {
	End            bool              `json:"end"`
	More           bool              `json:"more"`
	CompleteUntil  time.Time         `json:"complete_until"`
	ExpiredThrough uint64            `json:"expired_through,omitempty"`
	Reset          *shardline.Cursor `json:"reset,omitempty"`
}

// HeadsRequest is the body of POST /v1/heads.
type HeadsRequest struct {
	Channels []string `json:"channels"`
}

// Heads is the answer to POST /v1/heads, in the request's order.
type Heads struct {
	Heads []Head `json:"heads"`
}

// Head is a channel's newest message. An empty channel has seq 0 and no ID.
type Head struct {
	Channel string       `json:"channel"`
	Seq     uint64       `json:"seq"`
	ID      shardline.ID `json:"id,omitzero"`
	Posts   uint64       `json:"posts"`
	// Problem stands in place of the others, if the channel is denied or has no answer.
	Problem *Problem `json:"problem,omitempty"`
}

// MarshalJSON leaves out the seq of a head that failed, which could pass for an empty channel's.
func (h Head) MarshalJSON() ([]byte, error) {
	if h.Problem != nil {
		return json.Marshal(map[string]any{"channel": h.Channel, "problem": h.Problem})
	}
	type plain Head
	return json.Marshal(plain(h))
}

// EventsRequest is the body of POST /v1/events.
type EventsRequest struct {
	Channels []From `json:"channels"`
	Signals  bool   `json:"signals,omitempty"`
}

// From says where one channel's events start. With only Channel set, that is now.
type From struct {
	Channel string `json:"channel"`
	// After is a message ID, or "start".
	After  *string      `json:"after,omitempty"`
	Last   *int         `json:"last,omitempty"`
	Cursor *GivenCursor `json:"cursor,omitempty"`
	// Seen is the ID of one of this channel's own messages, and so stands for its cursor.
	Seen *shardline.ID `json:"seen,omitempty"`
	// Newest is the most messages that a catch-up brings, after a gap event for the rest.
	Newest int `json:"newest,omitempty"`
}

// GivenCursor is a cursor in a request. One that has lost its fields must not pass for the channel's start.
type GivenCursor struct {
	Seq    *uint64 `json:"seq"`
	Epoch  uint32  `json:"epoch"`
	TimeMs int64   `json:"time_ms,omitempty"`
	Ends   string  `json:"ends,omitempty"`
}

// The kinds of server-sent event.
const (
	EventReady    = "ready"
	EventMessage  = "message"
	EventDeleted  = "deleted"
	EventCaughtUp = "caught_up"
	EventProgress = "progress"
	EventReset    = "reset"
	EventExpired  = "expired"
	EventGap      = "gap"
	EventStatus   = "status"
	EventDenied   = "denied"
	EventStalled  = "stalled"
	EventResumed  = "resumed"
)

// Notice is the data of every event but a message. Each kind sets only some fields.
type Notice struct {
	Channel string                      `json:"channel,omitempty"`
	Cursors map[string]shardline.Cursor `json:"cursors,omitempty"`
	Cursor  *shardline.Cursor           `json:"cursor,omitempty"`
	Skipped uint64                      `json:"skipped,omitempty"`
	// Shard and Through are a tail's.
	Shard   *int         `json:"shard,omitempty"`
	Through shardline.ID `json:"through,omitzero"`
	*shardline.Progress
	State  shardline.State `json:"state,omitempty"`
	Detail string          `json:"detail,omitempty"`
}
