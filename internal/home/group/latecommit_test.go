package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// By the seats' clocks the commit was prompt, and the call is still to come.
func TestAGuessedStartGoesBackPastAPauseOfAllThreeMachines(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	id := c.save("club", "held", nil)
	guess := chain.NewID(chain.StampAt(id.Time().Add(30*time.Minute)), 0, 0, 0)
	query := &wire.Query{Channel: "club", Newest: true, Limit: new(uint64(0)), BeforeId: guess[:], BeforeIsGuess: true, AskedMs: id.Time().Add(time.Hour).UnixMilli()}
	if c.locate(c.nodes[0], query).After.GetSeq() >= id.Seq() {
		t.Error("the subscription misses the post")
	}
}

func TestAGuessedStartGoesBackByWhatItsHomeIsBehind(t *testing.T) {
	const second = 1000 << 16
	for askedMs, want := range map[int64]chain.Stamp{0: 900 * second, 1_000_000: 900 * second, 1_060_000: 840 * second} {
		if got := new(lateCommit).correct(900*second, askedMs, 1_000_000); got != want {
			t.Errorf("asked at %d ms, the start is %d ms", askedMs, got.UnixMilli())
		}
	}
	if got := new(lateCommit).correct(1020*second, 0, 1_000_000); got != 985*second {
		t.Errorf("a call that is ahead of the home starts at %d ms", got.UnixMilli())
	}
}

func TestAGuessedStartGoesBackPastALateCommitWithoutAnElection(t *testing.T) {
	const second = 1000 << 16
	const stamp, guess, applied = 100 * second, 105 * second, 125 * second
	var l lateCommit
	var told []apply.Gap
	tell := func(stall apply.Gap) { told = append(told, stall) }
	if l.note([]apply.Step{{To: stamp, Saves: true}}, 7, applied, tell); l.correct(guess, 0, 125_000) >= stamp {
		t.Error("the subscription misses the post")
	}
	if len(told) != 1 || told[0] != (apply.Gap{After: stamp, Until: applied}) {
		t.Errorf("the core was told of %v", told)
	}
	if l.note([]apply.Step{{BeginsTerm: true}}, 8, applied, tell); l.correct(guess, 0, 125_000) != guess {
		t.Error("a seat that has only caught up with an earlier term replays its last post")
	}
}

func TestAFollowersLateCommitCountsOnlyUntilItsLeaderHasAppliedAsMuch(t *testing.T) {
	const second = 1000 << 16
	start := chain.NewID(120*second, 0, 0, 0)
	query := &wire.Query{BeforeId: start[:], BeforeMayBeHeld: true}
	var l lateCommit
	l.note([]apply.Step{{To: 100 * second, Saves: true}}, 7, 125*second, func(apply.Gap) {})
	if l.share(replica.Stalls{}, 6); !l.isGuess(query) {
		t.Error("the subscription misses a post that the leader has yet to apply")
	}
	if l.share(replica.Stalls{}, 7); l.isGuess(query) {
		t.Error("a seat takes its catching up for a stall")
	}
}
