package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/shardline/shardline"
)

// EventHead is the kind of server-sent event whose data is a WatchedHead.
const EventHead = "head"

// WatchRequest is the body of POST /v1/watch.
type WatchRequest struct {
	Channels []string `json:"channels"`
	Preview  bool     `json:"preview,omitempty"`
	Online   bool     `json:"online,omitempty"`
	// PreviewBytes asks for previews of at most that size.
	PreviewBytes int `json:"preview_bytes,omitempty"`
	// Read has the heads up to which the user has read.
	Read []WatchedHead `json:"read,omitempty"`
}

// WatchedHead is a channel's newest record and its count of posts. An empty channel has seq 0 and no ID.
type WatchedHead struct {
	Channel string       `json:"channel"`
	Seq     uint64       `json:"seq"`
	ID      shardline.ID `json:"id,omitzero"`
	Posts   uint64       `json:"posts"`
	Ends    string       `json:"ends,omitempty"`
	Preview *Preview     `json:"preview,omitempty"`
}

// Preview is the start of a channel's newest post.
type Preview struct {
	ID   shardline.ID `json:"id"`
	Time time.Time    `json:"time"`
	User string       `json:"user"`
	// Text is the start of the payload if that is UTF-8. Otherwise Base64 is.
	Text      *string `json:"text,omitempty"`
	Base64    []byte  `json:"base64,omitempty"`
	Truncated bool    `json:"truncated"`
}

func previewOf(p *shardline.Preview) *Preview {
	if p == nil {
		return nil
	}
	preview := &Preview{ID: p.ID, Time: p.ID.Time(), User: p.User, Truncated: p.Truncated}
	if utf8.Valid(p.Payload) {
		preview.Text = new(string(p.Payload))
	} else {
		preview.Base64 = p.Payload
	}
	return preview
}

func (s *Server) watch(w http.ResponseWriter, r *http.Request) error {
	var request WatchRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	channels := slices.Compact(slices.Sorted(slices.Values(request.Channels)))
	if len(channels) == 0 {
		return problemf(CodeInvalid, "name at least one channel")
	}
	watch, err := s.peer.Watch(channels, shardline.WatchOptions{Preview: request.Preview, Online: request.Online, PreviewBytes: request.PreviewBytes})
	if err != nil {
		return err
	}
	defer watch.Close()
	if err := markRead(watch, request.Read, channels); err != nil {
		return err
	}
	first, open, err := awaitFirstChannel(r, watch, len(channels))
	if err != nil {
		return err
	}
	out := openStream(w, nil, s.OnFullBatch)
	defer out.close()
	for i, event := range first {
		out.watchEvent(event, i < len(first)-1)
	}
	for event, err := range watch.Events(r.Context()) {
		if err != nil {
			break
		}
		out.watchEvent(event, watch.Buffered())
		if event.Kind == shardline.EventDenied {
			if open--; open == 0 {
				break
			}
		}
	}
	return nil //nolint:nilerr // The client or the peer has gone, and the answer has begun.
}

func markRead(watch *shardline.Watch, read []WatchedHead, sortedChannels []string) error {
	markers, named := make([]shardline.Head, len(read)), make([]bool, len(sortedChannels))
	for i, head := range read {
		at, watched := slices.BinarySearch(sortedChannels, head.Channel)
		if !watched {
			return problemf(CodeInvalid, "read names %.140q, which is not among the channels", head.Channel)
		}
		if named[at] {
			return problemf(CodeInvalid, "read names %q twice", head.Channel)
		}
		named[at] = true
		markers[i] = shardline.Head{Channel: head.Channel, Seq: head.Seq, ID: head.ID, Posts: head.Posts, Ends: head.Ends}
	}
	return watch.Mark(markers...)
}

// awaitFirstChannel returns the events until a bridge has taken some channel, and how many channels those leave open.
func awaitFirstChannel(r *http.Request, watch *shardline.Watch, channels int) (first []shardline.WatchEvent, open int, err error) {
	// With attachWait it stays inside the 15 s within which every request is answered.
	const patience = 12 * time.Second
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	open = channels
	for event, err := range watch.Events(ctx) {
		first = append(first, event)
		switch {
		case err != nil || event.Kind == shardline.EventStatus:
		case event.Kind != shardline.EventDenied:
			return first, open, nil
		case open == 1:
			return nil, 0, event.Err
		default:
			open--
		}
	}
	return nil, 0, fmt.Errorf("%w: no bridge has taken the watch", shardline.ErrUnavailable)
}

// watchEvent writes an event, and holds it back for one write if more follow at once.
func (s *stream) watchEvent(event shardline.WatchEvent, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	notice := Notice{Channel: event.Channel, State: event.State}
	if event.Err != nil {
		notice.Detail = event.Err.Error()
	}
	if head := event.Head; event.Kind == shardline.EventHead || event.Kind == shardline.EventReset {
		s.write(string(event.Kind), false, WatchedHead{
			Channel: head.Channel, Seq: head.Seq, ID: head.ID, Posts: head.Posts, Ends: head.Ends, Preview: previewOf(event.Preview),
		})
	} else if event.Kind == shardline.EventOnline {
		s.write(string(event.Kind), false, ChannelCount{event.Channel, event.Online})
	} else {
		s.write(string(event.Kind), false, notice)
	}
	if more && s.pending().Len() < batchBytes {
		// The next event may yet be withdrawn, as a stall is when it ends, and a keep-alive then brings this one.
		const longestHold = 100 * time.Millisecond
		s.keepAlive.Reset(longestHold)
		return
	}
	s.flush()
	s.keepAlive.Reset(keepAliveTime)
}
