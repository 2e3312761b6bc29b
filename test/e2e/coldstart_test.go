package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/cli/localnet"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const marksFile = "marks.1"

// awaitMarks returns once every bridge that runs has the mark of all that a shard's seats have applied.
func awaitMarks(t *testing.T, c *cluster.Cluster, shard uint32) (index uint64) {
	t.Helper()
	cluster.Eventually(t, func() error {
		var status struct{ Bridges operate.Survey }
		must(json.Unmarshal([]byte(c.Operate("status", "--json")), &status))
		index = 0
		for _, report := range status.Bridges {
			if seat := report.Seat(shard); seat != nil {
				index = max(index, seat.Applied)
			}
		}
		for _, report := range status.Bridges {
			if report.Status == nil {
				continue
			}
			if mark := report.Status.Marks[shard]; mark.Index != index || mark.TermStart == 0 || mark.TermStart > index {
				return fmt.Errorf("shard %d has applied %d entries, and %s has the mark %v", shard, index, report.Name, mark.Encode())
			}
		}
		return nil
	})
	return index
}

func TestEveryBridgeKeepsEveryShardsMarkAndWritesNoneWhenIdle(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 4, Peers: 1}), cluster.NewLedger(t)
	seatless := c.AddBridge("seatless")
	for shard := range uint32(2) {
		ledger.Post(c.Peers[0], localnet.ChannelIn(c.Map(), shard, "talk"))
		// A change of leader logs an entry, so the status is asked for between two equal marks.
		var status string
		var index uint64
		for latest := awaitMarks(t, c, shard); index != latest; latest = awaitMarks(t, c, shard) {
			index, status = latest, c.Operate("status")
		}
		wantText(t, status, fmt.Sprintf(" %d (term ", index))
	}
	writtenAt := func() time.Time { return cluster.Must(os.Stat(filepath.Join(seatless.Dir, marksFile))).ModTime() }
	cluster.Eventually(t, func() error {
		before := writtenAt()
		time.Sleep(5 * c.Map().Limits.Tick())
		if !writtenAt().Equal(before) {
			return fmt.Errorf("%s writes its marks though nothing is saved", seatless.Name)
		}
		return nil
	})
}

func TestThreeHostsThatGoBackWholeStallUntilTheyAreForced(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	r.post("kept", func(string) int { return keptPosts })
	// The next entry's sync stores that those are committed, so a force keeps their IDs.
	awaitMarks(t, r.Cluster, 0)
	cluster.Must(r.writer.Send(patient(t), localnet.ChannelIn(r.Map(), 0, "other"), nil))
	awaitMarks(t, r.Cluster, 0)
	r.snapshot(len(r.seats))
	held := newCopy("reader")
	r.subscribe(held, r.open(1, nil))
	r.post("lost", func(string) int { return lostPosts })
	r.await([]*localCopy{held})
	elsewhere := cluster.Must(r.writer.Send(patient(t), localnet.ChannelIn(r.Map(), 1, "elsewhere"), nil)).ID
	// The marks vouch for that ID only if they show the shard to have gone on until then.
	cluster.Must(r.writer.Send(patient(t), localnet.ChannelIn(r.Map(), 0, "other"), nil))
	index := awaitMarks(t, r.Cluster, 0)

	// One mark is enough, and it comes from a disk.
	keeper := r.outsiders[0]
	keeper.Terminate()
	eachNode(slices.Concat(r.seats, r.outsiders[1:]), (*cluster.Node).Kill)
	eachNode(r.outsiders[1:], r.forgetMarks)
	r.putBack(len(r.seats))
	eachNode(r.outsiders, (*cluster.Node).Launch)
	eachNode(r.outsiders, (*cluster.Node).AwaitAnswer)
	// The lead may have gone to the first seat before the keeper stopped, which logs one more entry.
	marked := decoded[bridge.Status]([]byte(cluster.Must(keeper.Get("/status")))).Marks[0].Index
	if marked < index {
		t.Fatalf("%s had marked entry %d, and its disk has only %d", keeper.Name, index, marked)
	}
	eachNode(r.seats, (*cluster.Node).Launch)
	awaitFault(t, r.Cluster, fmt.Sprintf("its hosts have gone back to old copies: %s has seen the shard commit entry %d of", keeper.Name, marked))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if heads, err := r.Peers[1].Client.Heads(ctx, r.channels[0]); err == nil {
		t.Fatalf("the shard answers %+v", heads)
	}

	r.Operate("network", "force", "0", "--survivor", strings.Join(r.Map().Shards[0].Seats[:], ","), "--yes")
	r.post("new", func(kind string) int { return newPosts[kind] })
	r.await([]*localCopy{held}, keptPosts)
	// Without the force, an ID that its own shard still has would get no reset.
	if _, end := cluster.History(t, r.Peers[0], url.Values{"channel": r.channels[:1], "after": {elsewhere.String()}}); end.Reset == nil || end.Reset.Seq != 0 {
		t.Errorf("a reader after another shard's ID has the reset %+v", end.Reset)
	}
}

func TestAColdStartWaitsForHalfOfTheOtherBridgesAndSaysSo(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	r.post("kept", func(string) int { return keptPosts })
	// As in a power cut, no bridge has time to vacate another's seat.
	eachNode(r.Bridges, (*cluster.Node).Pause)
	eachNode(r.Bridges, (*cluster.Node).Kill)
	eachNode(slices.Concat(r.seats, r.outsiders[:1]), (*cluster.Node).Launch)
	awaitFault(t, r.Cluster, fmt.Sprintf("start 1 of %s, %s", r.outsiders[1].Name, r.outsiders[2].Name))
	r.outsiders[1].Launch()
	eachNode(r.seats, (*cluster.Node).AwaitReady)
	r.post("new", func(string) int { return 1 })
	if history, _ := cluster.History(t, r.Peers[0], url.Values{"channel": r.channels[:1]}); len(history) != keptPosts+1 {
		t.Errorf("the shard has %d of %d messages", len(history), keptPosts+1)
	}
}

// By its numbers, the log then has the marked entry: it is longer, and its present term began past that entry.
func TestAReturningMarkProvesTheRollbackAfterMorePostsAndAnotherElection(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	keeper := r.outsiders[0]
	r.forgetful = r.outsiders[1:]
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	awaitMarks(t, r.Cluster, 0)
	keeper.Terminate()
	r.outsiders = r.forgetful
	r.restore(len(r.seats))
	r.post("new", func(string) int { return 3 * lostPosts })
	eachNode(r.seats, (*cluster.Node).Kill)
	eachNode(r.seats, (*cluster.Node).Launch)
	r.post("later", func(string) int { return 1 })
	keeper.Launch()
	awaitFault(t, r.Cluster, "has proof that shard 0 was rolled back")
}

// Nobody subscribes, so the bridges that were away have nothing but their marks.
func TestABridgeThatMissedTheColdStartProvesTheRollbackByItsMark(t *testing.T) {
	t.Parallel()
	r := newRollback(t)
	r.addForgetfulBridges()
	r.post("kept", func(string) int { return keptPosts })
	r.snapshot(len(r.seats))
	r.post("lost", func(string) int { return lostPosts })
	awaitMarks(t, r.Cluster, 0)
	r.restore(len(r.seats))
	awaitFault(t, r.Cluster, "has proof that shard 0 was rolled back")
}

func TestAShardThatAnAddedBridgeHasStoppedStaysSoUntilItIsForced(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	// A peer with the newer map would bring it to the seats.
	c.Peers[0].Kill()
	seats, withOldMap := slices.Clone(c.Bridges), c.Options("ada")
	post := func(name string, posts int) {
		peer := c.Open(withOldMap)
		defer peer.Close()
		for i := range posts {
			cluster.Eventually(t, func() error {
				_, err := peer.Send(patient(t), "talk", nil, shardline.WithKey(fmt.Sprint(name, i)))
				return err
			})
		}
	}
	restart := func() {
		eachNode(seats, (*cluster.Node).Pause)
		eachNode(seats, (*cluster.Node).Kill)
		eachNode(seats, (*cluster.Node).Launch)
	}
	awaitStop := func() {
		for _, seat := range seats {
			cluster.Eventually(t, func() error {
				status, _ := seat.Get("/status")
				return containing(status, "from before fourth was added")
			})
		}
	}
	post("kept", 1)
	c.AwaitHealthy()
	eachNode(seats, (*cluster.Node).Pause)
	oldMap, putBack := c.Map().Signed, snapshotHosts(t, c)
	eachNode(seats, (*cluster.Node).Launch)
	eachNode(seats, (*cluster.Node).AwaitReady)
	fourth := c.AddBridge("fourth")
	post("lost", 20)
	awaitMarks(t, c, 0)
	fourth.Terminate()
	eachNode(seats, (*cluster.Node).Kill)
	c.Bridges = seats
	putBack()
	c.Bridges = append(c.Bridges, fourth)
	eachNode(seats, func(n *cluster.Node) { cluster.WriteFile(filepath.Join(c.Dir, "config", n.Name+".map"), oldMap) })
	eachNode(seats, (*cluster.Node).Launch)
	post("new", 1)
	// The log is then of a later term than the mark, and longer.
	restart()
	post("later", 60)
	fourth.Launch()
	awaitStop()
	for _, seat := range seats {
		cluster.Eventually(t, func() error {
			_, err := os.Stat(filepath.Join(seat.Dir, "stops.1"))
			return err
		})
	}
	restart()
	awaitStop()
	c.Operate("network", "force", "0", "--survivor", strings.Join(c.Map().Shards[0].Seats[:], ","), "--yes")
	post("forced", 1)
}
