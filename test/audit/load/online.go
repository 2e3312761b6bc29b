package load

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/record"
)

// counter is a client that can ask how many users are online. It returns when its watch ends.
type counter interface {
	countOnline(ctx context.Context, channel string, take func(users int)) error
}

// startCounting has each peer, and the stranger, stay online in the first channel.
func (l *Load) startCounting() {
	start := func(peer *Peer) {
		client, can := peer.client.(counter)
		if !can {
			return
		}
		l.spawn(&l.listeners, func(*rand.Rand) {
			for pause(l.listening, rewatchGap) {
				c := record.Counting{Call: record.Call{Peer: peer.Name, Began: record.Now()}, Channel: l.Channels[0], User: peer.User, Forbidden: peer == l.Stranger}
				conclude(l.listening, &c.Call, client.countOnline(l.listening, c.Channel, func(users int) {
					c.Counts = append(c.Counts, record.OnlineCount{At: record.Now(), Users: users})
				}))
				l.Out.Write(record.Entry{Counting: &c})
			}
		})
	}
	for _, peer := range l.Peers {
		start(peer)
	}
	if l.Stranger != nil {
		start(l.Stranger)
	}
}

func (l library) countOnline(ctx context.Context, channel string, take func(int)) error {
	watch, err := l.peer.Watch([]string{channel}, shardline.WatchOptions{Online: true})
	if err != nil {
		return problemOf(err)
	}
	defer watch.Close()
	for event, err := range watch.Events(ctx) {
		if err != nil || event.Kind == shardline.EventDenied {
			return problemOf(errors.Join(err, event.Err))
		} else if event.Kind == shardline.EventOnline {
			take(event.Online)
		}
	}
	return errCutShort
}

func (c *httpClient) countOnline(ctx context.Context, channel string, take func(int)) error {
	request, err := json.Marshal(map[string]any{"channels": []string{channel}, "online": true})
	if err != nil {
		return err
	}
	body, err := c.do(ctx, http.MethodPost, "/v1/watch", nil, request)
	if err != nil {
		return err
	}
	defer body.Close()
	lines, kind := bufio.NewScanner(body), ""
	for lines.Scan() && kind != record.EventDenied {
		if name, value, _ := strings.Cut(lines.Text(), ": "); name == "event" {
			kind = value
		} else if name == "data" && kind == "online" {
			var online struct{ Count int }
			if err := json.Unmarshal([]byte(value), &online); err != nil {
				return err
			}
			take(online.Count)
		}
	}
	return errors.Join(errCutShort, lines.Err())
}

func (p *Phone) countOnline(ctx context.Context, channel string, take func(int)) error {
	process, name := p.process.Load(), rand.Uint32()
	err := process.Ask(phone.Request{"kind": "countOnline", "name": name, "channel": channel}, func(text []byte) (bool, error) {
		var event struct {
			Kind, Code, Detail string
			Count              int
		}
		if err := json.Unmarshal(text, &event); err != nil || event.Kind == "failed" {
			return true, errors.Join(err, reply{Kind: event.Kind, Code: event.Code, Detail: event.Detail}.failure())
		}
		take(event.Count)
		return false, nil
	})(ctx)
	// A phone that is suspended answers only later.
	go ask(process, phone.Request{"kind": "unwatch", "name": name}, func(reply) {})(context.Background()) //nolint:errcheck // It may have died.
	return err
}
