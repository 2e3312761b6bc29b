package group

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

var clubLog = wire.StateLog("club")

// harm leaves stopped seats as release 0.9.0 could: with a current value erased, or trimmed too.
func (c *cluster) harm(id chain.ID, trims bool, nodes ...*node) {
	for _, n := range nodes {
		c.start(n)
		c.await(n.name+" to start its seat", func() bool { return n.host.Load().seat(0) != nil })
		c.harmCopy(n.host.Load().seat(0).disk, id, trims)
		c.stop(n)
	}
}

func (c *cluster) harmCopy(disk *store.Shard, id chain.ID, trims bool) {
	const hashBytes = len(chain.Hash{})
	records := store.Rot{Lower: []byte("m\x00\x00"), Upper: []byte("m\x00\x01")}
	must(0, disk.Mend(c.t.Context(), records, func(_ uint32, span store.Rot, take func(*savepb.Pairs) error) (replica.MarkPages, error) {
		view := must(disk.View())
		defer view.Close()
		var gone []byte
		err := view.Range(span.Lower, span.Upper, func(pairs *savepb.Pairs) error {
			for i, value := range pairs.Values {
				if record := must(chain.NextRecord(value[hashBytes:])); record.ID() == id {
					pairs.Values[i], gone = chain.AppendErased(bytes.Clone(value[:hashBytes]), record), slices.Concat(id[:], value[:hashBytes])
				}
			}
			return take(pairs)
		})
		marks := must(view.MarksAfter(""))
		if trims {
			marks[len(marks)-1].Gone = gone
		}
		return replica.OnePage(marks), err
	}))
}

func (c *cluster) awaitValues(want ValuesStatus, nodes ...*node) {
	c.t.Helper()
	for _, n := range nodes {
		c.await(fmt.Sprintf("%s to report %+v", n.name, want), func() bool { return n.host.Load().Status()[0].Values == want })
	}
}

func TestHarmedSeatsMendEachOthersValues(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	first, second := c.set("ada", "mood", "calm"), c.set("bob", "mood", "glad")
	c.wantState("mood/ada=calm mood/bob=glad", c.nodes...)
	c.stop(c.nodes...)
	c.harm(first, false, c.nodes[:2]...)
	c.harm(second, false, c.nodes[2])
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.awaitValues(ValuesStatus{}, c.nodes...)
	c.wantState("mood/ada=calm mood/bob=glad", c.nodes...)
}

func TestAValueThatNoSeatHasIsLostUntilItIsWrittenAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.set("ada", "mood", "calm")
	c.wantState("mood/ada=calm", c.nodes...)
	c.stop(c.nodes...)
	c.harm(id, false, c.nodes...)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	c.awaitValues(ValuesStatus{Lost: 1, FirstIn: "club"}, c.nodes...)
	c.await("a read to say that the value is lost", func() bool {
		page, problem := c.nodes[0].host.Load().State(t.Context(), &wire.StateQuery{Channel: "club"})
		if problem == nil {
			t.Fatalf("a read gave %v", page)
		}
		return strings.Contains(problem.Detail, store.ErrValueMissing.Error())
	})
	c.set("ada", "mood", "glad")
	c.awaitValues(ValuesStatus{}, c.nodes...)
	c.wantState("mood/ada=glad", c.nodes...)
}

func TestTheOperatorCanGiveUpALostValueOnceEverySeatHasAnswered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.set("ada", "mood", "calm")
	c.set("bob", "mood", "glad")
	c.wantState("mood/ada=calm mood/bob=glad", c.nodes...)
	c.stop(c.nodes...)
	c.harm(id, false, c.nodes...)
	c.start(c.nodes...)
	c.awaitCleared(c.nodes...)
	giveUp := func() *wire.Erased {
		return c.awaitLeader().host.Load().Erase(t.Context(), "operator", &wire.Erase{LostValues: true})
	}
	c.stop(c.nodes[2])
	c.await("the leader to wait for the third seat", func() bool {
		answer := giveUp()
		if answer.Problem == nil {
			t.Fatalf("with a seat down, the answer is %v", answer)
		}
		return strings.Contains(answer.Problem.Detail, c.nodes[2].name+" has yet to say")
	})
	c.start(c.nodes[2])
	c.await("the value to be given up", func() bool { return giveUp().Problem == nil })
	c.awaitValues(ValuesStatus{}, c.nodes...)
	c.wantState("mood/bob=glad", c.nodes...)
}

func TestAFormerSeatKeepsTheLastCopyOfAValueUntilItIsBorrowed(t *testing.T) {
	t.Parallel()
	c := startOnDisk(t, 4)
	former, seats := c.nodes[2], []*node{c.nodes[0], c.nodes[1], c.nodes[3]}
	id := c.set("ada", "mood", "calm")
	c.wantState("mood/ada=calm", c.nodes[:3]...)
	c.stop(c.nodes...)
	c.harm(id, false, c.nodes[:2]...)
	c.forceOnto(seats...)
	c.awaitValues(ValuesStatus{Lost: 1, FirstIn: "club"}, seats...)
	c.start(former)
	c.awaitValues(ValuesStatus{}, seats...)
	c.wantState("mood/ada=calm", seats...)
}

func TestAForceFromAHarmedSurvivorKeepsTheValuesThatAnotherSeatHas(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.set("ada", "mood", "calm")
	c.wantState("mood/ada=calm", c.nodes...)
	c.stop(c.nodes...)
	c.harm(id, false, c.nodes[:2]...)
	c.forceOnto(c.nodes...)
	c.wantState("mood/ada=calm", c.nodes...)
}

func TestAValueThatSomeSeatsHaveWronglyTrimmedIsSavedAgain(t *testing.T) {
	t.Parallel()
	// The first seat is the one that leads.
	for name, harmed := range map[string][2]int{"the leader": {0, 2}, "its followers": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLongAgo(t, 3)
			id := c.setMood("ada", "calm")
			c.passWeeks(0)
			c.wantState("mood/ada=calm", c.nodes...)
			c.stop(c.nodes...)
			c.harm(id, true, c.nodes[harmed[0]:harmed[1]]...)
			c.start(c.nodes...)
			c.awaitCleared(c.nodes...)
			c.await("the value to be saved again", func() bool { return must(c.nodes[0].host.Load().seat(0).disk.Head(clubLog)).ID != id })
			c.wantState("mood/ada=calm", c.nodes...)
		})
	}
}

func TestAnErasureClaimsOnlyTheTimeOfItsFirstStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.save("club", "before", nil)
	c.erase("ada")
	meanwhile := c.save("club", "meanwhile", []byte("text"))
	var last *wire.Erased
	var leader *node
	c.await("the last step", func() bool {
		leader = c.awaitLeader()
		last = leader.host.Load().Erase(t.Context(), "operator", &wire.Erase{User: "ada", From: []byte{0xff}})
		return last.Problem == nil
	})
	if last.Done.ThroughMs >= meanwhile.Stamp().UnixMilli() || slices.ContainsFunc(leader.tombstones(), func(t apply.Tombstone) bool { return t.IsErasure() && t.Reaches(meanwhile) }) {
		t.Error("the erasure covers a post that it has not deleted")
	}
}

// follow runs a following backup from a seat until a condition holds after one of its rounds.
func (c *cluster) follow(f *Follower, from *node, done func() bool) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if l, err := from.endpoint.Accept(ctx, conn); err == nil {
				from.host.Load().ServeFollower(l, "backup", func() *wire.Problem { return nil }, func() {})
			}
		}
	}()
	endpoint, reached := must(link.NewEndpoint(identity.Generate(), nil)), false
	c.await("the backup to get there", func() bool {
		if l, err := endpoint.Dial(ctx, listener.Addr().String(), identity.Of(from.key)); err == nil {
			defer l.Close()
			_ = f.Follow(ctx, l, 0, func(time.Time) {
				if reached = done(); reached {
					cancel()
				}
			})
		}
		return reached
	})
}

func TestAHarmedFollowingBackupGetsItsValuesBack(t *testing.T) {
	t.Parallel()
	for name, trims := range map[string]bool{"erased": false, "trimmed too": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLongAgo(t, 3)
			id := c.setMood("ada", "calm")
			if trims {
				c.passWeeks(0)
			}
			folder := must(store.LockFollowing(vfs.Default, t.TempDir()))
			defer folder.Close()
			f := must(OpenFollower(FollowerConfig{Folder: folder, Map: func() *netmap.Map { return c.netmap }, Logger: slog.New(slog.DiscardHandler)}))
			defer f.Close()
			disk, from := f.copies[0].disk, c.followers(c.awaitLeader())[0]
			hasValue := func() bool {
				write := must(disk.Find(apply.Name{Channel: clubLog, ID: must(disk.Head(clubLog)).ID}))
				return write != nil && !write.Erased()
			}
			c.follow(f, from, hasValue)
			if c.harmCopy(disk, id, trims); hasValue() {
				t.Fatal("the backup has come to no harm")
			}
			c.follow(f, from, hasValue)
		})
	}
}
