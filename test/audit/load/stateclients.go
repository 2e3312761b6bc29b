package load

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/record"
)

func (l library) writeState(ctx context.Context, channel string, entry record.StateKey, value, key string) error {
	named := shardline.StateKey{Name: entry.Name, Shared: entry.Shared}
	named.About, _ = shardline.ParseID(entry.About) // An empty one gives zero.
	if value == "" {
		return problemOf(l.peer.ClearState(ctx, channel, named, shardline.WithKey(key)))
	}
	return problemOf(l.peer.SetState(ctx, channel, named, []byte(value), shardline.WithKey(key)))
}

func stateQuery(channel string) shardline.StateQuery {
	return shardline.StateQuery{Channel: channel, Count: true, Expand: statePrefix}
}

func keyOf(name string, about shardline.ID) record.StateKey {
	if about.IsZero() {
		return record.StateKey{Name: name}
	}
	return record.StateKey{Name: name, About: about.String()}
}

func newsOf(state shardline.ChannelState) stateNews {
	news := stateNews{Cursor: string(state.Cursor)}
	for _, e := range state.Entries {
		news.Entries = append(news.Entries, stateLine{StateKey: keyOf(e.Name, e.About), User: e.User, Text: string(e.Value), Cleared: e.Cleared})
	}
	for _, c := range state.Counts {
		news.Counts = append(news.Counts, stateLine{StateKey: keyOf(c.Name, c.About), Count: &c.Count})
	}
	return news
}

func (l library) readState(ctx context.Context, channel, about string) (stateNews, error) {
	query := stateQuery(channel)
	if id, err := shardline.ParseID(about); err == nil {
		query.About = []shardline.ID{id}
	}
	state, err := l.peer.State(ctx, query)
	return newsOf(state), problemOf(err)
}

func (l library) followState(ctx context.Context, channel, cursor string, take func(stateNews)) error {
	for changes, err := range l.peer.FollowState(ctx, stateQuery(channel), shardline.StateCursor(cursor)) {
		if errors.Is(err, shardline.ErrStateReset) {
			return errStateReset
		} else if err != nil {
			return problemOf(err)
		}
		take(newsOf(changes))
	}
	return errCutShort
}

func (c *httpClient) writeState(ctx context.Context, channel string, entry record.StateKey, value, key string) error {
	method, query := http.MethodPut, url.Values{"channel": {channel}, "name": {entry.Name}, "shared": {strconv.FormatBool(entry.Shared)}}
	if value == "" {
		method = http.MethodDelete
	}
	body, err := c.do(ctx, method, "/v1/state?"+query.Encode()+aboutParam(entry.About), http.Header{"Idempotency-Key": {key}}, []byte(value))
	if err != nil {
		return err
	}
	return body.Close()
}

func aboutParam(message string) string {
	if message == "" {
		return ""
	}
	return "&about=" + message
}

func stateParams(channel string) string {
	return url.Values{"channel": {channel}, "count": {"true"}, "expand": {statePrefix}}.Encode()
}

// add takes one line of JSON.
func (news *stateNews) add(text string) error {
	var line struct {
		stateLine
		Cursor string
	}
	switch err := json.Unmarshal([]byte(text), &line); {
	case err != nil:
		return err
	case line.Name == "":
		news.Cursor = line.Cursor
	case line.Count != nil:
		news.Counts = append(news.Counts, line.stateLine)
	default:
		news.Entries = append(news.Entries, line.stateLine)
	}
	return nil
}

func (c *httpClient) readState(ctx context.Context, channel, about string) (news stateNews, err error) {
	body, err := c.do(ctx, http.MethodGet, "/v1/state?"+stateParams(channel)+aboutParam(about), nil, nil)
	if err != nil {
		return news, err
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); err == nil && lines.Scan(); {
		err = news.add(lines.Text())
	}
	if news.Cursor == "" {
		return news, errors.Join(errCutShort, err)
	}
	return news, err
}

// followState takes the events up to each one with an id together.
func (c *httpClient) followState(ctx context.Context, channel, cursor string, take func(stateNews)) error {
	body, err := c.do(ctx, http.MethodGet, "/v1/state/changes?after="+cursor+"&"+stateParams(channel), nil, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	lines, news, whole := bufio.NewScanner(body), stateNews{}, false
	for err == nil && lines.Scan() {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == "event" && value == "reset":
			return errStateReset
		case field == "event" && value == "denied":
			return problemOf(&shardline.DeniedError{})
		case field == "id":
			whole = true
		case field == "data":
			err = news.add(value)
		case whole:
			take(news)
			news, whole = stateNews{}, false
		}
	}
	return errors.Join(errCutShort, err, lines.Err())
}

func (p *Phone) writeState(ctx context.Context, channel string, entry record.StateKey, value, key string) error {
	return ask(p.process.Load(), phone.Request{"kind": "writeState", "channel": channel, "entry": entry, "value": value, "key": key}, func(reply) {})(ctx)
}

// newsIn reads a phone's reply about state.
func newsIn(text []byte) (stateNews, error) {
	var event struct {
		stateNews
		Kind, Code, Detail string
	}
	switch err := json.Unmarshal(text, &event); {
	case err != nil || event.Kind == "changes":
		return event.stateNews, err
	case event.Kind == "reset":
		return stateNews{}, errStateReset
	}
	return stateNews{}, reply{Kind: event.Kind, Code: event.Code, Detail: event.Detail}.failure()
}

func (p *Phone) readState(ctx context.Context, channel, about string) (news stateNews, err error) {
	err = p.process.Load().Ask(phone.Request{"kind": "readState", "channel": channel, "about": about}, func(text []byte) (_ bool, err error) {
		news, err = newsIn(text)
		return true, err
	})(ctx)
	return news, err
}

func (p *Phone) followState(ctx context.Context, channel, cursor string, take func(stateNews)) error {
	process, name := p.process.Load(), rand.Uint32()
	err := process.Ask(phone.Request{"kind": "followState", "name": name, "channel": channel, "after": cursor}, func(text []byte) (bool, error) {
		news, err := newsIn(text)
		if err == nil {
			take(news)
		}
		return err != nil, err
	})(ctx)
	// A phone that is suspended answers only later.
	go ask(process, phone.Request{"kind": "unwatch", "name": name}, func(reply) {})(context.Background()) //nolint:errcheck // It may have died.
	return err
}
