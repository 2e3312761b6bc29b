package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

func attachedServer(t *testing.T) *Server {
	server := New("secret")
	server.Attach(testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}).Peer(t))
	return server
}

// leaver is a client that goes away once a stream has begun.
type leaver struct {
	*httptest.ResponseRecorder
	leave func()
}

func (l leaver) Flush() { l.leave() }

func call(t *testing.T, server *Server, line, body string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(line, " ")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, method, "http://localhost"+target, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer secret")
	answer := httptest.NewRecorder()
	server.ServeHTTP(leaver{answer, cancel}, request)
	return answer
}

func TestABodyIsNeverTakenToMeanSomethingElse(t *testing.T) {
	server := attachedServer(t)
	for channel, want := range map[string]int{
		// An ID that was never stored must not pass for "now", which skips what was missed.
		`"a","after":""`: http.StatusBadRequest,
		// Nor must a cursor that has lost its fields pass for the start.
		`"a","cursor":{}`:        http.StatusBadRequest,
		`"a","cursor":{"seq":0}`: http.StatusOK,
		// Half an emoji must not name the channel "\ufffd".
		`"\ud83d"`:               http.StatusBadRequest,
		`"\uDE00\uD83D"`:         http.StatusBadRequest,
		`"\\\ud83d\u0041"`:       http.StatusBadRequest,
		`"\ud83d\uDE00 \\ud83d"`: http.StatusOK,
		`"\ufffd","after":null`:  http.StatusOK,
	} {
		if answer := call(t, server, "POST /v1/events", `{"channels":[{"channel":`+channel+`}]}`); answer.Code != want {
			t.Errorf("%s: %d %s", channel, answer.Code, answer.Body)
		}
	}
}

func TestHeadsNeedsItsList(t *testing.T) {
	server := attachedServer(t)
	for body, want := range map[string]int{
		`{}`: http.StatusBadRequest, `null`: http.StatusBadRequest, `{"channels":[]}`: http.StatusOK,
		`{"channels":["a"],"channels":[]}`: http.StatusBadRequest, `{"channels":["a"],"Channels":[]}`: http.StatusBadRequest,
	} {
		if answer := call(t, server, "POST /v1/heads", body); answer.Code != want {
			t.Errorf("%s: %d %s", body, answer.Code, answer.Body)
		}
	}
}

func TestAChannelNameBreaksNoLineOfAnyAnswer(t *testing.T) {
	const channel = "a\r\v\f\x1c\u0085\u2028\u2029b"
	server := attachedServer(t)
	for _, route := range []string{"POST /v1/messages", "GET /v1/messages", "GET /v1/events"} {
		body := call(t, server, route+"?channel="+url.QueryEscape(channel), "").Body.String()
		if strings.ContainsAny(body, channel[1:len(channel)-1]) || !strings.Contains(body, `\u0085\u2028\u2029b`) {
			t.Errorf("%s: %q", route, body)
		}
	}
}

func TestATimeMayBeInLowerCaseAsInRFC3339(t *testing.T) {
	query, err := parseHistoryQuery("channel=a&since=2027-01-05t09:00:00z")
	if err != nil || !query.Since.Equal(time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC)) {
		t.Error(query.Since, err)
	}
}

// A stream that ignored after=start would begin now, and leave the channel's history out unseen.
func TestEveryRouteRefusesAParameterThatItDoesNotTake(t *testing.T) {
	server := attachedServer(t)
	for route, body := range map[string]string{
		"POST /v1/events": `{"channels":[{"channel":"a"}]}`,
		"POST /v1/heads":  `{"channels":["a"]}`,
		"POST /v1/grants": "",
		"GET /v1/status":  "",
	} {
		answer := call(t, server, route+"?after=start", body)
		if answer.Code != http.StatusBadRequest || !strings.Contains(answer.Body.String(), "unknown parameter") {
			t.Errorf("%s: %d %.80s", route, answer.Code, answer.Body)
		}
	}
}
