package e2e

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// contract calls a peer, and checks every answer against the OpenAPI file.
type contract struct {
	*testing.T
	spec *openapi3.T
	peer *cluster.Node
}

func newContract(t *testing.T, peer *cluster.Node) contract {
	return contract{T: t, spec: cluster.Must(openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")), peer: peer}
}

// open sends a request such as "GET /v1/status". Headers come as names and values in turn.
func (c contract) open(line, body string, headers ...string) *http.Response {
	c.Helper()
	method, target, _ := strings.Cut(line, " ")
	request := cluster.Must(http.NewRequestWithContext(patient(c.T), method, c.peer.API+target, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+c.peer.Token)
	request.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response := cluster.Must(http.DefaultClient.Do(request))
	item := c.spec.Paths.Find(request.URL.Path)
	input := &openapi3filter.RequestValidationInput{
		Request: request, Route: &routers.Route{Spec: c.spec, PathItem: item, Method: method, Operation: item.GetOperation(method)},
		Options: &openapi3filter.Options{AuthenticationFunc: openapi3filter.NoopAuthenticationFunc, IncludeResponseStatus: true},
	}
	if response.StatusCode < 300 {
		request.Body = io.NopCloser(strings.NewReader(body))
		input.Options.ExcludeRequestBody = !strings.HasPrefix(body, "{")
		if err := openapi3filter.ValidateRequest(c.Context(), input); err != nil {
			c.Errorf("%s succeeds, and the file forbids it: %v", line, err)
		}
	}
	c.checkResponse(input, response)
	return response
}

func (c contract) checkResponse(input *openapi3filter.RequestValidationInput, response *http.Response) {
	c.Helper()
	// The callers check streams line by line.
	contentType := response.Header.Get("Content-Type")
	input.Options.ExcludeResponseBody = contentType == "text/event-stream" || contentType == "application/x-ndjson"
	output := &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header, Body: response.Body, Options: input.Options,
	}
	if err := openapi3filter.ValidateResponse(c.Context(), output); err != nil {
		c.Fatalf("%s breaks the file: %v", input.Request.URL, err)
	}
	if content := input.Route.Operation.Responses.Status(response.StatusCode).Value.Content; len(content) > 0 && content.Get(contentType) == nil {
		c.Errorf("%s has content type %q", input.Request.URL, contentType)
	}
	response.Body = output.Body
}

// call wants a status, and returns the body.
func (c contract) call(status int, line, body string, headers ...string) []byte {
	c.Helper()
	response := c.open(line, body, headers...)
	defer response.Body.Close()
	answer := cluster.Must(io.ReadAll(response.Body))
	if response.StatusCode != status {
		c.Fatalf("%.80s: want %d, got %s %s", line, status, response.Status, answer)
	}
	return answer
}

func decoded[T any](text []byte) (value T) {
	must(json.Unmarshal(text, &value))
	return value
}

func (c contract) conforms(schema string, text []byte) {
	c.Helper()
	if err := c.spec.Components.Schemas[schema].Value.VisitJSON(decoded[any](text)); err != nil {
		c.Errorf("%s is no %s: %v", text, schema, err)
	}
}

func (c contract) history(query string) (messages []httpapi.Message, end httpapi.End) {
	c.Helper()
	lines := bytes.SplitAfter(c.call(200, "GET /v1/messages?"+query, ""), []byte("\n"))
	for _, line := range lines[:len(lines)-2] {
		c.conforms("Message", line)
		messages = append(messages, decoded[httpapi.Message](line))
	}
	c.conforms("End", lines[len(lines)-2])
	return messages, decoded[httpapi.End](lines[len(lines)-2])
}

// catchUp reads a stream until each of its channels is caught up, and returns its messages and last id.
func (c contract) catchUp(line, body string, headers ...string) (messages []httpapi.Message, id string) {
	c.Helper()
	events := apiclient.ReadEvents(c.open(line, body, headers...).Body) //nolint:bodyclose // Close does.
	defer events.Close()
	for behind := -1; behind != 0; {
		event := cluster.Must(events.Next())
		if event.ID != "" {
			id = event.ID
		}
		if event.Kind == httpapi.EventMessage {
			c.conforms("Message", event.Data)
			messages = append(messages, decoded[httpapi.Message](event.Data))
			continue
		}
		switch c.conforms("Notice", event.Data); event.Kind {
		case httpapi.EventReady:
			behind = len(decoded[httpapi.Notice](event.Data).Cursors)
		case httpapi.EventCaughtUp:
			behind--
		}
	}
	return messages, id
}
