package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/record"
)

// maxLine holds the largest payload with every byte escaped.
const maxLine = 1 << 20

var errCutShort = errors.New("the answer was cut short")

type httpClient struct {
	api, token string
	client     *http.Client
}

// HTTP returns the peer behind an HTTP API.
func HTTP(name, api, token string) (*Peer, error) {
	c := &httpClient{api, token, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	var status struct{ User string }
	err := c.decode(context.Background(), http.MethodGet, "/v1/status", nil, nil, &status)
	return &Peer{Name: name, User: status.User, client: c}, err
}

// do returns the body of a successful answer.
func (c *httpClient) do(ctx context.Context, method, path string, header http.Header, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.api+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	// Without GetBody the transport cannot repeat a send behind the record's back.
	request.GetBody = nil
	response, err := c.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response.Body, nil
	}
	defer response.Body.Close()
	return nil, problemIn(response)
}

func problemIn(response *http.Response) error {
	var body struct {
		Code         record.Outcome
		Detail       string
		RetryAfterMs int64 `json:"retry_after_ms"`
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
		return err
	}
	statuses := map[record.Outcome]int{
		record.Refused: 429, record.Unknown: 503, record.Unavailable: 503, record.Denied: 403, record.KeyReused: 422,
	}
	if statuses[body.Code] != response.StatusCode {
		return fmt.Errorf("%s with code %q: %s", response.Status, body.Code, body.Detail)
	}
	if response.Header.Get("Retry-After") == "" {
		body.RetryAfterMs = 0
	}
	return &problem{body.Code, time.Duration(body.RetryAfterMs) * time.Millisecond, body.Detail}
}

func (c *httpClient) decode(ctx context.Context, method, path string, header http.Header, body []byte, into any) error {
	answer, err := c.do(ctx, method, path, header, body)
	if err != nil {
		return err
	}
	defer answer.Close()
	text, err := io.ReadAll(answer)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (c *httpClient) send(ctx context.Context, post *record.Post, payload []byte, attempt *record.Attempt) error {
	path := "/v1/messages?channel=" + url.QueryEscape(post.Channel)
	return c.decode(ctx, http.MethodPost, path, http.Header{"Idempotency-Key": {post.Key}}, payload, attempt)
}

func (c *httpClient) heads(ctx context.Context, heads *record.Heads) error {
	body, err := json.Marshal(map[string]any{"channels": heads.Channels})
	if err != nil {
		return err
	}
	return c.decode(ctx, http.MethodPost, "/v1/heads", nil, body, heads)
}

// bounds returns a query's parameters, which the command line has as flags.
func bounds(query *record.Query) url.Values {
	values := url.Values{}
	set := func(name, value string, given bool) {
		if given {
			values.Set(name, value)
		}
	}
	set("after", query.After, query.After != "")
	set("before", query.Before, query.Before != "")
	set("since", query.Since.Time().Format(time.RFC3339Nano), query.Since != 0)
	set("until", query.Until.Time().Format(time.RFC3339Nano), query.Until != 0)
	set("limit", strconv.Itoa(query.Limit), query.Limit != 0)
	set("order", "desc", query.Descending)
	return values
}

func (c *httpClient) history(ctx context.Context, query *record.Query) error {
	values := bounds(query)
	values.Set("channel", query.Channel)
	body, err := c.do(ctx, http.MethodGet, "/v1/messages?"+values.Encode(), nil, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	return readHistory(body, query)
}

// line is the data of any event, or any line of history.
type line struct {
	ID, Channel, User, Key, Text, State string
	FirstID                             string `json:"first_id"`
	Seq, Skipped                        uint64
	Time                                time.Time
	Base64                              []byte
	Cursor                              shardline.Cursor
	Reset                               *shardline.Cursor
	Cursors                             map[string]shardline.Cursor
	End, More                           bool
	CompleteUntil                       time.Time `json:"complete_until"`
	ExpiredThrough                      uint64    `json:"expired_through"`
}

func (l line) message() record.Message {
	return record.Message{
		ID: l.ID, Channel: l.Channel, Seq: l.Seq, Time: record.TimeOf(l.Time), User: l.User, Key: l.Key,
		Digest: record.Digest(append(l.Base64, l.Text...)), FirstID: l.FirstID,
	}
}

func readHistory(body io.Reader, query *record.Query) error {
	for lines := json.NewDecoder(body); ; {
		var l line
		if err := lines.Decode(&l); err != nil {
			return errors.Join(errCutShort, err)
		}
		if l.End {
			query.More, query.CompleteUntil, query.ExpiredThrough = l.More, record.TimeOf(l.CompleteUntil), l.ExpiredThrough
			query.ResetTo = seqOf(l.Reset)
			return nil
		}
		query.Messages = append(query.Messages, l.message())
	}
}

// connect resumes by a message's ID or by Last-Event-ID, or by cursors when the last connection was not over HTTP.
func (c *httpClient) connect(ctx context.Context, s *subscriber) (io.ReadCloser, error) {
	if s.lastID != "" {
		return c.do(ctx, http.MethodGet, "/v1/events?"+url.Values{"channel": s.Channels, "after": {s.lastID}}.Encode(), nil, nil)
	}
	if s.cursors != nil && s.lastEventID == "" {
		var channels []map[string]any
		for channel, cursor := range s.cursors {
			channels = append(channels, map[string]any{"channel": channel, "cursor": cursor, "newest": s.Newest})
		}
		body, err := json.Marshal(map[string]any{"channels": channels})
		if err != nil {
			return nil, err
		}
		return c.do(ctx, http.MethodPost, "/v1/events", nil, body)
	}
	values, header := url.Values{"channel": s.Channels}, http.Header{}
	if s.After != "" {
		values.Set("after", s.After)
	} else if s.Last > 0 {
		values.Set("last", strconv.Itoa(s.Last))
	}
	if s.Newest > 0 {
		values.Set("newest", strconv.Itoa(s.Newest))
	}
	if s.lastEventID != "" {
		header.Set("Last-Event-ID", s.lastEventID)
	}
	return c.do(ctx, http.MethodGet, "/v1/events?"+values.Encode(), header, nil)
}

func (c *httpClient) follow(ctx context.Context, s *subscriber) error {
	var link string
	trace := &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { link = got.Conn.LocalAddr().String() }}
	body, err := c.connect(httptrace.WithClientTrace(ctx, trace), s)
	if err != nil {
		return err
	}
	defer body.Close()
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, maxLine)
	for fields := map[string]string{}; lines.Scan(); {
		if name, value, found := bytes.Cut(lines.Bytes(), []byte(": ")); found {
			fields[string(name)] = string(value)
		} else if len(lines.Bytes()) == 0 && len(fields) > 0 {
			var data line
			if err := json.Unmarshal([]byte(fields["data"]), &data); err != nil {
				return err
			}
			if id, moved := fields["id"]; moved {
				s.lastEventID = id
			}
			s.take(fields["event"], data, data.message())
			clear(fields)
		}
	}
	if lines.Err() != nil {
		s.torn = link
	}
	return errors.Join(errCutShort, lines.Err())
}
