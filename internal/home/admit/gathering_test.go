package admit

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestOnlyLonePostsInLargeChannelsWaitForAnEntry(t *testing.T) {
	g := Gathering{MayWait: func(channel string) bool { return channel == "hall" }}
	post := func(user, channel string, bytes int) []Request {
		return []Request{{Send: &wire.Send{Content: &wire.Content{User: user, Channel: channel, Payload: make([]byte, bytes)}}}}
	}
	for _, step := range []struct {
		why      string
		atMs     int
		requests []Request
		want     string
	}{
		{"the shard has been quiet", 1000, post("a", "hall", 1), "a"},
		{"an entry has just left", 1010, post("b", "hall", 1), ""},
		{"an entry has just left", 1020, post("c", "hall", 1), ""},
		{"their time has not come", 1049, nil, ""},
		{"their time has come", 1050, nil, "bc"},
		{"an entry has just left", 1051, post("d", "hall", 1), ""},
		{"the sender waits for each ack", 1052, post("b", "hall", 1), "db"},
		{"an entry has just left", 1053, post("e", "hall", 1), ""},
		{"a club waits for nothing", 1054, post("f", "club", 1), "ef"},
		{"an entry has just left", 1055, post("g", "hall", 1), ""},
		{"a fence waits for nothing", 1056, []Request{{Send: &wire.Send{Content: &wire.Content{Channel: "hall"}}, Fence: func() {}}}, "g"},
		{"the entry is large", 1057, post("h", "hall", gatherBytes), "h"},
	} {
		var got strings.Builder
		for _, request := range g.Pass(time.Duration(step.atMs)*time.Millisecond, step.requests) {
			got.WriteString(request.Send.GetContent().GetUser())
		}
		if waits := g.Deadline() != wire.Never; got.String() != step.want || waits != (step.want == "") {
			t.Errorf("at %d ms, where %s: passed %q, want %q; more wait: %v", step.atMs, step.why, got.String(), step.want, waits)
		}
	}
}
