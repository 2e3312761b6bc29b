package mesh

import (
	"math"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func twoSavedAt(t *testing.T, at time.Duration) chain.Run {
	t.Helper()
	stamp := chain.StampAt(time.UnixMilli(at.Milliseconds()))
	records := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stamp, 0, 0, 1)})
	run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(records, chain.Fields{ID: chain.NewID(stamp+1, 0, 0, 2)}))
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestAfterARollbackNoNeighbourBringsLostMessagesBack(t *testing.T) {
	const noticed = time.Minute
	lost, saved := twoSavedAt(t, time.Second), twoSavedAt(t, noticed+time.Second)
	for name, sign := range map[string]wire.Message{
		"the bridge says so":   &wire.Joined{Channel: "club", Problem: &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE}},
		"its run does not fit": saved.Frame("club", nil),
	} {
		r := newRig()
		r.Checker = trusting{}
		r.FromNeighbour(0, parent, wire.Wrap(lost.Frame("club", nil)))
		window, _ := r.Window("club")
		before := window.Start
		r.join = nil
		if r.FromBridge(noticed, wire.Wrap(sign)); window.Head.Known || window.Start <= before || r.join == nil || r.join.Wants[0].After != nil {
			t.Fatalf("%s: the window is at %+v, and it joined with %v", name, window.Head, r.join)
		}
		r.FromBridge(noticed, wire.Wrap(chain.At(0, chain.Hash{}).Frame("club", nil)))
		for _, run := range []chain.Run{lost, saved} {
			r.receive(noticed, r.neighbours.Get(parent), run.Frame("club", nil))
		}
		if window.Head.Hash != saved.Hash() {
			t.Errorf("%s: the window is at %+v", name, window.Head)
		}
	}
}

// A bridge that has restarted cannot know what a relay kept back from before a rollback.
func TestOnlyTheBridgeBringsWhatIsFromLongBeforeAJoin(t *testing.T) {
	const joined = time.Minute
	for age, taken := range map[time.Duration]bool{time.Second: true, 10 * time.Second: false} {
		r, run := newRig(), twoSavedAt(t, joined-age)
		r.Checker = trusting{}
		r.FromBridge(joined, wire.Wrap(&wire.Beat{}))
		r.SetBridge(joined, r.bridge+100, r.shard)
		window, _ := r.Window("club")
		if r.FromNeighbour(joined, parent, wire.Wrap(run.Frame("club", nil))); (window.Head.Seq == 2) != taken {
			t.Errorf("after a relay's run that was %v old, the window is at %+v", age, window.Head)
		}
		if r.FromBridge(joined, wire.Wrap(run.Frame("club", nil))); window.Head.Seq != 2 {
			t.Errorf("after the bridge's run that was %v old, the window is at %+v", age, window.Head)
		}
	}
}

func TestOnlyTheBridgeBringsWhatIsFromBeforeItStarted(t *testing.T) {
	const joined, started = time.Minute, time.Minute - time.Second
	for savedAt, taken := range map[time.Duration]bool{started - time.Millisecond: false, started + time.Millisecond: true} {
		r := newRig()
		r.Checker = trusting{}
		r.FromBridge(joined, wire.Wrap(&wire.Beat{}))
		r.SetBridge(joined, r.bridge+100, r.shard)
		r.FromBridge(joined, wire.Wrap(&wire.Welcome{StartedMs: started.Milliseconds()}))
		window, _ := r.Window("club")
		if r.FromNeighbour(joined, parent, wire.Wrap(twoSavedAt(t, savedAt).Frame("club", nil))); (window.Head.Seq == 2) != taken {
			t.Errorf("after a relay's run from %v after the start, the window is at %+v", savedAt-started, window.Head)
		}
	}
}

const savedMs = 57_000

// takenDespite reports whether a peer takes a relay's run from savedMs, just before a welcome with that gap.
func takenDespite(t *testing.T, gap *wire.Gap) bool {
	const joined = time.Minute
	r := newRig()
	r.Checker = trusting{}
	r.FromBridge(joined, wire.Wrap(&wire.Beat{}))
	r.SetBridge(joined, r.bridge+100, r.shard)
	r.FromBridge(joined, wire.Wrap(&wire.Welcome{Gaps: []*wire.Gap{gap}}))
	window, _ := r.Window("club")
	r.FromNeighbour(joined, parent, wire.Wrap(twoSavedAt(t, savedMs*time.Millisecond).Frame("club", nil)))
	return window.Head.Seq == 2
}

func TestNoRelayBringsAMessageThatWasLostWithTheClocks(t *testing.T) {
	// A bridge that has proof of the rollback gives the home a gap without bounds.
	if takenDespite(t, &wire.Gap{UntilMs: math.MaxInt64}) {
		t.Error("the peer has taken it")
	}
}

func TestNoRelayBringsAMessageFromAGapOfItsHome(t *testing.T) {
	for gap, taken := range map[*wire.Gap]bool{
		{AfterMs: savedMs - 1, UntilMs: savedMs + 1}:           false,
		{AfterMs: savedMs, UntilMs: savedMs + 1000}:            true,
		{AfterMs: savedMs - 1000, UntilMs: savedMs}:            true,
		{Shard: 1, AfterMs: savedMs - 1, UntilMs: savedMs + 1}: true,
	} {
		if got := takenDespite(t, gap); got != taken {
			t.Errorf("with the gap %v, the run was taken: %v", gap, got)
		}
	}
}

// Refusing it would make delivery late at every failover. See journal/bugs/K7.md for the price.
func TestARelayBringsWhatWasInFlightAtAJoin(t *testing.T) {
	const joined = time.Minute
	r := newRig()
	r.Checker = trusting{}
	r.FromBridge(joined, wire.Wrap(&wire.Beat{}))
	r.SetBridge(joined, r.bridge+100, r.shard)
	window, _ := r.Window("club")
	r.FromNeighbour(joined, parent, wire.Wrap(twoSavedAt(t, joined-time.Second).Frame("club", nil)))
	if window.Head.Seq != 2 {
		t.Errorf("the window is at %+v", window.Head)
	}
}

func TestTheBridgeIsShownAHeadThatARelayBroughtFromJustBeforeAJoin(t *testing.T) {
	const joined = time.Minute
	for savedAt, shown := range map[time.Duration]int{joined - time.Second: 1, joined + time.Second: 0} {
		r, run := newRig(), twoSavedAt(t, savedAt)
		r.Checker = trusting{}
		r.FromBridge(joined, wire.Wrap(&wire.Beat{}))
		r.SetBridge(joined, r.bridge+100, r.shard)
		r.FromNeighbour(joined+time.Second, parent, wire.Wrap(run.Frame("club", nil)))
		joins := 0
		for now := joined + time.Second; now < joined+time.Minute; now += wire.BeatEvery {
			r.join = nil
			if r.FromBridge(now, wire.Wrap(&wire.Beat{})); r.join != nil && r.join.Wants[0].GetAfter() == 2 && r.join.Wants[0].Hash == run.Hash().Short() {
				joins++
			}
		}
		if joins != shown {
			t.Errorf("a head from %v after the join was shown %d times", savedAt-joined, joins)
		}
	}
}

func TestAPeerThatHasJustStartedTakesTheRoundThatWasUnderWay(t *testing.T) {
	r := newRig()
	r.Checker, r.startedAt = trusting{}, time.Minute
	r.FromNeighbour(0, parent, wire.Wrap(twoSavedAt(t, r.startedAt-300*time.Millisecond).Frame("club", nil)))
	if window, _ := r.Window("club"); window.Head.Seq != 2 {
		t.Errorf("the window is at %+v", window.Head)
	}
}

func TestAWelcomeFromClocksThatWereAheadShutsOutNothingLater(t *testing.T) {
	const joined, wrongMs = time.Minute, 3_600_000
	for _, welcome := range []*wire.Welcome{{Gaps: []*wire.Gap{{AfterMs: savedMs, UntilMs: wrongMs}}}, {StartedMs: wrongMs}} {
		for savedAt, taken := range map[time.Duration]bool{joined - time.Second: false, joined + time.Second: true} {
			r := newRig()
			r.Checker = trusting{}
			r.FromBridge(joined, wire.Wrap(&wire.Beat{}))
			r.SetBridge(joined, r.bridge+100, r.shard)
			r.FromBridge(joined, wire.Wrap(welcome))
			window, _ := r.Window("club")
			if r.FromNeighbour(joined+time.Second, parent, wire.Wrap(twoSavedAt(t, savedAt).Frame("club", nil))); (window.Head.Seq == 2) != taken {
				t.Errorf("after a relay's run from %v after the welcome %v, the window is at %+v", savedAt-joined, welcome, window.Head)
			}
		}
	}
}
