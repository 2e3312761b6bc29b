package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"time"
)

// deniedRetry is how often an EventSource whose access has lapsed asks whether it is back.
const deniedRetry = 5 * time.Second

func beginEvents(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "text/event-stream")
	// Without this, nginx holds events back until its buffer is full.
	w.Header().Set("X-Accel-Buffering", "no")
}

// retryLater tells an EventSource when to come back, and reports whether that has answered the
// request. It would take any status but 200 as final, so it gets a stream without events.
func retryLater(w http.ResponseWriter, r *http.Request, problem *Problem) bool {
	wait := problem.RetryAfter()
	if problem.Code == CodeDenied && r.Header.Get("Last-Event-ID") != "" {
		wait = deniedRetry
	}
	if wait == 0 || r.Method != http.MethodGet || !strings.HasPrefix(r.Header.Get("Accept"), "text/event-stream") || r.URL.Path == "/v1/messages" {
		return false
	}
	beginEvents(w)
	_, _ = fmt.Fprintf(w, ": %s: %q\nretry: %d\n\n", problem.Code, problem.Detail, max(wait, time.Second).Milliseconds())
	return true
}
