// Package apiclient calls a peer's HTTP API, for the command line and for tests.
package apiclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/cli/httpapi"
)

const (
	addressFile = "api.json"
	keyHeader   = "Idempotency-Key"
)

// Client is the way to one peer. The peer's refusals come back as *httpapi.Problem.
type Client struct {
	API   string `json:"api"`
	Token string `json:"token"`
}

// Load finds the peer that runs in a folder.
func Load(dir string) (client Client, err error) {
	text, err := os.ReadFile(filepath.Join(dir, addressFile))
	if err == nil {
		err = json.Unmarshal(text, &client)
	}
	if err != nil {
		return client, fmt.Errorf("no peer has run in %s (start one with `shardline up` or `shardline peer`): %w", dir, err)
	}
	return client, nil
}

// Save leaves the client in a peer's folder, for Load.
func (c Client) Save(dir string) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, addressFile), text, 0o600)
}

// open returns the body of a successful answer. An empty header value is left out.
func (c Client) open(ctx context.Context, method, target string, content []byte, header, value string) (io.ReadCloser, error) {
	body, _, err := c.openWithHeader(ctx, method, target, content, header, value)
	return body, err
}

func (c Client) openWithHeader(ctx context.Context, method, target string, body []byte, header, value string) (io.ReadCloser, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.API+target, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if header == keyHeader {
		// The transport would repeat it unasked on a broken connection, and report only how the repeat went.
		request.Body, request.GetBody = io.NopCloser(bytes.NewReader(body)), nil
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if value != "" {
		request.Header.Set(header, value)
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, nil, fmt.Errorf("no answer from the peer at %s: %w", c.API, errors.Unwrap(err))
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, response.Header, nil
	}
	problem := new(httpapi.Problem)
	if err := decode(response.Body, problem); err != nil {
		return nil, nil, fmt.Errorf("%s answered %s, and not as a peer does", c.API, response.Status)
	}
	return nil, nil, problem
}

func decode(body io.ReadCloser, into any) error {
	defer body.Close()
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// Send posts once. The key may be empty.
func (c Client) Send(ctx context.Context, channel, key string, payload []byte) (ack httpapi.Ack, err error) {
	body, err := c.open(ctx, http.MethodPost, "/v1/messages?channel="+url.QueryEscape(channel), payload, keyHeader, key)
	if err == nil {
		err = decode(body, &ack)
	}
	return ack, err
}

// Delete deletes a message.
func (c Client) Delete(ctx context.Context, channel string, id shardline.ID) error {
	body, err := c.open(ctx, http.MethodDelete, "/v1/messages?"+url.Values{"channel": {channel}, "id": {id.String()}}.Encode(), nil, "", "")
	if err != nil {
		return err
	}
	return body.Close()
}

// Heads returns each channel's newest message. If only some channels fail, it returns the heads beside the error.
func (c Client) Heads(ctx context.Context, channels ...string) ([]httpapi.Head, error) {
	request, err := json.Marshal(httpapi.HeadsRequest{Channels: channels})
	if err != nil {
		return nil, err
	}
	var answer httpapi.Heads
	body, err := c.open(ctx, http.MethodPost, "/v1/heads", request, "", "")
	if err == nil {
		err = decode(body, &answer)
	}
	if problem, ok := errors.AsType[*httpapi.Problem](err); ok {
		return problem.Heads, err
	}
	return answer.Heads, err
}

// Status returns the peer's state.
func (c Client) Status(ctx context.Context) (status shardline.Status, err error) {
	body, err := c.open(ctx, http.MethodGet, "/v1/status", nil, "", "")
	if err == nil {
		err = decode(body, &status)
	}
	return status, err
}

// Retry repeats a request for as long as it is turned away with a retry hint, and heeds each hint.
func Retry(ctx context.Context, request func() error) error {
	for {
		err := request()
		problem, ok := errors.AsType[*httpapi.Problem](err)
		if !ok || problem.RetryAfter() == 0 {
			return err
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(problem.RetryAfter()):
		}
	}
}

// MayHaveSaved reports whether a send that failed may have been saved all the same.
func MayHaveSaved(err error) bool {
	if problem, ok := errors.AsType[*httpapi.Problem](err); ok {
		return problem.Code == httpapi.CodeUnknown
	}
	return err != nil && !errors.Is(err, syscall.ECONNREFUSED)
}
