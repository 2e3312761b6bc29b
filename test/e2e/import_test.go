package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/importer"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// foreignHistory has posts in 40 rooms, many in the same second, and a channel whose first 99 messages have expired.
func foreignHistory(t *testing.T, posts int) (path string) {
	var text strings.Builder
	for i := range posts {
		at := time.Date(2020, 1, 1, 0, 0, i/100*3600, 0, time.UTC).Format(time.RFC3339)
		fmt.Fprintf(&text, `{"id":"m%d","channel":"room-%d","user":"u%d","time":%q,"text":"post %[1]d %0200[1]d"}`+"\n", i, i%40, i%7, at)
	}
	text.WriteString(`{"id":"a","channel":"aged","seq":100,"user":"ada","key":"k","time":"2021-01-01T00:00:00Z","text":"kept"}
{"id":"b","channel":"aged","user":"ada","time":"2021-01-02T00:00:00Z","text":"regretted"}
{"channel":"aged","user":"mod","time":"2021-01-03T00:00:00Z","deletes":"b"}
{"channel":"aged","user":"ada","time":"2021-01-04T00:00:00Z","deleted":true}
{"channel":"aged","time":"2021-01-05T00:00:00Z","lost":true}
{"channel":"aged","user":"bob","time":"2021-01-06T00:00:00Z","name":"like","about":"a","text":""}
{"channel":"aged","shared":true,"by":"mod","time":"2021-01-01T00:00:00Z","name":"topic","base64":"/w=="}
{"channel":"aged","expired_deletions":9}
{"end":true}
`)
	path = filepath.Join(t.TempDir(), "history.jsonl")
	cluster.WriteFile(path, text.String())
	return path
}

// importUntil runs an import that ends at the first step for which stop says so.
func importUntil(t *testing.T, c *cluster.Cluster, path string, stop func(*wire.Import) bool) {
	leaders, killed := cluster.Must(c.Network().Leaders(t.Context())), errors.New("killed")
	defer leaders.Close()
	run := importer.Import{Map: c.Map(), Table: path + ".ids", Progress: func(string, uint64, uint64) {}}
	run.Ask = func(ctx context.Context, order *wire.Import) (*wire.Imported, error) {
		if stop(order) {
			return nil, killed
		}
		return leaders.Ask(ctx, order)
	}
	if _, err := run.Run(patient(t), path); !errors.Is(err, killed) || !errors.Is(err, importer.ErrUnfinished) {
		t.Fatalf("the import ended with %v", err)
	}
}

func wantClosed(t *testing.T, c *cluster.Cluster, channel string) {
	peer := c.Open(c.Options("early"))
	defer peer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	post := peer.SendAsync(channel, []byte("early"))
	if heads, err := peer.Heads(ctx, []string{channel}); err == nil {
		t.Errorf("a closed network answers %+v", heads)
	}
	if ack, err := post.Wait(ctx); err == nil {
		t.Errorf("a closed network has saved %+v", ack)
	}
}

func TestAnImportGoesOnThroughKillsAndTheNetworkThenWorksAsIfItHadSavedAll(t *testing.T) {
	t.Parallel()
	const posts = 12_000
	c, path := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1}), foreignHistory(t, posts)
	backend, ada := c.Peers[0], c.Open(c.Options("ada"))
	waiting := cluster.NewReader(t, backend, url.Values{"channel": {"room-0"}})
	tail := cluster.Must(backend.Client.Tail(patient(t), nil, ""))
	defer tail.Close()

	var loads atomic.Int32
	leader := c.Leader(0)
	importUntil(t, c, path, func(order *wire.Import) bool {
		if order.Shard == 0 && order.Step == wire.ImportStep_IMPORT_STEP_LOAD && loads.Add(1) == 2 {
			leader.Kill()
		}
		return loads.Load() > 3
	})
	wantClosed(t, c, "room-1")
	wantFailure(t, cluster.Try(t, "", "import", foreignHistory(t, 1), "--dir", c.Dir), "a part of another file")
	leader.Wipe()
	leader.Start()
	eachNode(c.Bridges, (*cluster.Node).Kill)
	eachNode(c.Bridges, (*cluster.Node).Launch)
	importUntil(t, c, path, func(order *wire.Import) bool {
		return order.Step == wire.ImportStep_IMPORT_STEP_OPEN && order.Shard == 1
	})
	wantText(t, c.Operate("import", path), fmt.Sprintf("imported %d messages and 2 entries of state in 41 channels", posts+5))

	awaitDeliveries(t, waiting, posts/40)
	for event := cluster.Must(tail.Next()); event.Kind != httpapi.EventReset; event = cluster.Must(tail.Next()) {
		if event.Kind == httpapi.EventMessage {
			t.Fatalf("a tail from before gets a message ahead of its reset: %s", event.Data)
		}
	}
	aged, end := cluster.History(t, backend, url.Values{"channel": {"aged"}})
	if len(aged) != 5 || aged[0].Seq != 100 || aged[0].Time.Year() != 2021 || !aged[1].Deleted || aged[2].Deletes != aged[1].ID || !aged[4].Lost || end.ExpiredThrough != 99 {
		t.Fatalf("got %+v and %+v", aged, end)
	}
	if ack := cluster.Must(ada.Send(patient(t), "aged", []byte("kept"), shardline.WithKey("k"))); ack.ID != aged[0].ID {
		t.Errorf("a retry of an imported post got %+v", ack)
	}
	before := c.Operate("export", "--state")
	wantText(t, before, fmt.Sprintf(`"about":"%v","text":""`, aged[0].ID), `"base64":"/w=="`, fmt.Sprintf(`"messages":%d,"entries":2}`, posts+5))
	if ack := cluster.Must(ada.Delete(patient(t), "aged", aged[0].ID)); ack.Seq != 105 {
		t.Errorf("the deletion of an imported post got %+v", ack)
	}
	wantText(t, c.Operate("import", path), "nothing was changed")
	wantText(t, c.Operate("export", "--state"), fmt.Sprintf(`"messages":%d,"entries":1}`, posts+6))
	wantFailure(t, cluster.Try(t, "", "import", foreignHistory(t, 1), "--dir", c.Dir), "has saved other messages")
	c.AwaitHealthy()
}

// exportedLines returns an export's lines in one order, with the IDs that a table gives them.
func exportedLines(export string, table map[string]string) (lines []string) {
	for _, line := range parseLines[map[string]any](export) {
		if line["seq"] == nil {
			// A write's ID counts the values that it has replaced.
			delete(line, "id")
		}
		for _, field := range []string{"id", "deletes", "about"} {
			if id, changed := table[fmt.Sprint(line[field])]; changed {
				line[field] = id
			}
		}
		lines = append(lines, fmt.Sprint(line))
	}
	return slices.Sorted(slices.Values(lines))
}

// It runs alone, since its 384 seats need two processors.
func TestAMoveFrom2ShardsTo128KeepsTheExportAndTheBans(t *testing.T) {
	old := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	old.Operate("import", foreignHistory(t, 400))
	ada := old.Open(old.Options("ada"))
	for i := range 20 {
		channel := fmt.Sprint("room-", i*3)
		id := cluster.Must(ada.Send(patient(t), channel, []byte{0xff, byte(i)})).ID
		for _, value := range []string{"first", "second"} {
			must(ada.SetState(patient(t), channel, shardline.StateKey{Name: "edit", About: id}, []byte(value)))
		}
		if i%4 == 0 {
			cluster.Must(ada.Delete(patient(t), channel, id))
		}
	}
	export, path := old.Operate("export", "--state"), filepath.Join(t.TempDir(), "export.jsonl")
	cluster.WriteFile(path, export)
	wantFailure(t, cluster.Try(t, "", "import", path, "--dir", old.Dir), "has saved other messages")

	grown := cluster.Up(t, cluster.Size{Shards: 128, Bridges: 3, Peers: 1})
	banned := grown.Options("mallory")
	old.Operate("revoke", "mallory")
	old.Stop()
	eachNode(grown.Bridges, (*cluster.Node).Kill)
	for _, bridge := range grown.Bridges {
		bans := cluster.Must(os.ReadFile(filepath.Join(old.Bridges[0].Dir, "revocations.1")))
		cluster.WriteFile(filepath.Join(bridge.Dir, "revocations.1"), string(bans))
		bridge.Launch()
	}
	grown.Operate("import", path)

	table := map[string]string{}
	for _, row := range parseLines[map[string]string](string(cluster.Must(os.ReadFile(filepath.Join(grown.Dir, "import-ids.jsonl"))))) {
		table[row["old"]] = row["new"]
	}
	want, got := exportedLines(export, table), exportedLines(grown.Operate("export", "--state"), nil)
	if len(got) != len(want) || len(table) < 400 {
		t.Fatalf("the export has %d lines, not %d, and the table %d", len(got), len(want), len(table))
	}
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("the export has\n%s\nin place of\n%s", got[i], want[i])
		}
	}
	if head := cluster.Must(grown.Open(grown.Options("ada")).Heads(patient(t), []string{"aged"}))[0]; head.Seq != 104 || head.Posts != 94 {
		t.Errorf("a channel with 9 expired deletions and 1 kept has the head %+v", head)
	}
	if _, err := shardline.Open(patient(t), banned); err == nil || !strings.Contains(err.Error(), "denied") {
		t.Errorf("a banned user's peer opens with %v", err)
	}
}
