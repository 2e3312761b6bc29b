package follow

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

func channelOf(t *testing.T, messages uint64, payload []byte) chain.Run {
	t.Helper()
	var records []byte
	for seq := range messages {
		records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(1, 0, 0, seq+1), Payload: payload})
	}
	run, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func TestFit(t *testing.T) {
	saved, other := channelOf(t, 9, []byte("a")), channelOf(t, 9, []byte("b"))
	head := HeadOf(saved.Slice(0, 5))
	for name, c := range map[string]struct {
		run  chain.Run
		want Fit
	}{
		"passed": {saved.Slice(2, 5), Old}, "adjoining": {saved.Slice(5, 6), Next}, "overlapping": {saved.Slice(3, 7), Next},
		"skipping": {saved.Slice(6, 7), Gap}, "of another chain": {other.Slice(3, 7), Fork},
	} {
		if got := head.Fit(c.run); got != c.want {
			t.Errorf("a run that is %s fits as %d, want %d", name, got, c.want)
		}
	}
}

func TestAWindowServesFrameSizedRunsUntilItIsTrimmed(t *testing.T) {
	saved := channelOf(t, 10, make([]byte, chain.MaxPayloadBytes))
	var w Window
	for seq := range uint64(10) {
		w.Append(time.Duration(seq), Sealed{Run: saved.Slice(seq, seq+1)})
	}
	at := uint64(3)
	for _, run := range w.Since(at) {
		if run.After() != at || run.Len() > 2 || run.Hash() != saved.HashAt(run.Through()) {
			t.Fatalf("after %d came %d to %d", at, run.After(), run.Through())
		}
		at = run.Through()
	}
	if at != 10 {
		t.Errorf("it served up to %d", at)
	}
	if w.Trim(4, WindowBytes); w.Holds(3) || !w.Holds(4) {
		t.Error("trimming by age kept the wrong runs")
	}
	if w.Trim(0, saved.Slice(0, 2).Bytes()); w.Holds(7) || !w.Holds(8) || w.Since(7) != nil {
		t.Error("trimming by size kept the wrong runs")
	}
}

func TestAWindowShrinksAfterABurst(t *testing.T) {
	saved := channelOf(t, 1000, nil)
	var w Window
	for seq := range uint64(1000) {
		w.Append(time.Duration(seq), Sealed{Run: saved.Slice(seq, seq+1)})
	}
	if w.Trim(990, WindowBytes); cap(w.entries) > 40 || !w.Holds(990) || w.Since(990)[0].Len() != 10 {
		t.Errorf("it keeps room for %d runs, and holds %d", cap(w.entries), len(w.entries))
	}
}
