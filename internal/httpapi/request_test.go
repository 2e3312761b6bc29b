package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/testnet"
)

// A stream that ignored after=start would begin now, and leave the channel's history out unseen.
func TestEveryRouteRefusesAParameterThatItDoesNotTake(t *testing.T) {
	server := New("secret")
	server.Attach(testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}).Peer(t))
	for route, body := range map[string]string{
		"POST /v1/events": `{"channels":[{"channel":"a"}]}`,
		"POST /v1/heads":  `{"channels":["a"]}`,
		"POST /v1/grants": "",
		"GET /v1/status":  "",
	} {
		method, path, _ := strings.Cut(route, " ")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		request := httptest.NewRequestWithContext(ctx, method, "http://localhost"+path+"?after=start", strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer secret")
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, request)
		cancel()
		if answer.Code != http.StatusBadRequest || !strings.Contains(answer.Body.String(), "unknown parameter") {
			t.Errorf("%s: %d %.80s", route, answer.Code, answer.Body)
		}
	}
}
