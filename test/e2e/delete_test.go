package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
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
	"github.com/shardline/shardline/test/e2e/cluster"
)

func awaitOffTheDisks(t *testing.T, c *cluster.Cluster, text string) {
	t.Helper()
	cluster.Eventually(t, func() (err error) {
		for _, bridge := range c.Bridges {
			err = errors.Join(err, absentFrom(bridge.Dir, text))
		}
		return err
	})
}

func absentFrom(dir, text string) error {
	return filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			return fmt.Errorf("%s holds %q", path, text)
		}
		return nil
	})
}

// outline is a channel's records in a few words each.
func outline(messages []httpapi.Message) string {
	var words []string
	for _, m := range messages {
		switch {
		case m.Deleted && m.Text == nil:
			words = append(words, "deleted")
		case !m.Deletes.IsZero():
			words = append(words, fmt.Sprint(m.User, " deletes ", m.Deletes.Seq()))
		default:
			words = append(words, cluster.Payload(m))
		}
	}
	return strings.Join(words, ", ")
}

func sendSurely(t *testing.T, peer *cluster.Node, channel, key, text string) (ack httpapi.Ack) {
	t.Helper()
	cluster.Must(0, apiclient.Retry(patient(t), func() (err error) {
		ack, err = peer.Client.Send(patient(t), channel, key, []byte(text))
		return err
	}))
	return ack
}

func TestADeletedPostIsGoneForReadersAndFromTheDisks(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 3})
	moderator, author, other := c.Peers[0], c.Peers[1], c.Peers[2]
	club := url.Values{"channel": {"club"}}
	reader := cluster.NewReader(t, other, club)
	var ids []shardline.ID
	for _, text := range []string{"secret one", "kept", "secret two"} {
		ids = append(ids, sendSurely(t, author, "club", fmt.Sprint(len(ids)), text).ID)
	}
	for _, peer := range c.Peers {
		cluster.History(t, peer, club) // Into the caches.
	}
	remove := func(peer *cluster.Node, id shardline.ID) error {
		return apiclient.Retry(patient(t), func() error { return peer.Client.Delete(patient(t), "club", id) })
	}
	wantText(t, fmt.Sprint(remove(other, ids[0])), "only its author or a moderator")
	wantText(t, fmt.Sprint(moderator.Client.Delete(patient(t), "elsewhere", ids[0])), "no message with that ID")

	down := c.Leader(0)
	down.Kill()
	cluster.Must(0, errors.Join(remove(author, ids[0]), remove(moderator, ids[2])))
	deleted := time.Now()
	const after = "deleted, kept, deleted, peer-1 deletes 1, peer-0 deletes 3"
	for _, peer := range c.Peers {
		if history, _ := cluster.History(t, peer, club); outline(history) != after {
			t.Errorf("%s reads %s", peer.Name, outline(history))
		}
	}
	cluster.Eventually(t, func() error {
		heard := reader.Deliveries()
		if len(heard) != 5 || heard[3].Deletes != ids[0] || heard[4].Deletes != ids[2] {
			return fmt.Errorf("the subscriber has heard %v", heard)
		}
		t.Logf("the subscriber heard %v after the ack", heard[4].At.Sub(deleted))
		return nil
	})
	if again := sendSurely(t, author, "club", "0", "secret one"); again.ID != ids[0] {
		t.Errorf("a retry was saved as %v", again.ID)
	}
	late := cluster.NewReader(t, other, url.Values{"channel": {"club"}, "after": {"start"}})
	cluster.Eventually(t, func() error {
		var heard []httpapi.Message
		for _, delivery := range late.Deliveries() {
			heard = append(heard, delivery.Message)
		}
		if outline(heard) != after {
			return fmt.Errorf("a new subscriber has heard %s", outline(heard))
		}
		return nil
	})
	down.Start()
	awaitOffTheDisks(t, c, "secret")
	t.Logf("off the disks %v after the ack", time.Since(deleted))
}

func TestAnOperatorErasesAUserWhileABridgeIsDown(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1})
	channels, ada := c.Channels("club"), c.Open(c.Options("ada"))
	const each = 300
	for _, channel := range channels {
		sendSurely(t, c.Peers[0], channel, "first", "kept")
		cluster.SaveAll(t, ada, each, func(i int) (string, []byte) { return channel, fmt.Append(nil, "ada's secret ", i) })
	}
	if refused := cluster.Try(t, "", "erase", "ada", "--dir", c.Dir); !strings.Contains(refused.Stderr, "--yes") {
		t.Errorf("without --yes: %v", refused)
	}
	down := c.Leader(0)
	down.Kill()
	began := time.Now()
	wantText(t, c.Operate("erase", "ada", "--yes"), fmt.Sprint("deleted ", each*len(channels), " messages"))
	t.Logf("erased in %v", time.Since(began))
	for _, channel := range channels {
		history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {channel}})
		withText := slices.DeleteFunc(slices.Clone(history), func(m httpapi.Message) bool { return m.Text == nil })
		if outline(withText) != "kept" || len(history) != 1+2*each {
			t.Errorf("%s has %d records, and these payloads: %s", channel, len(history), outline(withText))
		}
	}
	down.Start()
	awaitOffTheDisks(t, c, "secret")
	wantText(t, c.Operate("erase", "ada", "--yes"), "deleted 0 messages")
}

func TestARestoreErasesAgainWhatWasErasedSinceItsBackup(t *testing.T) {
	t.Parallel()
	c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), filepath.Join(t.TempDir(), "backup")
	survivor, ada := c.Bridges[0], c.Open(c.Options("ada"))
	restore := func() {
		for _, bridge := range c.Bridges {
			bridge.Kill()
			bridge.Wipe()
		}
		must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
		eachNode(c.Bridges, (*cluster.Node).Launch)
		awaitStall(t, c, "an operator")
		c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
	}
	wantTexts := func(want string) {
		t.Helper()
		history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}})
		if got := outline(slices.DeleteFunc(history, func(m httpapi.Message) bool { return m.Text == nil })); got != want {
			t.Errorf("the texts are %q, not %q", got, want)
		}
	}
	cluster.Must(ada.Send(patient(t), "club", []byte("secret")))
	sendSurely(t, c.Peers[0], "club", "first", "kept")
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	c.Operate("erase", "ada", "--yes")
	// A check would also repeat the erasure by its posts' IDs, and this is about the order itself.
	must(os.Remove(filepath.Join(c.Dir, "network.map.erased.1")))
	restore()
	wantTexts("kept")

	// A check repeats what a force could not, whatever else is at fault.
	c.AwaitHealthy()
	noted := filepath.Join(c.Dir, "network.map.erasures.1")
	orders := cluster.Must(os.ReadFile(noted))
	must(os.Remove(noted))
	restore()
	c.AwaitHealthy()
	must(os.WriteFile(noted, orders, 0o600))
	wantTexts("secret, kept")
	c.Bridges[2].Kill()
	cluster.Eventually(t, func() error {
		networkIn(t, c.Dir, "check", "--wait", "0s")
		if history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}}); history[0].Text != nil {
			return errors.New("the erased user's post is still served")
		}
		return nil
	})
	wantTexts("kept")
	c.Bridges[2].Start()

	// What the user posts after the order outlasts its repeats.
	c.AwaitHealthy()
	cluster.Must(c.Open(c.Options("ada")).Send(patient(t), "club", []byte("later")))
	backup += "-2"
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	restore()
	wantTexts("kept, later")
}

// Only a bridge without a seat is left with the deletions.
func TestARestoreOfEverySeatBringsNoDeletedTextBack(t *testing.T) {
	t.Parallel()
	c, backup := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 4, Peers: 1}), filepath.Join(t.TempDir(), "backup")
	seats := slices.DeleteFunc(slices.Clone(c.Bridges), func(b *cluster.Node) bool { return !c.Map().HasSeat(b.Name, 0) })
	survivor, ada := seats[0], c.Open(c.Options("ada"))
	restore := func() {
		awaitMerges(t, c)
		eachNode(seats, (*cluster.Node).Pause)
		for _, bridge := range seats {
			bridge.Kill()
			bridge.Wipe()
		}
		must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
		eachNode(seats, (*cluster.Node).Launch)
		awaitStall(t, c, "an operator")
		c.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
		c.AwaitHealthy()
	}
	wantTexts := func(want string) {
		t.Helper()
		history, _ := cluster.History(t, c.Peers[0], url.Values{"channel": {"club"}})
		if got := outline(slices.DeleteFunc(history, func(m httpapi.Message) bool { return m.Text == nil })); got != want {
			t.Errorf("the texts are %q, not %q", got, want)
		}
	}
	cluster.Must(ada.Send(patient(t), "club", []byte("secret")))
	sendSurely(t, c.Peers[0], "club", "first", "kept")
	regretted := sendSurely(t, c.Peers[0], "club", "second", "regretted").ID
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	must(apiclient.Retry(patient(t), func() error { return c.Peers[0].Client.Delete(patient(t), "club", regretted) }))
	c.Operate("erase", "ada", "--yes")
	restore()
	wantTexts("kept")

	// What the user posts after the order outlasts the next restore.
	cluster.Must(c.Open(c.Options("ada")).Send(patient(t), "club", []byte("later")))
	backup += "-2"
	cluster.Run(t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(c.Dir, "config", survivor.Name+".pem"), backup)
	restore()
	wantTexts("kept, later")
}

// awaitMerges waits until every bridge's disk has the deletion that erase has saved last, under its user's name.
func awaitMerges(t *testing.T, c *cluster.Cluster) {
	for _, bridge := range c.Bridges {
		cluster.Eventually(t, func() error {
			if absentFrom(filepath.Join(bridge.Dir, "db"), "operator") == nil {
				return errors.New(bridge.Name + " lacks a tombstone")
			}
			return nil
		})
	}
}

const regrettedPost = "a-post-that-is-regretted"

// stopSeatWithRegrettedPost stops a bridge that has the post on its disk, and has no seat in the other shard.
func stopSeatWithRegrettedPost(t *testing.T) (c *cluster.Cluster, stopped *cluster.Node, deletePost func()) {
	c = cluster.Up(t, cluster.Size{Shards: 2, Bridges: 4, Peers: 1})
	m := c.Map()
	stopped = c.Bridges[slices.IndexFunc(c.Bridges, func(b *cluster.Node) bool { return len(m.ShardsOf(b.Name)) == 1 })]
	channel := c.Channels("club")[m.ShardsOf(stopped.Name)[0]]
	id := sendSurely(t, c.Peers[0], channel, "key", regrettedPost).ID
	cluster.Eventually(t, func() error {
		if absentFrom(stopped.Dir, regrettedPost) == nil {
			return errors.New("the seat lacks the message")
		}
		return nil
	})
	stopped.Terminate()
	return c, stopped, func() {
		must(apiclient.Retry(patient(t), func() error { return c.Peers[0].Client.Delete(patient(t), channel, id) }))
	}
}

func TestDeletedTextLeavesTheDataThatABridgeHasSetAside(t *testing.T) {
	t.Parallel()
	c, victim, deletePost := stopSeatWithRegrettedPost(t)
	for _, manifest := range cluster.Must(filepath.Glob(filepath.Join(victim.Dir, "db", "MANIFEST-*"))) {
		must(os.Remove(manifest))
	}
	victim.Start()
	victim.AwaitReady()
	deletePost()
	awaitOffTheDisks(t, c, regrettedPost)
}

func TestDeletedTextLeavesASeatThatWasAwayOnceItIsBack(t *testing.T) {
	t.Parallel()
	c, away, deletePost := stopSeatWithRegrettedPost(t)
	deletePost()
	for _, bridge := range c.Bridges {
		if bridge != away {
			cluster.Eventually(t, func() error { return absentFrom(bridge.Dir, regrettedPost) })
		}
	}
	away.Start()
	awaitOffTheDisks(t, c, regrettedPost)
}
