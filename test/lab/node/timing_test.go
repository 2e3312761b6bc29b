package node

import (
	"testing"

	"github.com/shardline/shardline/test/lab/record"
)

// awayTwice is away from 20 s to 30 s, and then for a second from again on. It is caught up a second after that.
func awayTwice(first comeback, again int64) *actor {
	second := comeback{subscribes: true, ready: (again + 1_500) * 1000, firstArrival: (again + 1_500) * 1000, lastMissed: (again + 2_000) * 1000}
	a := &actor{
		Script:  Script{Absences: []Absence{{20_000, 30_000}, {again, again + 1_000}}},
		returns: []comeback{first, second}, figures: record.NewFigures(100_000, 0),
		cast: &cast{Process: &Process{}},
	}
	a.cast.Clocks = map[string][]int64{"club": {31_000}}
	return a
}

func TestOnlyAPeerThatWaitsForItsSubscriptionsIsExcused(t *testing.T) {
	waiting := comeback{subscribes: true}
	for name, test := range map[string]struct {
		first          comeback
		again, arrived int64
		excused        int64
	}{
		"it still waited":                {waiting, 39_000, 41_000, 1},
		"it had been answered":           {comeback{subscribes: true, ready: 30.5e6}, 39_000, 41_000, 0},
		"it had asked for nothing":       {comeback{}, 39_000, 41_000, 0},
		"it waited longer than anyone":   {waiting, 61_000, 63_000, 0},
		"it is slow after its next, too": {waiting, 39_000, 48_500, 0},
		"its answer is yet to come":      {waiting, 50_000, 41_000, 1},
		"its answer is long overdue":     {waiting, 70_000, 61_000, 0},
		"its answer came long ago":       {comeback{subscribes: true, ready: 35e6}, 50_000, 41_000, 0},
	} {
		a := awayTwice(test.first, test.again)
		a.reportStream(&stream{samples: []sample{{clock: 31_000, arrivedUS: test.arrived * 1000}}})
		a.timeHead("club", a.lastOwedBy(a.waitedUntil, test.arrived), test.arrived)
		a.countIfCutShort("club", test.arrived)
		late := record.CutShort{Deliveries: int64(len(a.figures.Slow)), Heads: int64(len(a.cast.sidebars.take()))}
		if want := 1 - test.excused; late.Deliveries != want || late.Heads != want {
			t.Errorf("%s: %+v are late", name, late)
		}
		if got := a.figures.CutShort; got.Deliveries != test.excused || got.Heads != test.excused {
			t.Errorf("%s: %+v are counted as excused", name, got)
		}
	}
}

func TestAReturnThatWasCutShortIsTimedForAsLongAsItHadWaited(t *testing.T) {
	for _, first := range []comeback{{subscribes: true}, {subscribes: true, ready: 31e6}} {
		a := awayTwice(first, 39_000)
		if first.ready > 0 {
			a.noteUnfinished(29_000, a.Absences[1])
		}
		a.reportReturns()
		want := record.CutShort{Returns: 1, WaitedMS: 9_000, UntilBackMS: 11_000}
		if got := a.figures; got.Returns[30_000].SlowestUS != 9e6 || got.Returns[40_000].SlowestUS != 1e6 || got.CutShort != want || got.SlowReturns != 1 {
			t.Errorf("the returns are %+v, with %+v cut short and %d slow", got.Returns, got.CutShort, got.SlowReturns)
		}
	}
}

func TestAReturnHasFiveSecondsBesideTheTimeForItsBytes(t *testing.T) {
	for bytes, want := range map[int64]int64{0: 1, 90_000: 1, 110_000: 0} {
		a := awayTwice(comeback{subscribes: true, ready: 31e6, lastMissed: 36e6, bytes: bytes}, 50_000)
		a.cast.Conditions.PeerBytesPerS = 100_000
		if a.reportReturns(); a.figures.SlowReturns != want {
			t.Errorf("%d bytes in 6 s: %d returns are slow", bytes, a.figures.SlowReturns)
		}
	}
}
