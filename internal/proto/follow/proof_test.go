package follow

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func idAtSecond(seq uint64, second int64) chain.ID {
	return chain.NewID(chain.StampAt(time.Unix(second, 0)), 0, 0, seq)
}

// windowOf holds messages from the first on, saved at the given seconds.
func windowOf(t *testing.T, seconds ...int64) *Window {
	var records []byte
	for i, second := range seconds {
		records = chain.AppendRecord(records, chain.Fields{ID: idAtSecond(uint64(i+1), second)})
	}
	run, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	w := &Window{}
	w.Append(0, Sealed{Run: run})
	return w
}

// Message 1 was kept, those of seconds 2 to 4 were lost, and the home came back at second 10.
func TestAWindowIsJudgedByTheHomesWord(t *testing.T) {
	kept, renumbered := idAtSecond(1, 1), idAtSecond(3, 11)
	for name, c := range map[string]struct {
		head   chain.ID
		window []int64
		after  uint64
		want   Verdict
	}{
		"lost messages follow the head":         {kept, []int64{1, 2, 3}, 1, Refuted},
		"the same, from before the head":        {kept, []int64{1, 2, 3}, 0, Refuted},
		"the channel was empty":                 {chain.ID{}, []int64{2}, 0, Refuted},
		"a lost message has the head's number":  {renumbered, []int64{1, 2, 3}, 1, Refuted},
		"one follows a new head":                {renumbered, []int64{1, 2, 3, 4}, 3, Refuted},
		"lost messages end before the head":     {renumbered, []int64{1, 2}, 1, Unproved},
		"the window has the head":               {renumbered, []int64{1, 10, 11}, 1, Sound},
		"the next is as early as it may be":     {renumbered, []int64{1, 10, 11, 12}, 3, Sound},
		"the window is behind a caught-up lane": {renumbered, []int64{1}, 3, Sound},
	} {
		proof := ProofOf(&wire.Span{HeadId: c.head[:], CompleteUntilMs: 12_000})
		if got := proof.Judge(windowOf(t, c.window...), c.after); got != c.want {
			t.Errorf("%s: the verdict is %d, not %d", name, got, c.want)
		}
	}
}

// The hosts were back so soon that the home's committed time is still that of message 1.
func TestAHomeThatHasStampedNothingSinceItsElectionProvesNothingPastItsHead(t *testing.T) {
	head := idAtSecond(1, 1)
	proof := ProofOf(&wire.Span{HeadId: head[:], CompleteUntilMs: 1000, Unstamped: true})
	if past, upTo := proof.Judge(windowOf(t, 1, 2), 0), proof.Judge(windowOf(t, 1), 0); past != Unproved || upTo != Sound {
		t.Errorf("the verdicts are %d past the head, and %d up to it", past, upTo)
	}
}
