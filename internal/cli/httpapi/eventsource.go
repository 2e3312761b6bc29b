package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"time"
)

// deniedRetry is how often an EventSource whose access has lapsed asks whether it is back.
const deniedRetry = 5 * time.Second

// lastEventIDParam stands in for the header, which a polyfill does not set.
const lastEventIDParam = "lastEventId"

// lastEventID prefers the header, which a browser keeps fresh while it repeats its first URL.
func lastEventID(r *http.Request) string {
	return cmp.Or(r.Header.Get("Last-Event-ID"), r.URL.Query().Get(lastEventIDParam))
}

// parseStreamParams is parseParams for a stream that can be resumed.
func parseStreamParams(r *http.Request, known ...string) *params {
	p := parseParams(r.URL.RawQuery, append(known, lastEventIDParam)...)
	p.one(lastEventIDParam)
	return p
}

func beginEvents(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/event-stream")
	// Without this, nginx holds events back until its buffer is full.
	w.Header().Set("X-Accel-Buffering", "no")
}

// retryLater tells an EventSource when to come back, and reports whether that has answered the
// request. It would take any status but 200 as final, so it gets a stream without events.
func retryLater(w http.ResponseWriter, r *http.Request, problem *Problem) bool {
	wait := problem.RetryAfter()
	if problem.Code == CodeDenied && lastEventID(r) != "" {
		wait = deniedRetry
	}
	if wait == 0 || r.Method != http.MethodGet || !strings.HasPrefix(r.Header.Get("Accept"), "text/event-stream") || r.URL.Path == "/v1/messages" {
		return false
	}
	beginEvents(w)
	_, _ = fmt.Fprintf(w, ": %s: %q\nretry: %d\n\n", problem.Code, problem.Detail, max(wait, time.Second).Milliseconds())
	return true
}
