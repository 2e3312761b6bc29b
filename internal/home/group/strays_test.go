package group

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func TestDeletedTextLeavesAFormerSeatThatCanStillBeForcedFrom(t *testing.T) {
	t.Parallel()
	const regretted, onlyCopy = "a regretted post", "a post that the force has lost"
	c := startOnDisk(t, 5)
	survivor, former := c.nodes[0], c.nodes[1]
	secret := c.save("club", "secret", []byte(regretted))
	c.wantHistory("club", []chain.ID{secret}, c.nodes[:3]...)
	c.stop(survivor)
	c.wantHistory("club", []chain.ID{secret, c.save("club", "lost", []byte(onlyCopy))}, former)
	c.stop(c.nodes...)
	c.forceOnto(survivor, c.nodes[3], c.nodes[4])
	c.start(former)
	c.delete(secret)
	c.awaitGone(regretted, former)

	c.stop(c.nodes...)
	c.forceOnto(former, c.nodes[3], c.nodes[4])
	if got := c.history(c.nodes[3], "club"); len(got) != 3 || !got[0].Erased() || string(got[1].Payload()) != onlyCopy || got[2].Deletes() != secret {
		t.Errorf("the channel has %q", got)
	}
}

func TestDeletedAndExpiredTextLeavesDamagedDataThatStays(t *testing.T) {
	t.Parallel()
	const regretted, kept = "a regretted post", "a post that may be nowhere else"
	c := startOnDisk(t, 4)
	former, victim := c.nodes[1], c.nodes[2]
	// Large posts run over several pages of the write-ahead log, and a restart turns that into tables.
	post := func(key, text string) chain.ID { return c.save("club", key, []byte(strings.Repeat(text, 4000))) }
	ids := []chain.ID{post("a", regretted), post("b", kept)}
	c.wantHistory("club", ids, victim)
	c.stop(victim)
	c.start(victim)
	ids = append(ids, post("c", regretted), post("d", kept))
	c.wantHistory("club", ids, c.nodes[:3]...)
	c.stop(c.nodes...)
	victim.wreck()
	c.forceOnto(c.nodes[0], victim, c.nodes[3])
	aside := &node{dir: victim.dir + "/damaged-1"}
	before := aside.filesWith(kept)
	if len(aside.filesWith(regretted)) < 2 {
		t.Fatal("the search does not find the text")
	}
	c.delete(ids[0])
	c.delete(ids[2])
	c.awaitGone(regretted, aside)
	if after := aside.filesWith(kept); len(after) != len(before) {
		t.Errorf("other text was in %v, and is now in %v", before, after)
	}
	c.publish(func(m *netmap.Map) { m.Limits.RetentionSeconds = 1 })
	c.awaitGone(kept, aside)
	// It starts only now, since a busy bridge may rest for two minutes between two purges.
	c.start(former)
	c.awaitGone(kept, former)
	if !victim.hasSetAside() {
		t.Error("the folder has gone")
	}
}

func TestAPurgedFormerSeatCanBeGivenBackInItsEpoch(t *testing.T) {
	t.Parallel()
	const regretted = "a regretted post"
	c := startOnDisk(t, 4)
	former := c.nodes[0]
	seat := func(n *node) {
		c.publish(func(m *netmap.Map) { m.Shards[0].Seats[0], m.Shards[0].Since[0] = n.name, m.Version })
		c.await(n.name+" to hold the seat", func() bool {
			holding, _ := c.nodes[1].host.Load().Holders(0)
			return holding.Names[0] == n.name
		})
		c.awaitCleared(n)
	}
	ids := []chain.ID{c.save("club", "secret", []byte(regretted)), c.save("club", "kept", []byte("kept"))}
	c.wantHistory("club", ids, former)
	seat(c.nodes[3])
	ids = append(ids, c.delete(ids[0]))
	c.awaitGone(regretted, former)
	seat(former)
	c.wantHistory("club", append(ids, c.save("club", "later", nil)), c.nodes[:3]...)
	if got := c.history(former, "club"); !got[0].Erased() || string(got[1].Payload()) != "kept" {
		t.Errorf("the channel has %q", got)
	}
	c.wantNothingSetAside(former)
}
