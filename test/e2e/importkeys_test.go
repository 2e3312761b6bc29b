package e2e

import (
	"cmp"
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
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// move imports a network's export into a new one, and returns that with the IDs that have changed.
func move(t *testing.T, old *cluster.Cluster, shards int) (*cluster.Cluster, map[shardline.ID]shardline.ID) {
	export, path := old.Operate("export", "--state"), filepath.Join(t.TempDir(), "export.jsonl")
	if strings.Contains(export, "secret") {
		t.Errorf("the export has text that has ended:\n%s", export)
	}
	cluster.WriteFile(path, export)
	old.Stop()
	next, table := cluster.Up(t, cluster.Size{Shards: shards, Bridges: 3, Peers: 1}), map[shardline.ID]shardline.ID{}
	next.Operate("import", path, "--ids", path+".ids")
	rows, _ := os.ReadFile(path + ".ids")
	for _, row := range parseLines[map[string]string](string(rows)) {
		table[cluster.Must(chain.ParseID(row["old"]))] = cluster.Must(chain.ParseID(row["new"]))
	}
	return next, table
}

func moderator(c *cluster.Cluster) shardline.Options {
	return c.OptionsWith("ada", access.Grant{Read: access.Everything(), Post: access.Everything(), Moderate: access.Everything()}, time.Hour)
}

func TestARepeatAfterTwoMovesWritesNothing(t *testing.T) {
	t.Parallel()
	const room = "room"
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	ada := c.Open(moderator(c))
	post := cluster.Must(ada.Send(patient(t), room, []byte("kept"))).ID
	deleted := cluster.Must(ada.Send(patient(t), room, []byte("secret"), shardline.WithKey("deleted"))).ID
	cluster.Must(ada.Delete(patient(t), room, deleted))
	// An empty value stands for a clearing.
	writes := []struct {
		name, value string
		ended       bool
	}{{"topic", "secret 1", true}, {"topic", "second", false}, {"note", "secret 2", true}, {"note", "", true},
		{"back", "", true}, {"back", "here", false}, {"edit", "secret 3", true}, {"edit", "final", false}}
	write := func(i int) error {
		w, sendKey := writes[i], shardline.WithKey(fmt.Sprint("write-", i))
		key := shardline.StateKey{Name: w.name, Shared: w.name == "topic"}
		if w.name == "edit" {
			key.About = post
		}
		if w.value == "" {
			return ada.ClearState(patient(t), room, key, sendKey)
		}
		return ada.SetState(patient(t), room, key, []byte(w.value), sendKey)
	}
	for i := range writes {
		must(write(i))
	}
	for _, args := range [][]string{{"export"}, {"export", "--user", "ada"}, {"export", "--state", "--keys=false"}} {
		if export := c.Operate(args...); strings.Contains(export, `"ended"`) {
			t.Errorf("%v has send keys alone:\n%s", args, export)
		}
	}

	for _, shards := range []int{5, 2} {
		ada.Close()
		var table map[shardline.ID]shardline.ID
		c, table = move(t, c, shards)
		ada, post = c.Open(moderator(c)), cmp.Or(table[post], post)
		before := c.Operate("export", "--state")
		wantText(t, before, `"text":"second"`, `"text":"here"`, `"text":"final"`, `"messages":3,"entries":3`)
		for i, w := range writes {
			if err := write(i); errors.Is(err, shardline.ErrSuperseded) != w.ended || err != nil && !w.ended {
				t.Errorf("the repeat of %+v got %v", w, err)
			}
		}
		if _, err := ada.Send(patient(t), room, []byte("secret"), shardline.WithKey("deleted")); !errors.Is(err, shardline.ErrKeyReused) {
			t.Errorf("the repeat of a deleted post got %v", err)
		}
		if after := c.Operate("export", "--state"); !slices.Equal(exportedLines(after, nil), exportedLines(before, nil)) {
			t.Fatalf("the repeats have turned\n%s\ninto\n%s", before, after)
		}
	}
	c.AwaitHealthy()
}

// In the old network only tombstones hold these keys.
func TestTwoMovesKeepTheSendKeysOfWhatAForceHasLost(t *testing.T) {
	t.Parallel()
	var ada *shardline.Peer
	topic := shardline.StateKey{Name: "topic"}
	write := func() error {
		return ada.SetState(patient(t), "aside", topic, []byte("secret"), shardline.WithKey("replaced"))
	}
	send := func(text, key string) (shardline.Ack, error) {
		return ada.Send(patient(t), "aside", []byte(text), shardline.WithKey(key))
	}
	c, unseated, _ := forceWithout(t, func(c *cluster.Cluster) {
		ada = c.Open(c.Options("ada"))
		cluster.Eventually(t, write)
		cluster.Must(send("recovered", "recovered"))
		cluster.Must(ada.Delete(patient(t), "aside", cluster.Must(send("secret", "deleted")).ID))
		ada.Close()
	})
	ada = c.Open(c.Options("ada"))
	cluster.Eventually(t, func() error { return ada.SetState(patient(t), "aside", topic, []byte("later")) })
	eachNode(unseated, (*cluster.Node).Launch)
	wantNoText(t, recoverIn(c, "--yes"), "still has")
	cluster.Eventually(t, func() error {
		if export := c.Operate("export", "--state"); !strings.Contains(export, `"keys":2}`) {
			return fmt.Errorf("the export is\n%s", export)
		}
		return nil
	})

	for _, shards := range []int{5, 2} {
		ada.Close()
		c, _ = move(t, c, shards)
		ada = c.Open(c.Options("ada"))
		before := c.Operate("export", "--state")
		wantText(t, before, `"text":"later"`, `"text":"recovered"`, `"keys":2}`)
		if err := write(); !errors.Is(err, shardline.ErrSuperseded) {
			t.Errorf("the repeat of a stranded write got %v", err)
		}
		if _, err := send("secret", "deleted"); !errors.Is(err, shardline.ErrKeyReused) {
			t.Errorf("the repeat of a deleted post got %v", err)
		}
		cluster.Must(send("recovered", "recovered"))
		if after := c.Operate("export", "--state"); !slices.Equal(exportedLines(after, nil), exportedLines(before, nil)) {
			t.Fatalf("the repeats have turned\n%s\ninto\n%s", before, after)
		}
	}
}

func TestAChannelWhoseMessagesHaveAllExpiredKeepsItsCountsThroughMoves(t *testing.T) {
	t.Parallel()
	c, path := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), filepath.Join(t.TempDir(), "history.jsonl")
	cluster.WriteFile(path, `{"id":"a","channel":"quiet","user":"ada","time":"2021-01-01T00:00:00Z","text":"one"}
{"channel":"quiet","user":"ada","time":"2021-01-02T00:00:00Z","text":"two"}
{"channel":"quiet","user":"ada","time":"2021-01-03T00:00:00Z","deletes":"a"}
{"channel":"quiet","user":"ada","time":"2021-01-04T00:00:00Z","name":"read","text":"2"}
{"end":true}`)
	c.Operate("import", path)
	c.Operate("network", "set", "--retention", "1m", "--yes")
	cluster.Eventually(t, func() error {
		if export := cluster.Try(t, "", "export", "--dir", c.Dir); !strings.Contains(fmt.Sprint(export), `"messages":0`) {
			return fmt.Errorf("the export is %v", export)
		}
		return nil
	})
	var ada *shardline.Peer
	for _, shards := range []int{3, 2} {
		c, _ = move(t, c, shards)
		ada = c.Open(c.Options("ada"))
		if head := cluster.Must(ada.Heads(patient(t), []string{"quiet"}))[0]; head.Seq != 3 || head.Posts != 2 {
			t.Fatalf("the head is %+v", head)
		}
	}
	reader := cluster.NewReader(t, c.Peers[0], url.Values{"channel": {"quiet"}})
	cluster.Must(ada.Send(patient(t), "quiet", []byte("three")))
	awaitDeliveries(t, reader, 1)
	messages, end := cluster.History(t, c.Peers[0], url.Values{"channel": {"quiet"}})
	if head := cluster.Must(ada.Heads(patient(t), []string{"quiet"}))[0]; len(messages) != 1 || end.ExpiredThrough != 3 || head.Seq != 4 || head.Posts != 3 {
		t.Errorf("got %+v, %+v and %+v", messages, end, head)
	}
	c.AwaitHealthy()
}
