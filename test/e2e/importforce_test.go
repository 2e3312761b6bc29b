package e2e

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/httpapi"
	"github.com/shardline/shardline/internal/cli/importer"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const forcedImportPosts = 4000

// forcedImport is an import whose shard loses some of it.
type forcedImport struct {
	*cluster.Cluster
	t    *testing.T
	path string
}

func newForcedImport(t *testing.T) forcedImport {
	path := foreignHistory(t, forcedImportPosts)
	// A force saves a deletion for each deleted message that has none.
	const first, last = `{"channel":"early","user":"ada","time":"2019-01-01T00:00:00Z","deleted":true}`, `{"channel":"early","user":"ada","time":"2022-01-01T00:00:00Z","text":"hi"}`
	cluster.WriteFile(path, first+"\n"+strings.Replace(string(cluster.Must(os.ReadFile(path))), `{"end"`, last+"\n"+`{"end"`, 1))
	return forcedImport{cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), t, path}
}

// loadThrough ends a run once the shard has some records.
func (f forcedImport) loadThrough(records uint64) {
	importUntil(f.t, f.Cluster, f.path, func(order *wire.Import) bool {
		return order.Step == wire.ImportStep_IMPORT_STEP_LOAD && order.After >= records
	})
}

func (f forcedImport) backUp() (restore func()) {
	survivor, backup := f.Leader(0), filepath.Join(f.t.TempDir(), "backup")
	cluster.Run(f.t, "backup", "--admin", survivor.Admin, "--key", filepath.Join(f.Dir, "config", survivor.Name+".pem"), backup)
	return func() {
		eachNode(f.Bridges, (*cluster.Node).Kill)
		eachNode(f.Bridges, (*cluster.Node).Wipe)
		must(os.CopyFS(survivor.Dir, os.DirFS(backup)))
		eachNode(f.Bridges, (*cluster.Node).Launch)
		eachNode(f.Bridges, (*cluster.Node).AwaitAnswer)
		f.Operate("network", "force", "all", "--survivor", survivor.Name, "--yes")
	}
}

// awaitSoundButClosed waits for what the check says only once it has found no fault in any bridge.
func (f forcedImport) awaitSoundButClosed() {
	cluster.Eventually(f.t, func() error { return containing(networkIn(f.t, f.Dir, "check").Stderr, "an import keeps the shards") })
}

// leaveBehind stops a bridge, from which force then restarts the shard. The other two have what it lacks.
func (f forcedImport) leaveBehind(awaitSound func()) (force func()) {
	seats := []*cluster.Node{f.Bridges[0], f.AddBridge("one"), f.AddBridge("other")}
	awaitSound()
	seats[0].Kill()
	return func() {
		eachNode(slices.Concat(f.Bridges[1:3], seats[1:]), (*cluster.Node).Kill)
		eachNode(seats, (*cluster.Node).StartHeld)
		f.Operate("network", "force", "0", "--survivor", "bridge-0", "--replace", "bridge-1=one,bridge-2=other", "--yes")
	}
}

// wantWhole compares the network with one that has imported the file untroubled.
func (f forcedImport) wantWhole() {
	calm := cluster.Up(f.t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	calm.Operate("import", f.path)
	exported := func(c *cluster.Cluster) []string {
		return slices.DeleteFunc(exportedLines(c.Operate("export", "--state"), nil), func(line string) bool {
			deletesAgain := strings.Contains(line, "user:operator") && !strings.Contains(line, "channel:room-")
			return deletesAgain || strings.Contains(line, "end:true")
		})
	}
	want := exported(calm)
	calm.Stop()
	got := exported(f.Cluster)
	if !slices.Equal(got, want) {
		extra := slices.DeleteFunc(slices.Clone(got), func(line string) bool { return slices.Contains(want, line) })
		f.t.Fatalf("the export has %d lines, and a calm import %d. Only the first has %.1000s", len(got), len(want), fmt.Sprint(extra))
	}
	ada := f.Open(f.Options("ada"))
	for _, channel := range []string{"room-0", "room-39"} {
		var messages []shardline.Message
		for message, err := range ada.History(patient(f.t), shardline.Query{Channel: channel}).Messages() {
			messages = append(messages, cluster.Must(message, err))
		}
		for i, message := range messages {
			if seqs, reset := readSeqs(f.t, ada, shardline.Query{Channel: channel, After: message.ID}); len(seqs) != len(messages)-i-1 || reset != nil {
				f.t.Errorf("after #%d of %s come %d messages, with the reset %v", message.Seq, channel, len(seqs), reset)
			}
		}
		last := messages[len(messages)-1].Seq
		if ack := cluster.Must(ada.Send(patient(f.t), channel, nil)); ack.Seq != last+1 {
			f.t.Errorf("a post after #%d gets #%d", last, ack.Seq)
		}
	}
}

func TestAnImportGoesOnAfterARestoreOfABackupFromItsMiddle(t *testing.T) {
	t.Parallel()
	for _, finished := range []bool{false, true} {
		t.Run(fmt.Sprint("finished=", finished), func(t *testing.T) {
			f := newForcedImport(t)
			f.loadThrough(1000)
			restore := f.backUp()
			if f.loadThrough(3000); finished {
				f.Operate("import", f.path)
			}
			restore()
			wantClosed(t, f.Cluster, "room-1")
			f.awaitSoundButClosed()
			f.Operate("import", f.path)
			f.wantWhole()
			f.AwaitHealthy()
		})
	}
}

func TestABackupFromAfterAnImportRestoresItWhole(t *testing.T) {
	t.Parallel()
	f := newForcedImport(t)
	f.Operate("import", f.path)
	restore := f.backUp()
	ada := f.Open(f.Options("ada"))
	cluster.Must(ada.Send(patient(t), "room-0", []byte("lost")))
	// It would repeat that post.
	ada.Close()
	restore()
	wantText(t, f.Operate("import", f.path), "nothing was changed")
	f.wantWhole()
	f.AwaitHealthy()
}

func TestAnImportGoesOnAfterAForceThatLosesSomeOfIt(t *testing.T) {
	t.Parallel()
	f := newForcedImport(t)
	f.loadThrough(1000)
	force := f.leaveBehind(f.awaitSoundButClosed)
	f.loadThrough(3000)
	force()
	wantClosed(t, f.Cluster, "room-1")
	eachNode(f.Bridges[1:3], (*cluster.Node).Launch)
	eachNode(f.Bridges[1:3], (*cluster.Node).AwaitAnswer)
	wantFailure(t, cluster.Try(t, "", "network", "recover", "0", "--yes", "--dir", f.Dir), "run `shardline import` again")
	f.Operate("import", f.path)
	recoverIn(f.Cluster, "--yes")
	f.wantWhole()
	awaitNoneStranded(t, f.Cluster)
}

func TestAnImportThatAForceHasReopenedBringsNoDeletedTextBack(t *testing.T) {
	t.Parallel()
	f := newForcedImport(t)
	f.loadThrough(1000)
	force := f.leaveBehind(f.awaitSoundButClosed)
	f.Operate("import", f.path)
	ada := f.Open(moderator(f.Cluster))
	messages, _ := cluster.History(t, f.Peers[0], url.Values{"channel": {"room-0"}})
	// The survivor has only the first.
	for _, message := range []httpapi.Message{messages[0], messages[len(messages)-1]} {
		cluster.Must(ada.Delete(patient(t), "room-0", message.ID))
	}
	cluster.Must(ada.Send(patient(t), "room-0", []byte("afterwards")))
	must(ada.ClearState(patient(t), "aged", shardline.StateKey{Name: "topic", Shared: true}))
	ada.Close()
	force()
	eachNode(f.Bridges[1:3], (*cluster.Node).Launch)
	f.Operate("import", f.path)
	recoverIn(f.Cluster, "--yes")
	awaitNoneStranded(t, f.Cluster)
	cluster.Eventually(t, func() error {
		now, _ := cluster.History(t, f.Peers[0], url.Values{"channel": {"room-0"}})
		posts := slices.DeleteFunc(now, func(m httpapi.Message) bool { return m.Deleted || !m.Deletes.IsZero() })
		return holds(len(posts) == len(messages)-1 && cluster.Payload(posts[len(posts)-1]) == "afterwards", fmt.Sprint(len(posts), " posts have text"))
	})
	export := f.Operate("export", "--state")
	for _, text := range []string{cluster.Payload(messages[0]), cluster.Payload(messages[len(messages)-1]), `"name":"topic"`} {
		if strings.Contains(export, text) {
			t.Errorf("the export has %.20q", text)
		}
	}
}

// learnOfDeletion gives the bridges the tombstone of a channel's first message, as merges would.
func (f forcedImport) learnOfDeletion(channel string) {
	var message chain.Record
	leader := f.Leader(0)
	others := slices.DeleteFunc(slices.Clone(f.Bridges), func(bridge *cluster.Node) bool { return bridge == leader })
	leader.Terminate()
	eachNode(others, (*cluster.Node).Kill)
	for _, bridge := range append([]*cluster.Node{leader}, others...) {
		folder := cluster.Must(store.Lock(vfs.Default, bridge.Dir))
		disk := cluster.Must(folder.Open(f.Map(), slog.New(slog.DiscardHandler)))
		if message == nil {
			shard, _, err := disk.Load(0)
			message = slices.Clone(cluster.Must(cluster.Must(shard, err).Page(channel, 0, 1)).Record(1))
		}
		must(disk.Deletions(0).Add(apply.NewTombstone(channel, message, nil)))
		must(errors.Join(disk.Sync(), disk.Close(), folder.Close()))
	}
	eachNode(f.Bridges, (*cluster.Node).Launch)
	eachNode(f.Bridges, (*cluster.Node).AwaitAnswer)
}

func TestNoReadGetsDeletedTextAsAForcedImportOpens(t *testing.T) {
	t.Parallel()
	f := newForcedImport(t)
	f.loadThrough(1000)
	f.learnOfDeletion("room-0")
	f.loadThrough(2000)
	f.backUp()()
	f.Operate("import", f.path)
	if messages, _ := cluster.History(t, f.Peers[0], url.Values{"channel": {"room-0"}}); !messages[0].Deleted || messages[1].Deleted {
		t.Errorf("the first read has %+v", messages[:2])
	}
}

func TestAnImportThatAForceHasLostWholeIsRefused(t *testing.T) {
	t.Parallel()
	f := newForcedImport(t)
	force := f.leaveBehind(f.AwaitHealthy)
	leaders := cluster.Must(f.Network().Leaders(t.Context()))
	defer leaders.Close()
	run := importer.Import{Map: f.Map(), Table: f.path + ".ids", Progress: func(string, uint64, uint64) {}}
	opening, forced, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	run.Ask = func(ctx context.Context, order *wire.Import) (*wire.Imported, error) {
		if order.Step != wire.ImportStep_IMPORT_STEP_OPEN {
			return leaders.Ask(ctx, order)
		}
		close(opening)
		<-forced
		later := cluster.Must(f.Network().Leaders(ctx))
		defer later.Close()
		return later.Ask(ctx, order)
	}
	go func() {
		_, err := run.Run(t.Context(), f.path)
		ended <- err
	}()
	select {
	case <-opening:
	case err := <-ended:
		t.Fatal(err)
	}
	force()
	close(forced)
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "shard 0 has lost") {
		t.Errorf("the import ends with %v", err)
	}
	wantFailure(t, cluster.Try(t, "", "import", f.path, "--dir", f.Dir), "create the network afresh")
}
