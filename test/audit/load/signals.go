package load

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/audit/phone"
	"github.com/shardline/shardline/test/audit/record"
)

const signalGap = 1500 * time.Millisecond

// signaller is a client that has signals. Its listen returns when the listener ends.
type signaller interface {
	signal(ctx context.Context, channel, text string) error
	hear(ctx context.Context, channel string, take func(user, text string)) error
}

// startSignals starts a signaller for each user and a listener on each peer, all in the first channel.
func (l *Load) startSignals() {
	users := map[string]bool{}
	start := func(peer *Peer, forbidden bool) {
		client, can := peer.client.(signaller)
		if !can {
			return
		}
		l.spawn(&l.listeners, func(*rand.Rand) {
			for pause(l.listening, rewatchGap) {
				l.hearOnce(client, record.Listening{Call: record.Call{Peer: peer.Name}, Channel: l.Channels[0], Forbidden: forbidden})
			}
		})
		if users[peer.User] {
			return
		}
		users[peer.User] = true
		l.spawn(&l.talkers, func(random *rand.Rand) {
			for n := 1; pause(l.talking, about(random, signalGap)); n++ {
				s := record.Signal{Channel: l.Channels[0], User: peer.User, N: n, Forbidden: forbidden}
				peer.call(l.settling, &s.Call, func(ctx context.Context) error { return client.signal(ctx, s.Channel, strconv.Itoa(n)) })
				l.Out.Write(record.Entry{Signal: &s})
			}
		})
	}
	for _, peer := range l.Peers {
		start(peer, false)
	}
	if l.Stranger != nil {
		start(l.Stranger, true)
	}
}

// hearOnce leaves out the withdrawals that stand for signals which had ended on their way.
func (l *Load) hearOnce(client signaller, listening record.Listening) {
	listening.Began = record.Now()
	conclude(l.listening, &listening.Call, client.hear(l.listening, listening.Channel, func(user, text string) {
		if text != "" {
			listening.Heard = append(listening.Heard, record.Heard{At: record.Now(), User: user, Text: text})
		}
	}))
	l.Out.Write(record.Entry{Listening: &listening})
}

func (l library) signal(ctx context.Context, channel, text string) error {
	return problemOf(l.peer.Signal(ctx, channel, []byte(text), record.SignalLifetime))
}

func (l library) hear(ctx context.Context, channel string, take func(user, text string)) error {
	listener, err := l.peer.Listen(channel)
	if err != nil {
		return problemOf(err)
	}
	defer listener.Close()
	for event, err := range listener.Events(ctx) {
		if err != nil || event.Kind == shardline.EventDenied {
			return problemOf(errors.Join(err, event.Err))
		}
		take(event.User, string(event.Payload))
	}
	return errCutShort
}

func (c *httpClient) signal(ctx context.Context, channel, text string) error {
	query := url.Values{"channel": {channel}, "lifetime_ms": {fmt.Sprint(record.SignalLifetime.Milliseconds())}}
	body, err := c.do(ctx, http.MethodPost, "/v1/signals?"+query.Encode(), nil, []byte(text))
	if err != nil {
		return err
	}
	return body.Close()
}

func (c *httpClient) hear(ctx context.Context, channel string, take func(user, text string)) error {
	body, err := c.do(ctx, http.MethodGet, "/v1/events?signals=true&channel="+url.QueryEscape(channel), nil, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	for lines, isSignal := bufio.NewReader(body), false; ; {
		line, err := lines.ReadString('\n')
		var heard struct{ User, Text string }
		if err == nil && isSignal {
			err = json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &heard)
		}
		if err != nil {
			return errors.Join(errCutShort, err)
		}
		take(heard.User, heard.Text)
		isSignal = line == "event: signal\n"
	}
}

func (p *Phone) signal(ctx context.Context, channel, text string) error {
	request := phone.Request{"kind": "signal", "channel": channel, "text": text, "lifetimeMs": record.SignalLifetime.Milliseconds()}
	return ask(p.process.Load(), request, func(reply) {})(ctx)
}

func (p *Phone) hear(ctx context.Context, channel string, take func(user, text string)) error {
	process, name := p.process.Load(), rand.Uint32()
	err := process.Ask(phone.Request{"kind": "hear", "name": name, "channel": channel}, func(text []byte) (bool, error) {
		var event struct{ Kind, Code, Detail, User, Text string }
		if err := json.Unmarshal(text, &event); err != nil || event.Kind == "failed" {
			return true, errors.Join(err, reply{Kind: event.Kind, Code: event.Code, Detail: event.Detail}.failure())
		}
		take(event.User, event.Text)
		return false, nil
	})(ctx)
	// A phone that is suspended answers only later.
	go ask(process, phone.Request{"kind": "unwatch", "name": name}, func(reply) {})(context.Background()) //nolint:errcheck // It may have died.
	return err
}
