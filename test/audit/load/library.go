package load

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

type library struct{ peer *shardline.Peer }

// Library returns the peer behind the Go package.
func Library(name string, peer *shardline.Peer) *Peer {
	return &Peer{Name: name, User: peer.Status().User, client: library{peer}}
}

func problemOf(err error) error {
	if refused, ok := errors.AsType[*shardline.RefusedError](err); ok {
		return &problem{record.Refused, refused.RetryAfter, refused.Reason}
	}
	if unknown, ok := errors.AsType[*shardline.UnknownError](err); ok {
		return &problem{record.Unknown, unknown.RetryAfter, err.Error()}
	}
	if denied, ok := errors.AsType[*shardline.DeniedError](err); ok {
		return &problem{record.Denied, 0, denied.Reason}
	}
	switch {
	case errors.Is(err, shardline.ErrKeyReused):
		return &problem{record.KeyReused, 0, err.Error()}
	case errors.Is(err, shardline.ErrUnavailable):
		// This error promises no hint: the caller may try again at once.
		return &problem{record.Unavailable, time.Millisecond, err.Error()}
	}
	return err
}

func (l library) send(ctx context.Context, post *record.Post, payload []byte, attempt *record.Attempt) error {
	return l.pipeline()(post, payload)(ctx, attempt)
}

func (l library) pipeline() launcher {
	var behind []shardline.SendOption
	return func(post *record.Post, payload []byte) awaiter {
		pending := l.peer.SendAsync(post.Channel, payload, append(behind, shardline.WithKey(post.Key))...)
		behind = []shardline.SendOption{shardline.Behind(pending)}
		return func(ctx context.Context, attempt *record.Attempt) error {
			ack, err := pending.Wait(ctx)
			if err == nil {
				attempt.ID, attempt.Seq, attempt.SavedBy = ack.ID.String(), ack.Seq, ack.SavedBy
			}
			return problemOf(err)
		}
	}
}

func messageOf(m shardline.Message) record.Message {
	message := record.Message{
		ID: m.ID.String(), Channel: m.Channel, Seq: m.Seq, Time: record.TimeOf(m.Time), User: m.User, Key: m.Key,
		Digest: record.Digest(m.Payload),
	}
	if !m.FirstID.IsZero() {
		message.FirstID = m.FirstID.String()
	}
	return message
}

func (l library) history(ctx context.Context, query *record.Query) error {
	q := shardline.Query{Channel: query.Channel, Limit: query.Limit, Descending: query.Descending}
	// An absent bound does not parse, and leaves the zero ID.
	q.After, _ = shardline.ParseID(query.After)
	q.Before, _ = shardline.ParseID(query.Before)
	if query.Since != 0 {
		q.Since = query.Since.Time()
	}
	if query.Until != 0 {
		q.Until = query.Until.Time()
	}
	history := l.peer.History(ctx, q)
	for message, err := range history.Messages() {
		if err != nil {
			return problemOf(err)
		}
		query.Messages = append(query.Messages, messageOf(message))
	}
	end := history.End()
	query.More, query.CompleteUntil, query.ExpiredThrough = end.More, record.TimeOf(end.CompleteUntil), end.ExpiredThrough
	query.ResetTo = seqOf(end.Reset)
	return nil
}

func (l library) heads(ctx context.Context, heads *record.Heads) error {
	answer, err := l.peer.Heads(ctx, heads.Channels)
	for _, head := range answer {
		message := record.Message{Channel: head.Channel, Seq: head.Seq}
		if !head.ID.IsZero() {
			message.ID = head.ID.String()
		}
		heads.Heads = append(heads.Heads, message)
	}
	return problemOf(err)
}

func positions(s *subscriber) map[string]shardline.Position {
	from, unplaced := map[string]shardline.Position{}, s.unplaced()
	for _, channel := range s.Channels {
		switch id, err := shardline.ParseID(cmp.Or(s.lastID, s.After)); {
		case s.cursors != nil && s.lastID == "" && !slices.Contains(unplaced, channel):
			from[channel] = shardline.At(s.cursors[channel])
		case err == nil:
			from[channel] = shardline.AfterID(id)
		case s.After == "start":
			from[channel] = shardline.Start()
		case s.Last > 0:
			from[channel] = shardline.Last(s.Last)
		default:
			from[channel] = shardline.Now()
		}
		if slices.Contains(unplaced, channel) {
			from[channel] = from[channel].AsOf(s.began.Add(-record.StalledLead).Time())
		}
		from[channel] = from[channel].Newest(s.Newest)
	}
	return from
}

func (l library) follow(ctx context.Context, s *subscriber) error {
	subscription, err := l.peer.Subscribe(ctx, positions(s))
	if err != nil {
		return problemOf(err)
	}
	defer subscription.Close()
	s.lastEventID = ""
	s.take(record.EventReady, line{Cursors: subscription.Cursors()}, record.Message{})
	for event, err := range subscription.Events(ctx) {
		if err != nil {
			return problemOf(err)
		}
		data := line{Channel: event.Channel, Cursor: event.Cursor, State: string(event.State), Skipped: event.Skipped}
		s.take(string(event.Kind), data, messageOf(event.Message))
		if event.Kind == shardline.EventDenied {
			return problemOf(event.Err)
		}
	}
	return errCutShort
}
