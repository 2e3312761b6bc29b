package mesh

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/internal/wire"
)

func TestAfterARollbackNoNeighbourBringsLostMessagesBack(t *testing.T) {
	const noticed = time.Minute
	twoSavedAt := func(at time.Duration) chain.Run {
		stamp := chain.StampAt(time.UnixMilli(at.Milliseconds()))
		records := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(stamp, 0, 0, 1)})
		run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(records, chain.Fields{ID: chain.NewID(stamp+1, 0, 0, 2)}))
		if err != nil {
			t.Fatal(err)
		}
		return run
	}
	lost, saved := twoSavedAt(time.Second), twoSavedAt(noticed+time.Second)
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
