package httpapi

import (
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/shardline/shardline"
)

func (s *Server) eventsByQuery(w http.ResponseWriter, r *http.Request) error {
	p := parseStreamParams(r, "channel", "after", "last", "newest", "signals")
	request := EventsRequest{Signals: p.flag("signals")}
	var from From
	if p.Has("after") {
		from.After = new(p.one("after"))
	}
	if p.Has("last") {
		from.Last = new(p.number("last", 0))
	}
	if p.Has("newest") {
		from.Newest = p.number("newest", 1)
	}
	if p.err != nil {
		return p.err
	}
	for _, from.Channel = range slices.Compact(slices.Sorted(slices.Values(p.Values["channel"]))) {
		request.Channels = append(request.Channels, from)
	}
	return s.events(w, r, request)
}

func (s *Server) eventsByBody(w http.ResponseWriter, r *http.Request) error {
	if p := parseStreamParams(r); p.err != nil {
		return p.err
	}
	var request EventsRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	return s.events(w, r, request)
}

func (f From) position() (position shardline.Position, err error) {
	switch {
	case f.Newest < 0:
		return position, problemf(CodeInvalid, "newest is negative")
	case f.Seen != nil && (f.After != nil || f.Last != nil || f.Cursor != nil):
		return position, problemf(CodeInvalid, "channel %.40q has seen beside after, last or cursor", f.Channel)
	case f.Seen != nil:
		return shardline.At(shardline.CursorAt(*f.Seen)), nil
	case f.After != nil && (f.Last != nil || f.Cursor != nil), f.Last != nil && f.Cursor != nil:
		return position, problemf(CodeInvalid, "channel %.40q has more than one of after, last and cursor", f.Channel)
	case f.Cursor != nil && f.Cursor.Seq == nil:
		return position, problemf(CodeInvalid, "the cursor of channel %.40q has no seq", f.Channel)
	case f.Cursor != nil:
		return shardline.At(shardline.Cursor{Seq: *f.Cursor.Seq, Epoch: f.Cursor.Epoch, TimeMs: f.Cursor.TimeMs, Ends: f.Cursor.Ends}), nil
	case f.Last != nil && *f.Last < 0:
		return position, problemf(CodeInvalid, "last is negative")
	case f.Last != nil:
		return shardline.Last(*f.Last), nil
	case f.After == nil:
		return shardline.Now(), nil
	case *f.After == "start":
		return shardline.Start(), nil
	}
	id, err := shardline.ParseID(*f.After)
	if err != nil {
		return position, problemf(CodeInvalid, "after: %v", err)
	}
	return shardline.AfterID(id), nil
}

// sharedAfter returns the ID after which all the channels begin, if there is one.
func (r EventsRequest) sharedAfter() (id shardline.ID, shared bool) {
	first := r.Channels[0].After
	if slices.ContainsFunc(r.Channels, func(from From) bool { return from.After == nil || *from.After != *first }) {
		return id, false
	}
	id, err := shardline.ParseID(*first)
	return id, err == nil
}

// startingPlaces lets Last-Event-ID win, since a client that reconnects repeats its first request.
func (s *Server) startingPlaces(ctx context.Context, request EventsRequest, lastEventID string) (map[string]shardline.Position, *bookmark, error) {
	if len(request.Channels) == 0 {
		return nil, nil, problemf(CodeInvalid, "name at least one channel")
	}
	positions := map[string]shardline.Position{}
	for _, from := range request.Channels {
		if _, repeated := positions[from.Channel]; repeated {
			return nil, nil, problemf(CodeInvalid, "channel %.40q is named twice", from.Channel)
		}
		position, err := from.position()
		if err != nil {
			return nil, nil, err
		}
		positions[from.Channel] = position
	}
	mark := newBookmark(slices.Sorted(maps.Keys(positions)))
	if lastEventID == "" {
		return positions, mark, nil
	}
	if err := mark.parse(lastEventID, positions); err != nil {
		return nil, nil, err
	}
	if mark.homes != 0 && mark.homes != mark.homesDigest(s.peer.Home) {
		return nil, nil, problemf(CodeInvalid, "Last-Event-ID is from a network with another number of shards: resume each channel from its own cursor")
	}
	if err := mark.resetLevelsFromBeforeAnImport(ctx, s.peer); err != nil {
		return nil, nil, err
	}
	for i, channel := range mark.channels {
		positions[channel] = mark.position(i, s.peer.Home)
	}
	return positions, mark, nil
}

func (s *Server) events(w http.ResponseWriter, r *http.Request, request EventsRequest) error {
	resumeAt := lastEventID(r)
	positions, mark, err := s.startingPlaces(r.Context(), request, resumeAt)
	if err != nil {
		return err
	}
	for _, from := range request.Channels {
		positions[from.Channel] = positions[from.Channel].Newest(from.Newest)
	}
	after, levelled := request.sharedAfter()
	var earlier []shardline.Head
	if levelled = levelled && resumeAt == "" && len(positions) > fewChannels; levelled {
		// A channel that fails has no head, and keeps its cursor.
		ctx, cancel := context.WithTimeout(r.Context(), startLevelWait)
		earlier, _ = s.peer.Heads(ctx, mark.channels)
		cancel()
	}
	subscription, err := s.peer.Subscribe(r.Context(), positions)
	if err != nil {
		return err
	}
	defer subscription.Close()
	if levelled {
		mark.startAfter(after, s.peer.Home, subscription.Ends)
		mark.lowerStart(after, earlier, subscription.Cursors(), s.peer.Home)
	}
	if len(positions) > fewChannels {
		mark.homes = mark.homesDigest(s.peer.Home)
	}
	mark.begin(positions, subscription.Positions())
	listener, err := s.listenerFor(request, mark.channels)
	if err != nil {
		return err
	}
	out := openStream(w, mark.appendText, s.OnFullBatch)
	out.mark = mark
	defer out.close()
	out.ready(subscription.Cursors())
	if listener != nil {
		defer out.addSignals(r.Context(), listener)()
	}
	open := len(positions)
	for event, err := range subscription.Events(r.Context()) {
		if err != nil {
			break
		}
		out.event(event, subscription.Buffered())
		out.keepLevel(r.Context(), s.peer, subscription.Buffered())
		if event.Kind == shardline.EventDenied {
			if listener != nil {
				listener.Remove(event.Channel)
			}
			if open--; open == 0 {
				break
			}
		}
	}
	return nil //nolint:nilerr // The client or the peer has gone, and the answer has begun.
}
