package httpapi

import (
	"net/http"
	"strconv"

	"github.com/shardline/shardline"
)

// PresenceRequest is the body of POST /v1/presence.
type PresenceRequest struct {
	Users []string `json:"users"`
}

// Presence is one line of the answer. Online is null, and Unknown set, if that cannot be told.
type Presence struct {
	User    string               `json:"user"`
	Online  *bool                `json:"online"`
	Unknown bool                 `json:"unknown,omitempty"`
	Devices []shardline.Identity `json:"devices"`
}

func (s *Server) presence(w http.ResponseWriter, r *http.Request) error {
	var request PresenceRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	if request.Users == nil {
		return problemf(CodeInvalid, "the body has no list of users")
	}
	all, err := s.peer.Presence(r.Context(), request.Users)
	if err != nil {
		return err
	}
	batch := newBatch()
	defer batches.Put(batch)
	for _, one := range all {
		line := Presence{User: one.User, Unknown: one.Unknown, Devices: append([]shardline.Identity{}, one.Devices...)}
		if !one.Unknown {
			line.Online = &one.Online
		}
		encodeLine(batch, line)
	}
	w.Header().Set("Content-Type", "application/x-ndjson")
	// There is no end line, so this shows an answer that is cut short.
	w.Header().Set("Content-Length", strconv.Itoa(batch.Len()))
	_, _ = batch.WriteTo(w)
	return nil
}
