package httpapi

import (
	"net/http"
	"strconv"

	"github.com/shardline/shardline"
)

func sendOptions(p *params, r *http.Request) []shardline.SendOption {
	options := p.actingFor()
	if keys := r.Header.Values("Idempotency-Key"); len(keys) > 1 || len(keys) == 1 && keys[0] == "" {
		p.failf("Idempotency-Key must be given once, and not be empty")
	} else if len(keys) == 1 {
		options = append(options, shardline.WithKey(keys[0]))
	}
	return options
}

// problemOfSend gives the send key if a repeat can help.
func problemOfSend(err error, key string) *Problem {
	problem := problemOf(err)
	if problem.RetryAfterMs > 0 {
		problem.Key = key
	}
	return problem
}

func (s *Server) send(w http.ResponseWriter, r *http.Request) error {
	p := parseParams(r.URL.RawQuery, "channel", "user")
	channel, options := p.one("channel"), sendOptions(p, r)
	if p.err != nil {
		return p.err
	}
	payload, err := readBody(w, r, shardline.MaxPayloadBytes)
	if err != nil {
		return err
	}
	pending := s.peer.SendAsync(channel, payload, options...)
	ack, err := pending.Wait(r.Context())
	if err != nil {
		return problemOfSend(err, pending.Key())
	}
	writeJSON(w, http.StatusCreated, "application/json", Ack(ack))
	return nil
}

func (s *Server) delete(w http.ResponseWriter, r *http.Request) error {
	p := parseParams(r.URL.RawQuery, "channel", "id", "user")
	channel, id, options := p.one("channel"), p.id("id"), p.actingFor()
	if p.err != nil {
		return p.err
	}
	if _, err := s.peer.Delete(r.Context(), channel, id, options...); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func parseHistoryQuery(text string) (shardline.Query, error) {
	p := parseParams(text, "channel", "after", "before", "since", "until", "limit", "order")
	if p.one("after") == "start" {
		p.Del("after")
	}
	order := p.one("order")
	if p.Has("order") && order != "asc" && order != "desc" {
		p.failf("order: %.40q is neither asc nor desc", order)
	}
	query := shardline.Query{
		Channel: p.one("channel"), After: p.id("after"), Before: p.id("before"),
		Since: p.time("since"), Until: p.time("until"), Limit: p.number("limit", 1), Descending: order == "desc",
	}
	if p.Has("before") && query.Before.IsZero() {
		// The zero ID would mean no bound. No message sorts before the next one either.
		query.Before[len(query.Before)-1] = 1
	}
	return query, p.err
}

func (s *Server) message(w http.ResponseWriter, r *http.Request) error {
	p := parseParams(r.URL.RawQuery, "channel", "id")
	channel, id := p.one("channel"), p.id("id")
	if p.err != nil {
		return p.err
	}
	message, err := s.peer.Message(r.Context(), channel, id)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	_, _ = w.Write(AppendMessage(nil, message))
	encodeLine(w, End{End: true, CompleteUntil: message.Time})
	return nil
}

func (s *Server) history(w http.ResponseWriter, r *http.Request) error {
	if r.URL.Query().Has("id") {
		return s.message(w, r)
	}
	query, err := parseHistoryQuery(r.URL.RawQuery)
	if err != nil {
		return err
	}
	batch := newBatch()
	defer batches.Put(batch)
	w.Header().Set("Content-Type", "application/x-ndjson")
	history, begun := s.peer.History(r.Context(), query), false
	for message, err := range history.Messages() {
		if err != nil && !begun {
			return err
		}
		if err != nil {
			// The status has gone out. The client gets whole lines, no end line and a broken transfer.
			_ = http.NewResponseController(w).Flush()
			panic(http.ErrAbortHandler)
		}
		if batch.Write(AppendMessage(batch.AvailableBuffer(), message)); batch.Len() >= batchBytes {
			if !begun {
				tellGaps(w.Header(), history.End())
			}
			// A failed write cancels the request's context, which ends the loop.
			_, _ = batch.WriteTo(w)
			begun = true
			s.OnFullBatch()
		}
	}
	end := history.End()
	encodeLine(batch, End{End: true, More: end.More, CompleteUntil: end.CompleteUntil.UTC(), ExpiredThrough: end.ExpiredThrough, Reset: end.Reset})
	_, _ = batch.WriteTo(w)
	return nil
}

// The headers of a long history. A client that loses the end line asks again from past the gap, and would never hear of it.
const (
	ResetHeader   = "Shardline-Reset"
	ExpiredHeader = "Shardline-Expired-Through"
)

func tellGaps(header http.Header, end shardline.End) {
	if end.Reset != nil {
		header.Set(ResetHeader, strconv.FormatUint(end.Reset.Seq, 10))
	}
	if end.ExpiredThrough > 0 {
		header.Set(ExpiredHeader, strconv.FormatUint(end.ExpiredThrough, 10))
	}
}
