package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/apiclient"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// wantEveryPost checks that messages are the ledger's posts, each once, and each shard's in order.
func wantEveryPost(t *testing.T, what string, ledger *cluster.Ledger, messages []httpapi.Message) {
	t.Helper()
	posts, last := map[shardline.ID]*cluster.Post{}, map[uint32]shardline.ID{}
	for _, post := range ledger.Posts() {
		posts[post.Ack.ID] = post
	}
	for _, m := range messages {
		if post := posts[m.ID]; post == nil || post.Channel != m.Channel || post.Text() != cluster.Payload(m) || m.ID.Compare(last[m.ID.Shard()]) <= 0 {
			t.Fatalf("%s has %s #%d twice, out of order or changed", what, m.Channel, m.Seq)
		}
		last[m.ID.Shard()] = m.ID
	}
	if len(messages) != len(posts) {
		t.Errorf("%s has %d messages of %d", what, len(messages), len(posts))
	}
}

func parseLines[T any](text string) (values []T) {
	for line := range strings.Lines(text) {
		var value T
		must(json.Unmarshal([]byte(line), &value))
		values = append(values, value)
	}
	return values
}

// readTail goes on from an id for some messages, and returns the id of the last.
func readTail(t *testing.T, events *apiclient.Events, count int, messages *[]httpapi.Message) (id string) {
	t.Helper()
	defer events.Close()
	for count += len(*messages); len(*messages) < count; {
		if event := cluster.Must(events.Next()); event.Kind == httpapi.EventMessage {
			*messages, id = append(*messages, parseLines[httpapi.Message](string(event.Data))...), event.ID
		}
	}
	return id
}

func TestATailHasEveryMessageOnceWhileABridgeDies(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 3, Bridges: 4, Peers: 2})
	backend, ledger := c.Peers[0], cluster.NewLedger(t)
	open := func(query url.Values, id string) *apiclient.Events {
		return cluster.Must(backend.Client.Tail(patient(t), query, id))
	}
	events := open(nil, "")
	stop := ledger.Load(c.Peers, slices.Concat(c.Channels("one"), c.Channels("two")), pace)
	var live []httpapi.Message
	id := readTail(t, events, 100, &live)
	events = open(nil, id)
	c.Node(statusOf(t, backend).Bridge).Kill()
	ledger.AwaitPosts(100)
	ledger.Post(backend, "a channel that nobody has heard of")
	stop()
	for id = readTail(t, events, 50, &live); len(live) < len(ledger.Posts()); {
		id = readTail(t, open(url.Values{"after": {"start"}}, id), min(77, len(ledger.Posts())-len(live)), &live)
	}
	wantEveryPost(t, "the live tail", ledger, live)

	exported := parseLines[httpapi.Message](c.Operate("export"))
	wantEveryPost(t, "the export", ledger, exported[:len(exported)-1])
	theirs := len(slices.DeleteFunc(ledger.Posts(), func(post *cluster.Post) bool { return post.Peer == backend }))
	text := c.Operate("export", "--user", "peer-1")
	if wantText(t, text, fmt.Sprintf(`{"end":true,"messages":%d}`, theirs)); strings.Count(text, `"user":"peer-1"`) != theirs {
		t.Errorf("the user's export lacks some of %d messages", theirs)
	}

	printed := filepath.Join(t.TempDir(), "printed")
	command := cluster.Must(localnet.Launch([]string{cluster.Binary(t), "tail", "--all", "--after", "start", "--json", "--peer", backend.Dir}, printed))
	defer command.Stop()
	wantEveryPost(t, "the command", ledger, parseLines[httpapi.Message](awaitLines(t, printed, len(live))))

	_, err := backend.Client.Tail(patient(t), nil, id[:len(id)-2])
	if problem, _ := errors.AsType[*httpapi.Problem](err); problem == nil || problem.Code != httpapi.CodeInvalid {
		t.Errorf("a cursor that is cut short got %v", err)
	}
	_, err = c.Peers[1].Client.Tail(patient(t), nil, "")
	if problem, _ := errors.AsType[*httpapi.Problem](err); problem == nil || problem.Code != httpapi.CodeDenied {
		t.Errorf("a peer without the right got %v", err)
	}
}

func awaitLines(t *testing.T, path string, count int) (text string) {
	t.Helper()
	cluster.Eventually(t, func() error {
		data, _ := os.ReadFile(path)
		if text = string(data); strings.Count(text, "\n") < count {
			return fmt.Errorf("%s has only: %.300s", path, text)
		}
		return nil
	})
	return text
}

func TestAShardThatIsDownHoldsUpNoOtherInATail(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 4, Bridges: 4, Peers: 1})
	m := c.Map()
	down := slices.DeleteFunc(slices.Clone(c.Bridges), func(b *cluster.Node) bool { return !m.HasSeat(b.Name, 0) })[:2]
	alive := uint32(0)
	for m.HasSeat(down[0].Name, alive) && m.HasSeat(down[1].Name, alive) {
		alive++
	}
	options := c.OptionsWith("backend", access.Grant{Tail: true, Post: access.Everything()}, time.Hour)
	options.Shard = new(int(alive))
	peer, channels := c.Open(options), c.Channels("club")
	tail := cluster.Must(peer.Tail(patient(t), shardline.TailNow))
	await := func(kind shardline.EventKind, shard uint32) {
		t.Helper()
		for event, err := range tail.Events(patient(t)) {
			if err != nil {
				t.Fatalf("no %s in shard %d: %v", kind, shard, err)
			}
			if event.Kind == kind && event.Shard == int(shard) {
				return
			}
		}
	}
	down[0].Kill()
	down[1].Kill()
	await(shardline.EventStalled, 0)
	sent := time.Now()
	cluster.Must(peer.Send(patient(t), channels[alive], nil))
	if await(shardline.EventMessage, alive); time.Since(sent) > 5*time.Second {
		t.Errorf("the running shard's message took %v", time.Since(sent))
	}
	down[0].Launch()
	down[1].Launch()
	await(shardline.EventResumed, 0)
	cluster.Must(peer.Send(patient(t), channels[0], nil))
	await(shardline.EventMessage, 0)
}

func TestATailIsResetByARestoreThatUndoesWhatItHasSeen(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	peer, backup := c.Peers[0], filepath.Join(t.TempDir(), "backup")
	events := cluster.Must(peer.Client.Tail(patient(t), nil, ""))
	defer events.Close()
	next := func(kind string) string {
		for {
			if event := cluster.Must(events.Next()); event.Kind == kind {
				return string(event.Data)
			} else if event.Kind == httpapi.EventMessage || event.Kind == httpapi.EventReset {
				t.Fatalf("want %s, got %s %s", kind, event.Kind, event.Data)
			}
		}
	}
	kept, survivor := sendSurely(t, peer, "talk", "kept", "kept"), c.Leader(0)
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	lost := sendSurely(t, peer, "talk", "lost", "lost")
	wantText(t, next(httpapi.EventMessage)+next(httpapi.EventMessage), `"text":"kept"`, `"text":"lost"`)
	for _, bridge := range c.Bridges {
		bridge.Kill()
		bridge.Wipe()
	}
	must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
	for _, bridge := range c.Bridges {
		bridge.Launch()
	}
	awaitStall(t, c, "new, empty or restored")
	c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
	sendSurely(t, peer, "talk", "new", "new")
	through := parseLines[httpapi.Notice](next(httpapi.EventReset))[0].Through
	if through.Compare(kept.ID) < 0 || through.Compare(lost.ID) > 0 {
		t.Errorf("the reset goes to %v, which is not between %v and %v", through, kept.ID, lost.ID)
	}
	wantText(t, next(httpapi.EventMessage), `"seq":2`, `"text":"new"`)
}

func TestTheNotifierNeitherLosesNorRepeatsAMentionWhenItIsKilled(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	dir := t.TempDir()
	key := strings.TrimSpace(cluster.Run(t, "key", filepath.Join(dir, "identity.pem")))
	cluster.WriteFile(filepath.Join(dir, "grant"), c.Operate("grant", "notifier", "--tail", "--identity", key))
	argv := []string{cluster.Build(t, "../../examples/notifier"), "-dir", dir, "-network", c.Map().Network.String(), "-bridge", c.Bridges[0].Address}
	queue, want := filepath.Join(dir, "queue.jsonl"), []string(nil)
	mention := func() {
		user := fmt.Sprint("user-", len(want))
		sendSurely(t, c.Peers[0], "dm/"+user, "plain", "hello")
		sendSurely(t, c.Peers[0], "dm/"+user, "mention", "hello @"+user)
		want = append(want, user)
	}
	// Each start adds a line with only a cursor.
	for starts := 1; starts <= 2; starts++ {
		notifier := cluster.Must(localnet.Launch(argv, filepath.Join(dir, "log")))
		t.Cleanup(notifier.Stop)
		awaitLines(t, queue, starts+len(want))
		mention()
		awaitLines(t, queue, starts+len(want))
		notifier.Stop()
		mention()
	}
	var got []string
	for _, line := range parseLines[struct{ Notify []string }](awaitLines(t, queue, 0)) {
		got = append(got, line.Notify...)
	}
	if !slices.Equal(got, want[:3]) {
		t.Errorf("it notified %q", got)
	}
}
