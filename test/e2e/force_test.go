package e2e

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/cli/operate"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/test/e2e/cluster"
)

// The bridges that a force has unseated never hear of it while its new seats are out of reach.
func TestBridgesThatMissedAForceDoNotUndoIt(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	unseated, seats := c.Bridges[1:3], []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	c.AwaitHealthy()
	eachNode(unseated, (*cluster.Node).Kill)
	c.Operate("network", "force", "0", "--survivor", seats[0].Name, "--replace", unseated[0].Name+"=one", "--replace", unseated[1].Name+"=other", "--yes")
	eachNode(seats, (*cluster.Node).AwaitReady)
	ledger.Post(c.Peers[0], "talk")
	c.Peers[0].Kill()
	eachNode(seats, (*cluster.Node).Kill)
	eachNode(unseated, (*cluster.Node).Launch)
	awaitFault(t, c, unseated[0].Name+" holds map version")
	if c.Map().Shards[0].Epoch != 1 {
		t.Fatal("the folder has lost the force")
	}
	eachNode(seats, (*cluster.Node).Launch)
	c.AwaitHealthy()
	c.Peers[0].Start()
	ledger.Check(c.Peers...)
}

// Release 0.6.0 signed such a map while the bridges were down.
func TestAForceThatIsCopiedByHandLosesNothingOfTheStoppedBridgesThatItUnseats(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	seats := []*cluster.Node{c.Bridges[0], c.AddBridge("one"), c.AddBridge("other")}
	c.AwaitHealthy()
	ledger.Post(c.Peers[0], "talk")
	eachNode(seats, (*cluster.Node).Kill)
	signAlone(c.Dir, operate.Move{From: "bridge-1", To: "one"}.Apply, operate.Move{From: "bridge-2", To: "other"}.Apply,
		operate.Force([]uint32{0}, []string{"bridge-0"}))
	ledger.Post(c.Peers[0], "talk")
	eachNode(c.Bridges[1:3], (*cluster.Node).Kill)
	eachNode(c.Bridges, c.CopyMapTo)
	eachNode(seats, (*cluster.Node).Launch)
	awaitStall(t, c, "no command is forcing this shard")

	eachNode(c.Bridges[1:3], (*cluster.Node).Launch)
	awaitAnswers(t, c.Bridges...)
	c.Operate("network", "force", "0", "--survivor", "bridge-1,bridge-2", "--move", "0:one=bridge-1", "--move", "0:other=bridge-2", "--yes")
	c.AwaitHealthy()
	wantText(t, c.Operate("export"), `"key":"post-0"`, `"key":"post-1"`)
}

func TestRivalForcesStopTheirShardWhenTheyMeet(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1})
	c.Peers[0].Kill()
	sides := [][]*cluster.Node{{c.Bridges[0], c.Bridges[2], c.AddBridge("one")}, {c.Bridges[1], c.AddBridge("two"), c.AddBridge("three")}}
	c.AwaitHealthy()
	dirs, replacements := []string{c.Dir, copyOfFolder(t, c)}, []string{"bridge-1=one", "bridge-0=two,bridge-2=three"}
	absentees := []absentee{readAndLeave(t, c, "talk", "aside")}
	// A bridge that died first would be vacated.
	eachNode(c.Bridges, (*cluster.Node).Pause)
	eachNode(c.Bridges, (*cluster.Node).Kill)
	for i, side := range sides {
		eachNode(side, (*cluster.Node).StartHeld)
		cluster.Run(t, "network", "force", "0", "--survivor", side[0].Name, "--replace", replacements[i], "--yes", "--dir", dirs[i])
		postOnce(t, c, fmt.Sprint("on side ", i))
		eachNode(side, (*cluster.Node).AwaitReady)
		absentees = append(absentees, readAndLeave(t, c, "talk", "aside"))
		eachNode(side, (*cluster.Node).Kill)
	}
	eachNode(c.Bridges, (*cluster.Node).Launch)
	for _, bridge := range c.Bridges {
		cluster.Eventually(t, func() error {
			// Each operator's check has the bridges probe all the others.
			networkIn(t, c.Dir, "check", "--wait", "0")
			if m := cluster.Must(operate.ReadMap(filepath.Join(bridge.Dir, "maps"))); !m.Shards[0].Contested {
				return fmt.Errorf("%s goes by %+v", bridge.Name, m.Shards[0])
			} else if !m.HasSeat(bridge.Name, 0) {
				return containing(string(cluster.Must(os.ReadFile(bridge.Log))), "keeping a former seat's data")
			}
			reason, _ := bridge.Get("/readyz")
			return containing(reason, "this shard was forced twice")
		})
	}
	c.Operate("network", "force", "0", "--survivor", "bridge-0,bridge-2,one", "--yes")
	recoverIn(c, "--yes")
	c.AwaitHealthy()
	wantText(t, c.Operate("export"), "on side 0")
	wantText(t, c.Operate("export"), "on side 1")
	// Both sides have had an epoch 1.
	wantTheChannelOnReturn(t, c, absentees...)
}

// Another shard's ID stands for a time, which proves nothing. The channel's own ID is one that the shard has.
func TestAForceThatWasCutShortSendsOnlyAReaderWithoutProofBackToTheStart(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 2, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	channels := c.Channels("talk")
	kept := ledger.Post(c.Peers[0], channels[0]).Ack
	ledger.Check(c.Peers...)
	survivor := c.Leader(0).Name
	elsewhere := c.Options("ada")
	elsewhere.Shard = new(1)
	signAlone(c.Dir, operate.Force([]uint32{0}, []string{survivor}))
	c.Operate("network", "publish")
	awaitStall(t, c, "no command is forcing this shard")
	meanwhile := cluster.Must(c.Open(elsewhere).Send(patient(t), channels[1], nil))
	c.Operate("network", "force", "0", "--survivor", survivor, "--yes")
	ledger.Post(c.Peers[0], channels[0])
	for after, want := range map[shardline.ID]int{kept.ID: 1, meanwhile.ID: 2} {
		history, end := cluster.History(t, c.Peers[0], url.Values{"channel": channels[:1], "after": {after.String()}})
		if len(history) != want || (end.Reset != nil) != (want == 2) {
			t.Errorf("after %v, want %d posts, got %+v and the reset %+v", after, want, history, end.Reset)
		}
	}
}

func TestAForceBesideAVacantSeatLosesNothingAndRefusesTheVacatedCopy(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	vacated, dead, spare := c.Bridges[2], c.Bridges[1], c.AddBridge("spare")
	ledger.Post(c.Peers[0], "talk")
	mustBackUp(t, c, vacated)
	vacated.Kill()
	cluster.Eventually(t, func() error { return containing(c.Operate("status"), "(vacant)") })
	ledger.Post(c.Peers[0], "talk")
	dead.Kill()
	vacated.Launch()
	vacated.AwaitAnswer()
	force := []string{"force", "0", "--survivor", vacated.Name, "--replace", dead.Name + "=" + spare.Name, "--yes"}
	wantFailure(t, networkIn(t, c.Dir, force...), "bridge-0 holds a later copy")
	wantText(t, networkIn(t, c.Dir, append(force, "--survivor", "bridge-0")...).Stdout, "No bridge that answers knows", "has begun epoch 1")
	eachNode([]*cluster.Node{vacated, spare}, (*cluster.Node).AwaitReady)
	wantText(t, c.Operate("export"), `"key":"post-0"`, `"key":"post-1"`)
}

func TestAForceStartsFromAHolderThatTheMapNoLongerSeats(t *testing.T) {
	t.Parallel()
	c, ledger := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 1}), cluster.NewLedger(t)
	holder, emptied, newcomer := c.Bridges[0], c.Bridges[1:3], c.AddBridge("newcomer")
	ledger.Post(c.Peers[0], "talk")
	mustBackUp(t, c, holder)
	eachNode(emptied, (*cluster.Node).Kill)
	eachNode(emptied, (*cluster.Node).Wipe)
	moved := signAlone(c.Dir, operate.Move{From: holder.Name, To: newcomer.Name}.Apply)
	restartWith(c, map[*cluster.Node]*netmap.Map{holder: moved, newcomer: moved})
	eachNode(emptied, (*cluster.Node).Launch)
	awaitAnswers(t, c.Bridges...)
	c.Operate("network", "force", "0", "--survivor", holder.Name, "--yes")
	c.AwaitHealthy()
	wantText(t, c.Operate("export"), `"key":"post-0"`)
}
