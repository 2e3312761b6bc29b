package record

import "testing"

func TestOnlyTheSlowestTracesOfEachPeriodAreKept(t *testing.T) {
	all := NewFigures(60_000, 0)
	for peer := range 20 {
		one := NewFigures(60_000, 0)
		one.Slowest.Add(one.Heading(int64(peer%2)*30_000, true), Trace{Peer: peer, Delivered: int64(peer * 7 % 20)})
		all.Merge(one)
	}
	early := all.Slowest[all.Heading(0, true)]
	if len(all.Slowest) != 2 || len(early) != tracesKept || early[0].Delivered != 18 || early[tracesKept-1].Delivered != 12 {
		t.Errorf("it kept %+v", all.Slowest)
	}
}
