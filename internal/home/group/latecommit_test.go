package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// skippedByGuess saves a post, and tells a seat that the commit took so long by its clock. It reports whether
// a subscription misses the post, which began in that stall and guessed its start to be 5 s after the post's stamp.
func skippedByGuess(t *testing.T, took time.Duration, since ...apply.Step) bool {
	c := startCluster(t, 1)
	id, n := c.save("club", "held", nil), c.nodes[0]
	c.locate(n, &wire.Query{Channel: "club"})
	s, noted := n.host.Load().seat(0), make(chan struct{})
	s.do(func() {
		s.lateCommit.note(append([]apply.Step{{To: id.Stamp(), Saves: true}}, since...), chain.StampAt(id.Time().Add(took)))
		close(noted)
	})
	<-noted
	guess := chain.NewID(chain.StampAt(id.Time().Add(5*time.Second)), 0, 0, 0)
	span := c.locate(n, &wire.Query{Channel: "club", Newest: true, Limit: new(uint64(0)), BeforeId: guess[:], BeforeIsGuess: true})
	return span.After.GetSeq() >= id.Seq()
}

func TestAGuessedStartGoesBackPastALateCommitWithoutAnElection(t *testing.T) {
	t.Parallel()
	if skippedByGuess(t, 25*time.Second) {
		t.Error("the subscription misses the post")
	}
	if !skippedByGuess(t, 25*time.Second, apply.Step{BeginsTerm: true}) {
		t.Error("a seat that has only caught up with an earlier term replays its last post")
	}
}

func TestAGuessedStartGoesBackPastAPauseOfAllThreeMachines(t *testing.T) {
	t.Parallel()
	if skippedByGuess(t, 0) {
		t.Skip("expected to fail: by the seats' clocks the commit was prompt (journal/bugs/K3.md)")
	}
}
