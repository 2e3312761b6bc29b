package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestTheHTTPAPIKeepsToItsOpenAPIFile(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 2})
	payloads := []string{"", "plain", "\"<a>\\\n\x00\u2028\u00e9", "\xff\xfe", strings.Repeat("\x01", 128<<10)}
	var acks []httpapi.Ack
	for i, payload := range payloads {
		answer := newContract(t, c.Peers[0]).call(201, "POST /v1/messages?channel=a", payload, "Idempotency-Key", fmt.Sprint("key-", i))
		acks = append(acks, decoded[httpapi.Ack](answer))
	}
	t.Run("history", func(t *testing.T) { checkRanges(newContract(t, c.Peers[1]), payloads, acks) })
	t.Run("events", func(t *testing.T) { checkPositions(newContract(t, c.Peers[1]), acks) })
	t.Run("watch", func(t *testing.T) { checkWatch(newContract(t, c.Peers[1])) })
	t.Run("errors", func(t *testing.T) { checkErrors(newContract(t, c.Peers[0]), acks[1]) })
	t.Run("grants", func(t *testing.T) {
		api := newContract(t, c.Peers[0])
		api.call(204, "POST /v1/grants", c.Operate("grant", "peer-0", "--read", "a", "--identity",
			cluster.Run(t, "key", filepath.Join(c.Dir, "config", "peer-0.pem"))))
		api.call(403, "POST /v1/grants", "junk")
		api.call(200, "GET /v1/status", "")
	})
}

func seqsOf(messages []httpapi.Message) string {
	var seqs []string
	for _, message := range messages {
		seqs = append(seqs, fmt.Sprint(message.Seq))
	}
	return strings.Join(seqs, "")
}

func checkRanges(api contract, payloads []string, acks []httpapi.Ack) {
	all, end := api.history("channel=a")
	for i, message := range all {
		if cluster.Payload(message) != payloads[i] || message.ID != acks[i].ID || message.User != "peer-0" || message.Key != fmt.Sprint("key-", i) {
			api.Errorf("message %d is %.200v", i, message)
		}
	}
	if len(all) != len(payloads) || end.CompleteUntil.IsZero() {
		api.Fatalf("got %d messages, and %+v", len(all), end)
	}
	at := func(i int) string {
		return url.QueryEscape(all[i].Time.In(time.FixedZone("", 7200)).Format(time.RFC3339Nano))
	}
	for query, want := range map[string]string{
		"after=start":                  "12345",
		"after=" + acks[1].ID.String(): "345",
		"after=" + acks[0].ID.String() + "&before=" + acks[3].ID.String(): "23",
		"after=" + acks[3].ID.String() + "&before=" + acks[0].ID.String(): "",
		"before=" + strings.Repeat("0", 26):                               "",
		"since=" + at(1) + "&until=" + at(3):                              "23",
		"until=0001-01-01T00:00:00Z":                                      "",
		"since=9999-01-01T00:00:00Z":                                      "",
		"until=9999-01-01T00:00:00Z":                                      "12345",
		"limit=2":                                                         "12 more",
		"limit=5":                                                         "12345",
		"order=desc&limit=2":                                              "54 more",
		"order=desc&limit=2&before=" + acks[2].ID.String():                "21",
	} {
		messages, end := api.history("channel=a&" + query)
		if got := seqsOf(messages) + map[bool]string{true: " more"}[end.More]; got != want {
			api.Errorf("%s gives %q, not %q", query, got, want)
		}
	}
	heads := decoded[httpapi.Heads](api.call(200, "POST /v1/heads", "\ufeff"+`{"channels":["empty","a"]}`+"\r\n")).Heads
	if !slices.Equal(heads, []httpapi.Head{{Channel: "empty"}, {Channel: "a", Seq: 5, ID: acks[4].ID, Posts: 5}}) {
		api.Errorf("the heads are %v", heads)
	}
}

func checkPositions(api contract, acks []httpapi.Ack) {
	for query, want := range map[string]string{"": "", "&after=start": "12345", "&last=2": "45", "&after=" + acks[1].ID.String(): "345"} {
		if messages, _ := api.catchUp("GET /v1/events?channel=a&channel=b"+query, ""); seqsOf(messages) != want {
			api.Errorf("%q gives %q, not %q", query, seqsOf(messages), want)
		}
	}
	api.call(400, "POST /v1/events", `{"channels":[{"channel":"a","cursor":{"seq":3}}]}`)
	body := fmt.Sprintf(`{"channels":[{"channel":"a","cursor":{"seq":3,"time_ms":%d}},{"channel":"b","last":1}`, acks[2].ID.Time().UnixMilli())
	for i := range 500 {
		body += fmt.Sprintf(`,{"channel":"room-%d","after":"start"}`, i)
	}
	messages, id := api.catchUp("POST /v1/events", body+"]}")
	api.call(201, "POST /v1/messages?channel=room-499", "news")
	missed, _ := api.catchUp("POST /v1/events", body+"]}", "Last-Event-ID", id)
	if seqsOf(messages) != "45" || len(missed) != 1 || missed[0].Channel != "room-499" || len(id) > 2*502 {
		api.Errorf("got %q, then after an id of %d bytes %+v", seqsOf(messages), len(id), missed)
	}
	api.call(400, "GET /v1/events?channel=a", "", "Last-Event-ID", id)
}

func checkErrors(api contract, saved httpapi.Ack) {
	if again := decoded[httpapi.Ack](api.call(201, "POST /v1/messages?channel=a", "plain", "Idempotency-Key", "key-1")); again.ID != saved.ID {
		api.Errorf("a repeat got %+v, not %+v", again, saved)
	}
	api.call(422, "POST /v1/messages?channel=a", "another", "Idempotency-Key", "key-1")
	api.call(413, "POST /v1/messages?channel=a", strings.Repeat("x", 128<<10+1))
	api.call(400, "POST /v1/messages?channel=a", "", "Idempotency-Key", strings.Repeat("k", 129))
	api.call(401, "POST /v1/messages?channel=a", "", "Authorization", "Bearer wrong")
	api.call(403, "POST /v1/messages?channel=a", "from a page", "Origin", "https://foreign.example")
	for _, line := range []string{
		"POST /v1/messages", "POST /v1/messages?channel=%ff", "POST /v1/messages?channel=a&channel=b", "POST /v1/messages?channel=%",
		"GET /v1/messages?channel=" + strings.Repeat("n", 129), "GET /v1/messages?channel=a&limt=1", "GET /v1/messages?channel=a&limit=0",
		"GET /v1/messages?channel=a&after=", "GET /v1/messages?channel=a&until=noon", "GET /v1/messages?channel=a&order=up",
		"GET /v1/events", "GET /v1/events?channel=", "GET /v1/events?channel=a&after=1", "GET /v1/events?channel=a&after=start&last=1",
	} {
		api.call(400, line, "")
	}
	for _, body := range []string{"", "[]", `{"channel":["a"]}`, `{"channels":["a"]}{}`, "{\"channels\":[\"\xff\"]}", `{"channels":[` + strings.Repeat(`"a",`, 2000) + `"a"]}`} {
		api.call(400, "POST /v1/heads", body)
	}
	if messages, _ := api.history("channel=a"); len(messages) != 5 {
		api.Errorf("requests that failed have left %d messages", len(messages)-5)
	}
}

func TestRefusedAndUnsettledRequestsCarryHints(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	api, ledger := newContract(t, c.Peers[0]), cluster.NewLedger(t)
	c.Operate("network", "set", "--channel-message-rate", "1", "--channel-message-burst", "1")
	// A peer may wait out a short hint by itself, so the flood is more than it could wait for.
	var flood sync.WaitGroup
	for range 40 {
		flood.Go(func() { ledger.TryPost(c.Peers[0], "flooded") })
	}
	flood.Wait()
	if !slices.ContainsFunc(ledger.Posts(), func(post *cluster.Post) bool { return post.Err != nil && !post.Unsettled }) {
		t.Error("no post of the flood was refused")
	}

	leader := c.Leader(0)
	followers := slices.DeleteFunc(slices.Clone(c.Bridges), func(bridge *cluster.Node) bool { return bridge == leader })
	for _, follower := range followers {
		follower.Pause()
	}
	problems := make([]httpapi.Problem, 3)
	for i, line := range []string{"POST /v1/messages?channel=stalled", "GET /v1/messages?channel=stalled", "GET /v1/events?channel=stalled"} {
		flood.Go(func() {
			began, response := time.Now(), api.open(line, "")
			defer response.Body.Close()
			hinted := response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable
			if !hinted || time.Since(began) > 15*time.Second {
				t.Errorf("without a quorum, %s got %s after %v", line, response.Status, time.Since(began))
				return
			}
			problems[i] = decoded[httpapi.Problem](cluster.Must(io.ReadAll(response.Body)))
		})
	}
	flood.Wait()
	for _, follower := range followers {
		follower.Resume()
	}
	if slices.ContainsFunc(problems, func(p httpapi.Problem) bool { return p.RetryAfterMs == 0 }) || problems[0].Key == "" {
		t.Fatalf("want hints, and a key to repeat the send with: %+v", problems)
	}
	cluster.Run(t, "send", "--peer", c.Peers[0].Dir, "--key", problems[0].Key, "stalled", "")
	if messages, _ := api.history("channel=stalled"); len(messages) != 1 {
		t.Errorf("the repeat has left %d messages", len(messages))
	}
	ledger.Check(c.Peers[0])
}

func TestAHistoryThatIsCutShortHasNoEndLine(t *testing.T) {
	t.Parallel()
	// The range is larger than all the buffers between the bridge and the reader.
	const count = 400
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Operate("network", "set", "--channel-byte-burst", fmt.Sprint(2*count*128<<10))
	client, ctx := c.Peers[0].Client, patient(t)
	for range count {
		must(apiclient.Retry(ctx, func() error {
			_, err := client.Send(ctx, "large", "", []byte(strings.Repeat("x", 128<<10)))
			return err
		}))
	}
	var got uint64
	_, err := client.History(ctx, url.Values{"channel": {"large"}}, func(line []byte) error {
		if got++; decoded[httpapi.Message](line).Seq != got {
			t.Errorf("line %d is another message", got)
		}
		for _, bridge := range c.Bridges {
			if got == 1 {
				bridge.Kill()
			}
		}
		return nil
	})
	if !errors.Is(err, apiclient.ErrCutShort) || ctx.Err() != nil {
		t.Errorf("after %d messages of %d, the answer ended with %v", got, count, err)
	}
}
