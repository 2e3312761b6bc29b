package e2e

import (
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func checkWatch(api contract) {
	events := apiclient.ReadEvents(api.open("POST /v1/watch", `{"channels":["w","w"],"preview":true}`).Body) //nolint:bodyclose // Close does.
	defer events.Close()
	next := func() (head httpapi.WatchedHead, text string) {
		event := cluster.Must(events.Next())
		for event.Kind != httpapi.EventHead {
			api.conforms("Notice", event.Data)
			event = cluster.Must(events.Next())
		}
		api.conforms("WatchedHead", event.Data)
		return decoded[httpapi.WatchedHead](event.Data), strings.TrimSpace(string(event.Data))
	}
	if _, got := next(); got != `{"channel":"w","seq":0,"posts":0}` {
		api.Errorf("an empty channel has the head %s", got)
	}
	var ack httpapi.Ack
	for i, post := range [][2]string{{"<b>\n", `"text":"<b>\n"`}, {"\xff", `"base64":"/w=="`}, {"", `"text":""`}} {
		ack = decoded[httpapi.Ack](api.call(201, "POST /v1/messages?channel=w", post[0]))
		want := fmt.Sprintf(`{"channel":"w","seq":%d,"id":"%v","posts":%[1]d,"preview":{"id":"%v","time":"%s","user":"peer-1",%s,"truncated":false}}`,
			i+1, ack.ID, ack.ID.Time().Format(time.RFC3339Nano), post[1])
		if _, got := next(); got != want {
			api.Errorf("got %s, not %s", got, want)
		}
	}
	api.call(204, "DELETE /v1/messages?channel=w&id="+ack.ID.String(), "")
	head, text := next()
	if head.Seq != 4 || head.Posts != 3 || head.Preview != nil {
		api.Errorf("after the deletion: %s", text)
	}
	checkWatchReset(api, head.ID)
	tooMany := `"w"`
	for i := range 2000 {
		tooMany += fmt.Sprintf(`,"%d"`, i)
	}
	for _, body := range []string{`{}`, `{"channels":[]}`, `{"channels":[""]}`, `{"channels":["w"],"previews":true}`, `{"channels":["w"],"preview_bytes":161}`,
		`{"channels":["w"],"read":[{"channel":"x"}]}`, `{"channels":["w"],"read":[{"channel":"w"},{"channel":"w"}]}`,
		`{"channels":["w"],"read":[{"channel":"w","seq":2,"posts":2}]}`, `{"channels":[` + tooMany + `]}`} {
		api.call(400, "POST /v1/watch", body)
	}
}

// checkWatchReset names a marker that the shard has never had. It is older than every record, so it shares none of them.
func checkWatchReset(api contract, last chain.ID) {
	longAgo, _ := chain.StampsIn(last.Time().Add(-time.Hour).UnixMilli())
	lost := chain.NewID(longAgo, last.Shard(), last.Epoch(), 9)
	body := fmt.Sprintf(`{"channels":["w"],"read":[{"channel":"w","seq":9,"id":"%v","posts":8}]}`, lost)
	events := apiclient.ReadEvents(api.open("POST /v1/watch", body).Body) //nolint:bodyclose // Close does.
	defer events.Close()
	for _, want := range []string{"reset 0 of 0", "head 3 of 4"} {
		event := cluster.Must(events.Next())
		for event.Kind != httpapi.EventHead && event.Kind != httpapi.EventReset {
			event = cluster.Must(events.Next())
		}
		api.conforms("WatchedHead", event.Data)
		if head := decoded[httpapi.WatchedHead](event.Data); fmt.Sprintf("%s %d of %d", event.Kind, head.Posts, head.Seq) != want {
			api.Errorf("got %s %s, not %s", event.Kind, event.Data, want)
		}
	}
}
