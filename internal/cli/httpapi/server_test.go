package httpapi

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
)

func TestOnlyLocalBearersOfTheTokenGetIn(t *testing.T) {
	for _, c := range []struct {
		host, header, value string
		want                Code
	}{
		// Not found means that the request has passed every guard.
		{host: "127.0.0.1:7410", want: CodeNotFound},
		{host: "LOCALHOST:7410", want: CodeNotFound},
		{host: "[::1]:7410", want: CodeNotFound},
		{"127.0.0.1:7410", "Authorization", "bearer secret", CodeNotFound},
		{"127.0.0.1:7410", "Authorization", "Bearer secre", CodeUnauthorized},
		{"127.0.0.1:7410", "Authorization", "Basic secret", CodeUnauthorized},
		{"127.0.0.1:7410", "Authorization", "", CodeUnauthorized},
		{host: "rebound.example:7410", want: CodeForeignOrigin},
		{host: "127.0.0.1.example:7410", want: CodeForeignOrigin},
		{"127.0.0.1:7410", "Origin", "https://foreign.example", CodeForeignOrigin},
		{"127.0.0.1:7410", "Origin", "http://127.0.0.1:8080", CodeForeignOrigin},
		{"127.0.0.1:7410", "Origin", "null", CodeForeignOrigin},
		{"127.0.0.1:7410", "Sec-Fetch-Site", "cross-site", CodeForeignOrigin},
	} {
		request := httptest.NewRequest(http.MethodPost, "/nothing", nil)
		request.Host = c.host
		request.Header.Set("Authorization", "Bearer secret")
		request.Header.Set(c.header, c.value)
		if got := problemOf(New("secret").serve(httptest.NewRecorder(), request)); got.Code != c.want {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func TestAPeerThatIsStillJoiningRefusesWithAHint(t *testing.T) {
	request, answer := httptest.NewRequest(http.MethodPost, "http://localhost/v1/messages?channel=a", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer secret")
	if New("secret").ServeHTTP(answer, request); answer.Code != http.StatusTooManyRequests || answer.Header().Get("Retry-After") != "1" {
		t.Error(answer.Code, answer.Header(), answer.Body)
	}
}

func TestTheOpenAPIFileHasEveryRouteAndCode(t *testing.T) {
	spec, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	if err != nil {
		t.Fatal(err)
	}
	if err := spec.Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	var served, described []string
	for path, methods := range routes {
		for method := range methods {
			served = append(served, method+" "+path)
		}
	}
	for code := range maps.Keys(statuses) {
		served = append(served, string(code))
	}
	for path, item := range spec.Paths.Map() {
		for method := range item.Operations() {
			described = append(described, method+" "+path)
		}
	}
	for _, code := range spec.Components.Schemas["Problem"].Value.Properties["code"].Value.Enum {
		described = append(described, code.(string))
	}
	slices.Sort(served)
	slices.Sort(described)
	if !slices.Equal(served, described) {
		t.Errorf("the handlers have\n%s\nand the file\n%s", strings.Join(served, ", "), strings.Join(described, ", "))
	}
}

func TestNoProxyMayCompressAStream(t *testing.T) {
	for _, path := range []string{"/v1/events?channel=a", "/v1/messages?channel=a", "/v1/watch?channel=a", "/v1/tail"} {
		request, answer := httptest.NewRequest(http.MethodGet, "http://localhost"+path, nil), httptest.NewRecorder()
		request.Header = http.Header{"Authorization": {"Bearer secret"}, "Accept": {"text/event-stream"}}
		if New("secret").ServeHTTP(answer, request); !strings.Contains(answer.Header().Get("Cache-Control"), "no-transform") {
			t.Error(path, answer.Header())
		}
	}
}
