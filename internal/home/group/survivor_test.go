package group

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stalled is a stopped shard whose first seat has all its messages in tables, a few to a block.
type stalled struct {
	*cluster
	survivor *node
	ids      map[string][]chain.ID
}

func textOf(channel string, seq int) []byte {
	return append(fmt.Appendf(nil, "<%s %d>", channel, seq), make([]byte, 12<<10)...)
}

func startStalled(t *testing.T) stalled {
	c := stalled{cluster: startOnDisk(t, 3), ids: map[string][]chain.ID{}}
	c.survivor = c.nodes[0]
	for _, channel := range []string{"ants", "bees", "cats"} {
		for seq := 1; seq <= 12; seq++ {
			c.ids[channel] = append(c.ids[channel], c.save(channel, fmt.Sprint(seq), textOf(channel, seq)))
		}
	}
	c.wantAll(c.nodes...)
	c.stop(c.nodes...)
	c.start(c.survivor) // Opening turns the write-ahead log into tables.
	c.stop(c.survivor)
	return c
}

func (c stalled) wantAll(nodes ...*node) {
	c.t.Helper()
	for channel, ids := range c.ids {
		c.wantHistory(channel, ids, nodes...)
	}
}

// spoil flips a bit of a message's ID, in the table of records or in that of send keys. Neither the log's nor the heads' has it.
// A record could be made again from the log, so that goes first.
func (c stalled) spoil(id chain.ID, inRecords bool) {
	if inRecords {
		c.dropLog()
	}
	c.flip(id, inRecords)
}

func (c stalled) dropLog() {
	c.write(func(saved replica.Saved) *replica.Write {
		saved.Hard.BaseIndex, saved.Hard.BaseTerm = saved.Progress.Index, saved.Progress.Term
		return &replica.Write{Hard: saved.Hard, Sync: true}
	})
}

func (c stalled) flip(id chain.ID, inRecords bool) {
	for _, name := range must(filepath.Glob(c.survivor.dir + "/db/*.sst")) {
		data := must(os.ReadFile(name))
		if at := bytes.Index(data, id[:]); at >= 0 && bytes.Contains(data, []byte("<bees 5>")) == inRecords {
			data[at] ^= 1
			must(0, os.WriteFile(name, data, 0o600))
			return
		}
	}
	c.t.Fatal("no table has the message")
}

// write changes the stopped survivor's log.
func (c stalled) write(change func(replica.Saved) *replica.Write) {
	folder := must(store.Lock(c.survivor.fs, c.survivor.dir))
	defer folder.Close()
	opened := must(folder.Open(c.netmap, slog.New(slog.DiscardHandler)))
	defer opened.Close()
	disk, saved, err := opened.Load(0)
	must(0, err)
	must(0, disk.Write([]*replica.Write{change(saved)}))
}

// logOnly appends a send to that log.
func (c stalled) logOnly(send *wire.Send) {
	c.write(func(saved replica.Saved) *replica.Write {
		last := saved.Entries[len(saved.Entries)-1]
		batch := &savepb.Batch{Stamp: uint64(chain.StampAt(time.Now())), Sends: [][]byte{savepb.Encode(send.Content)}}
		entry := &raftpb.Entry{Term: last.Term, Index: new(last.GetIndex() + 1), Data: savepb.Encode(batch)}
		return &replica.Write{Entries: []*raftpb.Entry{entry}, Sync: true}
	})
}

func (c stalled) force(from *node, empty bool) {
	c.publish(func(m *netmap.Map) {
		m.Shards[0].Epoch, m.Shards[0].Survivor, m.Shards[0].Empty = m.Shards[0].Epoch+1, from.name, empty
	})
}

func (c stalled) loseOtherDisks() {
	for _, n := range c.nodes[1:] {
		n.dir += "-new"
	}
}

func (c stalled) awaitWaiting(n *node, words string) {
	c.t.Helper()
	c.await(n.name+" to wait for "+words, func() bool { return strings.Contains(n.host.Load().Status()[0].Waiting, words) })
}

func TestASurvivorsBadBlockCostsNothingThatAnotherSeatHas(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoilBees(5)
	// The operator's word gives up only what nobody has.
	c.force(c.survivor, true)
	c.nodes[1].dir += "-new"
	c.start(c.nodes...)
	c.wantAll(c.nodes...)
	c.wantNothingSetAside(c.survivor)
}

func TestALoneSurvivorRestoresItsSendKeysFromItsMessages(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	// A repeat that is only in the log needs its key as the epoch begins.
	c.logOnly(newSend("bees", "5", textOf("bees", 5)))
	c.spoil(c.ids["bees"][4], false)
	c.loseOtherDisks()
	c.force(c.survivor, false)
	c.start(c.nodes...)
	for channel, ids := range c.ids {
		if id := c.save(channel, "5", textOf(channel, 5)); id != ids[4] {
			t.Errorf("a repeat got seq %d", id.Seq())
		}
	}
	c.wantAll(c.nodes...)
	c.wantNothingSetAside(c.survivor)
}

func TestALoneSurvivorGivesUpMessagesOnlyOnTheOperatorsWordAndReadersAreTold(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoilBees(5)
	c.loseOtherDisks()
	c.force(c.survivor, false)
	c.start(c.nodes...)
	c.awaitWaiting(c.survivor, replica.WaitingForOperator+"the survivor's copy is damaged")
	c.wantNothingSetAside(c.survivor)

	c.force(c.survivor, true)
	c.wantLostAround("bees", 5)
	c.ids["bees"] = append(c.ids["bees"], c.save("bees", "13", nil))
	c.wantAll(c.nodes...)
	if !slices.ContainsFunc(must(filepath.Glob(c.survivor.dir+"/damaged-1/*.sst")), func(name string) bool {
		return bytes.Contains(must(os.ReadFile(name)), []byte("<bees 1>"))
	}) {
		t.Error("what was given up is not kept")
	}
}

// The survivor's block goes bad after its check, before either other seat has refilled.
func TestASurvivorThatGoesBadAfterItsCheckKeepsItsDataForAnotherForce(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	empty := c.nodes[1]
	empty.fs, empty.dir = vfs.NewMem(), "/new"
	empty.setFree(1 << 20)
	keeper := c.nodes[2]
	c.force(c.survivor, false)
	c.startUnfillable(keeper)
	c.start(c.survivor, empty)
	c.awaitWaiting(empty, replica.WaitingForLog)
	c.awaitWaiting(keeper, replica.WaitingForLog)
	c.stop(c.survivor)
	c.spoilBees(5)
	empty.setFree(50 << 30)
	c.start(c.survivor)
	c.awaitWaiting(c.survivor, "force the shard again")
	c.force(c.survivor, false)
	c.wantAll(c.nodes...)
	c.wantNothingSetAside(c.survivor)
}

// No seat mends a table for the epoch before, so the entry would hold up the force for good.
func TestAForceGetsPastAnEntryThatWaitsForAMending(t *testing.T) {
	t.Parallel()
	c := startStalled(t)
	c.spoilBees(5)
	c.start(c.survivor)
	deletion := newSend("bees", "deletion", c.ids["bees"][4][:])
	deletion.Content.Kind = wire.Kind_KIND_DELETION
	batch := &savepb.Batch{Stamp: uint64(chain.StampAt(time.Now())), Sends: [][]byte{savepb.Encode(deletion.Content)}}
	seat := c.survivor.host.Load().seat(0)
	view := must(seat.disk.View())
	entry := &raftpb.Entry{Term: new(view.Progress.Term), Index: new(view.Progress.Index + 1), Data: savepb.Encode(batch)}
	view.Close()
	seat.jobs.put(stateJob{apply: replica.Apply{Entries: []*raftpb.Entry{entry}}})
	c.await("the entry to be stuck", func() bool { return seat.stuck.Load() > 0 })
	c.force(c.survivor, false)
	c.start(c.nodes[1:]...)
	c.wantAll(c.nodes...)
}

// The second seat's disk is full, so its refill never ends. The third has no room for a spare.
func TestAForceKeepsAnotherCopyUntilASecondSeatHasRefilled(t *testing.T) {
	t.Parallel()
	c := stalled{cluster: startCluster(t, 1)}
	c.ids = map[string][]chain.ID{"club": {c.save("club", "a", nil), c.save("club", "b", nil)}}
	c.wantAll(c.nodes...)
	survivor, empty, keeper := c.nodes[0], c.nodes[1], c.nodes[2]
	c.stop(c.nodes...)
	empty.dir = "/new"
	empty.setFree(1 << 20)
	keeper.setFree(1 << 30)
	c.force(survivor, false)
	c.start(c.nodes...)
	c.awaitWaiting(empty, replica.WaitingForLog)
	c.await("the third seat to hear of the epoch", func() bool {
		status := keeper.host.Load().Status()[0]
		return status.Cleared || status.Waiting == replica.WaitingForLog || strings.Contains(status.Waiting, empty.name)
	})
	if copies, _ := keeper.host.Load().Copies(); copies[0].Epoch != 0 || copies[0].Index == 0 {
		t.Fatalf("while only the survivor has the epoch, the third seat holds %+v", copies[0])
	}

	c.stop(survivor)
	survivor.dir = "/new"
	empty.setFree(50 << 30)
	c.force(keeper, false)
	c.start(survivor)
	c.wantAll(c.nodes...)
}

func (n *node) setFree(bytes uint64) {
	n.memory().TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: bytes})
}
