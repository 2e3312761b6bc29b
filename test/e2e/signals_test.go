package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestSignalsAndOnlineCountsOverHTTP(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	backend, api := newContract(t, c.Peers[0]), newContract(t, c.Peers[1])
	open := func(on contract, line, body string) func(kind, schema, text string) {
		events := apiclient.ReadEvents(on.open(line, body).Body) //nolint:bodyclose // Close does.
		t.Cleanup(func() { _ = events.Close() })
		return func(kind, schema, text string) {
			event := cluster.Must(events.Next())
			for ; event.Kind != kind || !strings.Contains(string(event.Data), text); event = cluster.Must(events.Next()) {
				if strings.HasPrefix(event.Kind, "signal") && !strings.Contains(line+body, "signals") {
					t.Errorf("%s brought a %s", line, event.Kind)
				}
			}
			on.conforms(schema, event.Data)
		}
	}
	// A bridge on a busy machine sheds signals.
	signal := func(query, payload string) {
		cluster.Eventually(t, func() error {
			answer := backend.open("POST /v1/signals?channel=talk&lifetime_ms=60000"+query, payload)
			if must(answer.Body.Close()); answer.StatusCode != http.StatusAccepted {
				return errors.New(answer.Status)
			}
			return nil
		})
	}
	plain, byQuery := open(api, "GET /v1/events?channel=talk", ""), open(api, "GET /v1/events?channel=talk&signals=true", "")
	signal("", "<typing>")
	byQuery("signal", "Signal", `{"channel":"talk","user":"peer-0","text":"<typing>"`)
	signal("&user=ada", "\xff")
	byBody := open(api, "POST /v1/events", `{"channels":[{"channel":"talk"}],"signals":true}`)
	byBody("signal", "Signal", `"user":"ada","base64":"/w=="`)
	byBody("signal_count", "ChannelCount", `"count":2`)
	signal("", "")
	byQuery("signal", "Signal", `"user":"peer-0","text":"","lifetime_ms":0`)
	backend.call(201, "POST /v1/messages?channel=talk", "hello")
	plain("message", "Message", `"seq":1,`)

	sidebar := open(api, "POST /v1/watch", `{"channels":["talk"],"online":true}`)
	open(backend, "POST /v1/watch", `{"channels":["talk"],"online":true}`)
	sidebar("online", "ChannelCount", `{"channel":"talk","count":2}`)

	api.call(403, "POST /v1/signals?channel=talk&user=ada", "x")
	api.call(413, "POST /v1/signals?channel=talk", strings.Repeat("x", 257))
	for _, query := range []string{"", "channel=talk&lifetime_ms=0", "channel=talk&lifetime_ms=60001", "channel=talk&user="} {
		api.call(400, "POST /v1/signals?"+query, "x")
	}
	api.call(400, "GET /v1/events?channel=talk&signals=yes", "")
}
