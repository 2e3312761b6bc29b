package web_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/web"
)

func serve(config web.Config, method, url, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, url, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response := httptest.NewRecorder()
	web.Handler(config).ServeHTTP(response, request)
	return response
}

func TestOnlyThePageItselfGetsAGrant(t *testing.T) {
	key := identity.Of(identity.Generate()).String()
	good := `{"user":"reader","identity":"` + key + `"}`
	for name, test := range map[string]struct {
		host, body string
		headers    []string
		want       int
	}{
		"the page":              {"127.0.0.1:8000", good, []string{"Sec-Fetch-Site", "same-origin"}, http.StatusOK},
		"as localhost":          {"localhost:8000", good, []string{"Origin", "http://localhost:8000"}, http.StatusOK},
		"another site":          {"127.0.0.1:8000", good, []string{"Sec-Fetch-Site", "cross-site"}, http.StatusForbidden},
		"another port":          {"127.0.0.1:8000", good, []string{"Origin", "http://127.0.0.1:9000"}, http.StatusForbidden},
		"a rebound name":        {"foreign.invalid:8000", good, []string{"Sec-Fetch-Site", "same-origin"}, http.StatusForbidden},
		"no user":               {"127.0.0.1:8000", `{"identity":"` + key + `"}`, nil, http.StatusBadRequest},
		"no identity":           {"127.0.0.1:8000", `{"user":"reader"}`, nil, http.StatusBadRequest},
		"a body over the limit": {"127.0.0.1:8000", strings.Repeat(" ", 5000) + good, nil, http.StatusBadRequest},
	} {
		issued := ""
		config := web.Config{Grant: func(user string, holder identity.Key) (string, error) {
			issued = user + " " + holder.String()
			return issued, nil
		}}
		response := serve(config, http.MethodPost, "http://"+test.host+"/grant", test.body, test.headers...)
		if response.Code != test.want || (issued == "reader "+key) != (test.want == http.StatusOK) {
			t.Errorf("%s: status %d and grant %q, want status %d", name, response.Code, issued, test.want)
		}
	}
}

func TestPageMayReachOnlyItsBridges(t *testing.T) {
	response := serve(web.Config{Bridges: []string{"ws://127.0.0.1:7001"}}, http.MethodGet, "http://localhost/", "")
	policy := response.Header().Get("Content-Security-Policy")
	if !strings.Contains(response.Body.String(), "Commonhall") || !strings.HasPrefix(policy, "default-src 'none';") ||
		!strings.HasSuffix(policy, "connect-src 'self' ws://127.0.0.1:7001") {
		t.Errorf("status %d with policy %q", response.Code, policy)
	}
}

func TestBridgeWithoutAStatusIsNull(t *testing.T) {
	var config web.Config
	for _, answer := range []string{`{"name":"bridge-0"}`, "not JSON"} {
		admin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) }))
		defer admin.Close()
		config.Admins = append(config.Admins, admin.URL)
	}
	got := serve(config, http.MethodGet, "http://localhost/bridges", "").Body.String()
	if want := `[{"name":"bridge-0"},null]` + "\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
