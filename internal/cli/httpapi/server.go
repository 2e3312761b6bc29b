// Package httpapi serves a peer over HTTP, for programs on the same machine. docs/openapi.yaml
// describes it.
package httpapi

import (
	"crypto/subtle"
	"errors"
	"maps"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/link/lobby"
)

// attachWait is how long a request waits for a peer that is still joining. With the 13 s that a
// send may take, it stays inside the 15 s within which every request is answered.
const attachWait = 1500 * time.Millisecond

// handler answers a request, or returns an error before it has written anything.
type handler func(*Server, http.ResponseWriter, *http.Request) error

var routes = map[string]map[string]handler{
	"/v1/messages":      {http.MethodPost: (*Server).send, http.MethodGet: (*Server).history, http.MethodDelete: (*Server).delete},
	"/v1/events":        {http.MethodGet: (*Server).eventsByQuery, http.MethodPost: (*Server).eventsByBody},
	"/v1/signals":       {http.MethodPost: (*Server).signal},
	"/v1/tail":          {http.MethodGet: (*Server).tail},
	"/v1/presence":      {http.MethodPost: withoutParams((*Server).presence)},
	"/v1/heads":         {http.MethodPost: withoutParams((*Server).heads)},
	"/v1/watch":         {http.MethodPost: withoutParams((*Server).watch)},
	"/v1/state":         {http.MethodPut: (*Server).writeState, http.MethodDelete: (*Server).writeState, http.MethodGet: (*Server).readState},
	"/v1/state/changes": {http.MethodGet: (*Server).followState},
	"/v1/grants":        {http.MethodPost: withoutParams((*Server).addGrant)},
	"/v1/revocations":   {http.MethodPost: withoutParams((*Server).revoke)},
	"/v1/status":        {http.MethodGet: withoutParams((*Server).status)},
}

// Server is the API's handler. It refuses requests with a retry hint until Attach gives it a peer.
type Server struct {
	// OnFullBatch is called for every 128 KiB that a download writes at once. Set it before Attach.
	OnFullBatch func()

	token []byte
	peer  *shardline.Peer
	// begun is closed once peer is set.
	begun, attached chan struct{}
}

// New returns a server that admits the bearers of token.
func New(token string) *Server {
	return &Server{OnFullBatch: func() {}, token: []byte(token), begun: make(chan struct{}), attached: make(chan struct{})}
}

// Begin gives the server a peer that is still joining. It gets only the writes to state, since it must know the order of those that fail.
func (s *Server) Begin(peer *shardline.Peer) {
	s.peer = peer
	close(s.begun)
}

// Attach starts serving a peer. It is called once.
func (s *Server) Attach(peer *shardline.Peer) {
	if s.peer == nil {
		s.Begin(peer)
	}
	close(s.attached)
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	// A proxy that compresses a stream holds its events back.
	w.Header().Set("Cache-Control", "no-store, no-transform")
	if err := s.serve(w, r); err != nil {
		discardBody(r)
		if problem := problemOf(err); !retryLater(w, r, problem) {
			problem.write(w)
		}
	}
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	if err := checkLocal(r); err != nil {
		return err
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" || subtle.ConstantTimeCompare([]byte(token), s.token) != 1 {
		w.Header().Set("WWW-Authenticate", "Bearer")
		return problemf(CodeUnauthorized, "send this peer's token as Authorization: Bearer TOKEN")
	}
	lobby.Admit(r)
	methods, found := routes[r.URL.Path]
	if !found {
		return problemf(CodeNotFound, "there is nothing at %.80q", r.URL.Path)
	}
	handle, allowed := methods[r.Method]
	if !allowed {
		w.Header().Set("Allow", strings.Join(slices.Sorted(maps.Keys(methods)), ", "))
		return problemf(CodeMethodNotAllowed, "%s does not take %.20q", r.URL.Path, r.Method)
	}
	ready := s.attached
	if r.URL.Path == "/v1/state" && r.Method != http.MethodGet {
		ready = s.begun
	}
	select {
	case <-ready:
	case <-time.After(attachWait):
		return &shardline.RefusedError{Reason: "the peer has not reached a bridge yet", RetryAfter: time.Second}
	}
	return handle(s, w, r)
}

// checkLocal turns web pages away. A page that has rebound its own name to loopback shows that
// name in Host, and any other shows itself in Origin or Sec-Fetch-Site.
func checkLocal(r *http.Request) error {
	host := (&url.URL{Host: r.Host}).Hostname()
	if address, _ := netip.ParseAddr(host); !address.IsLoopback() && !strings.EqualFold(host, "localhost") {
		return problemf(CodeForeignOrigin, "the Host header must name loopback, not %.80q", r.Host)
	}
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	if origin != "" && origin != "http://"+r.Host || site == "cross-site" || site == "same-site" {
		return problemf(CodeForeignOrigin, "web pages may not use a peer's API")
	}
	return nil
}

func (s *Server) status(w http.ResponseWriter, _ *http.Request) error {
	writeJSON(w, http.StatusOK, "application/json", s.peer.Status())
	return nil
}

func (s *Server) addGrant(w http.ResponseWriter, r *http.Request) error {
	token, err := readText(w, r)
	if err != nil {
		return err
	}
	if err := s.peer.AddGrant(string(token)); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) heads(w http.ResponseWriter, r *http.Request) error {
	var request HeadsRequest
	if err := readJSON(w, r, &request); err != nil {
		return err
	}
	if request.Channels == nil {
		return problemf(CodeInvalid, "the body has no list of channels")
	}
	heads, err := s.peer.Heads(r.Context(), request.Channels)
	partial, some := errors.AsType[*shardline.PartialError](err)
	if err != nil && !some {
		return err
	}
	answer := make([]Head, len(heads))
	for i, head := range heads {
		answer[i] = Head{Channel: head.Channel, Seq: head.Seq, ID: head.ID, Posts: head.Posts}
		if some && partial.Failed[head.Channel] != nil {
			answer[i].Problem = problemOf(partial.Failed[head.Channel])
		}
	}
	if some {
		return partialProblem(partial, answer)
	}
	writeJSON(w, http.StatusOK, "application/json", Heads{Heads: answer})
	return nil
}
