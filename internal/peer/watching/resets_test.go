package watching

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

// rig is a watch of one channel, whose bridge and home the test plays.
type rig struct {
	*Watch
	t *testing.T
}

func (rig) Send(wire.LinkID, wire.Message) {}

func newRig(t *testing.T) rig {
	list := NewList(rig{})
	list.SetBridge(1)
	r := rig{list.Open(0, func() {}), t}
	r.Resets = true
	if err := r.Add([]string{"club"}); err != nil {
		t.Fatal(err)
	}
	return r
}

func placeAt(epoch uint32, seq uint64, ms int64) Head {
	stamp, _ := chain.StampsIn(ms)
	return Head{Summary: follow.Summary{ID: chain.NewID(stamp, 0, epoch, seq), Posts: seq}}
}

func (r rig) hear(head Head, news *wire.Watched) {
	news.Serial = r.list.serial
	head.AppendTo(news, 0, false)
	r.list.Receive(0, news)
}

// want takes all events, and returns the checks that are due.
func (r rig) want(events string, checks int) []Check {
	r.t.Helper()
	names := map[Kind]string{Moved: "head", Stalled: "stalled", Resumed: "resumed", Reset: "reset"}
	var got []string
	for event, has := r.Next(); has; event, has = r.Next() {
		got = append(got, strings.TrimSuffix(fmt.Sprint(names[event.Kind], " ", event.Head.Posts), " 0"))
	}
	due := r.TakeChecks()
	if strings.Join(got, ", ") != events || len(due) != checks {
		r.t.Fatalf("got %q and %d checks, not %q and %d", got, len(due), events, checks)
	}
	return due
}

func TestAHeadGoesBackOnlyAfterAReset(t *testing.T) {
	for name, old := range map[string]Head{
		"lower": placeAt(1, 3, 300), "of an earlier epoch": placeAt(0, 6, 600), "from before a rollback": placeAt(1, 6, 400),
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hear(placeAt(1, 5, 500), &wire.Watched{})
			r.want("head 5", 0)
			r.hear(old, &wire.Watched{})
			check := r.want("", 1)[0]
			check.Settle(&wire.Span{})
			check = r.want("", 1)[0]
			check.Stall()
			r.hear(placeAt(1, 7, 700), &wire.Watched{})
			r.want("stalled", 0)
			check.Settle(nil)
			r.want("resumed, head 7", 0)
			r.hear(placeAt(1, 3, 300), &wire.Watched{})
			r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 3, Epoch: 1, TimeMs: 300}})
			r.want("reset 3, head 3", 0)
		})
	}
}

func TestAGapPutsOnlyWhatItMayHaveLostInDoubt(t *testing.T) {
	for name, test := range map[string]struct {
		marker Head
		late   bool
		checks int
	}{
		"read up to the last head":       {placeAt(1, 5, 500), false, 0},
		"read on into the gap":           {placeAt(1, 6, 600), false, 1},
		"given later, by another device": {placeAt(1, 6, 600), true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hear(placeAt(1, 5, 500), &wire.Watched{})
			r.want("head 5", 0)
			if !test.late {
				r.Mark("club", test.marker)
			}
			r.hear(placeAt(1, 9, 900), &wire.Watched{PastGap: []uint32{0}})
			if r.Mark("club", test.marker); test.checks == 0 {
				r.want("head 9", 0)
				return
			}
			r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 5, Epoch: 1, TimeMs: 500}})
			r.want("reset 5, head 9", 0)
		})
	}
}

func TestASlowReaderIsResetAlthoughTheHeadsThatShowedTheLossHaveMerged(t *testing.T) {
	for name, test := range map[string]struct{ told, marker Head }{
		"its head was lost":   {told: placeAt(1, 5, 500)},
		"its marker was lost": {told: placeAt(1, 3, 300), marker: placeAt(1, 5, 500)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hear(test.told, &wire.Watched{})
			r.want(fmt.Sprint("head ", test.told.Posts), 0)
			r.Mark("club", test.marker)
			r.hear(placeAt(1, 3, 300), &wire.Watched{})
			r.hear(placeAt(1, 4, 800), &wire.Watched{PastGap: []uint32{0}})
			r.hear(placeAt(1, 9, 900), &wire.Watched{})
			r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 3, Epoch: 1, TimeMs: 300}})
			r.want("reset 3, head 9", 0)
		})
	}
}

func TestAReaderWhoHasReadOnPastALossIsNotSetBack(t *testing.T) {
	for _, when := range []string{"before the head", "during the check", "after the check"} {
		t.Run(when, func(t *testing.T) {
			r := newRig(t)
			markAt := func(moment string) {
				if moment == when {
					r.Mark("club", placeAt(2, 4, 800))
				}
			}
			r.hear(placeAt(1, 5, 500), &wire.Watched{})
			r.want("head 5", 0)
			if markAt("before the head"); when == "before the head" {
				r.want("", 1)[0].Settle(&wire.Span{})
			}
			r.hear(placeAt(2, 4, 800), &wire.Watched{})
			check := r.want("", 1)[0]
			markAt("during the check")
			check.Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 3, Epoch: 1, TimeMs: 300}})
			markAt("after the check")
			r.want("", 1)[0].Settle(&wire.Span{})
			r.want("reset 4, head 4", 0)
		})
	}
}

func TestAResetToTheStartSparesAMarkerFromBeforeTheLoss(t *testing.T) {
	r := newRig(t)
	r.Mark("club", placeAt(1, 2, 200))
	r.hear(placeAt(1, 5, 500), &wire.Watched{})
	r.want("", 1)[0].Settle(&wire.Span{})
	r.want("head 5", 0)
	r.hear(placeAt(2, 4, 800), &wire.Watched{})
	r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{}})
	r.want("", 1)[0].Settle(&wire.Span{})
	r.want("reset 2, head 4", 0)
}

func TestAReaderWhoMarksFasterThanTheHomeAnswersGetsItsHead(t *testing.T) {
	r := newRig(t)
	r.Mark("club", placeAt(1, 6, 600))
	r.hear(placeAt(1, 5, 500), &wire.Watched{})
	check := r.want("", 1)[0]
	r.Mark("club", placeAt(1, 7, 700))
	check.Settle(&wire.Span{})
	r.want("head 5", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 6, Epoch: 1, TimeMs: 600}})
	r.want("reset 6, head 5", 0)
}

func TestASlowReaderIsResetIfItsMarkerIsLostAfterItsCheck(t *testing.T) {
	r := newRig(t)
	r.Mark("club", placeAt(1, 5, 500))
	r.hear(placeAt(1, 6, 600), &wire.Watched{})
	r.want("", 1)[0].Settle(&wire.Span{})
	r.hear(placeAt(2, 7, 900), &wire.Watched{})
	r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 3, Epoch: 1, TimeMs: 300}})
	r.want("reset 3, head 7", 0)
}

func TestMarkersAreCheckedTogetherAlthoughEventsLieBetweenThem(t *testing.T) {
	r, others := newRig(t), []string{"quiet", "square"}
	if err := r.Add(others); err != nil {
		t.Fatal(err)
	}
	r.want("", 0)
	news := &wire.Watched{Serial: r.list.serial}
	for number := range uint32(3) {
		placeAt(1, 6, 600).AppendTo(news, number, false)
	}
	r.list.Receive(0, news)
	r.Mark("club", placeAt(1, 5, 500))
	r.Mark("square", placeAt(1, 5, 500))
	if event, _ := r.Next(); event.Channel != "quiet" {
		t.Fatalf("got %+v", event)
	}
	if checks := r.TakeChecks(); len(checks) != 2 {
		t.Errorf("the first read has %d of the 2 markers", len(checks))
	}
}

type lastRequest struct{ *wire.Watch }

func (l *lastRequest) Send(_ wire.LinkID, message wire.Message) { l.Watch, _ = message.(*wire.Watch) }

func TestANewLinkIsToldTheHeadsEpoch(t *testing.T) {
	r, sent := newRig(t), new(lastRequest)
	r.hear(placeAt(2, 5, 500), &wire.Watched{})
	r.want("head 5", 0)
	r.list.sender = sent
	if r.list.SetBridge(2); sent.Interests[0].HasEpoch != 2 {
		t.Errorf("the bridge got %v", sent.Watch)
	}
}

// Hosts whose clocks went back with their disks leave no gap at the lost head, but a new one before it.
func TestAHeadIsResetAfterARollbackOfClocksToo(t *testing.T) {
	r, sent := newRig(t), new(lastRequest)
	r.hear(placeAt(1, 4, 400), &wire.Watched{GapEnds: map[uint32]uint64{0: 100}})
	r.hear(placeAt(1, 5, 500), &wire.Watched{})
	r.want("head 5", 0)
	r.list.sender = sent
	r.list.SetBridge(2)
	if in := sent.Interests[0]; !(follow.Gaps{0, 100, 200, 300}).Disown(chain.Stamp(in.GetHas()), chain.Stamp(in.GapEnd)) {
		t.Fatalf("the next bridge cannot tell from %v that the head is lost", in)
	}
	r.hear(placeAt(1, 9, 900), &wire.Watched{PastGap: []uint32{0}, Lost: []uint32{0}})
	r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{}})
	r.want("reset, head 9", 0)
}

func TestAHeadGoesBackOnlyAfterAResetThoughALaterMarkerSurvives(t *testing.T) {
	r := newRig(t)
	r.hear(placeAt(1, 5, 500), &wire.Watched{})
	r.want("head 5", 0)
	r.hear(placeAt(2, 4, 800), &wire.Watched{})
	check := r.want("", 1)[0]
	r.Mark("club", placeAt(2, 4, 800))
	check.Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 3, Epoch: 1, TimeMs: 300}})
	r.want("", 1)[0].Settle(&wire.Span{})
	r.want("reset 4, head 4", 0)
}

func TestAResetKeepsUpWithAReaderWhoMarksEachPost(t *testing.T) {
	r := newRig(t)
	r.hear(placeAt(1, 10, 500), &wire.Watched{})
	r.want("head 10", 0)
	r.hear(placeAt(2, 3, 800), &wire.Watched{})
	check := r.want("", 1)[0]
	r.Mark("club", placeAt(2, 3, 800))
	check.Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 2, Epoch: 1, TimeMs: 300}})
	check = r.want("", 1)[0]
	r.Mark("club", placeAt(2, 4, 900))
	check.Settle(&wire.Span{})
	r.hear(placeAt(2, 5, 950), &wire.Watched{})
	r.Mark("club", placeAt(2, 5, 950))
	r.want("reset 5, head 5", 0)
}

func TestAMarkerThatWasConfirmedAheadOfItsHeadIsResetOnceItIsLost(t *testing.T) {
	r := newRig(t)
	r.Mark("club", placeAt(1, 3, 300))
	r.hear(placeAt(1, 2, 200), &wire.Watched{})
	r.want("", 1)[0].Settle(&wire.Span{})
	r.want("head 2", 0)
	r.hear(placeAt(1, 3, 900), &wire.Watched{PastGap: []uint32{0}})
	r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 2, Epoch: 1, TimeMs: 200}})
	r.want("reset 2, head 3", 0)
}

func TestALostMarkerIsCheckedAlthoughTheClocksWentBack(t *testing.T) {
	r := newRig(t)
	r.hear(placeAt(1, 7, 700), &wire.Watched{})
	r.want("head 7", 0)
	r.hear(placeAt(1, 3, 250), &wire.Watched{PastGap: []uint32{0}})
	lost := &wire.Span{ResetTo: &wire.Cursor{Seq: 2, Epoch: 1, TimeMs: 200}}
	r.want("", 1)[0].Settle(lost)
	r.want("reset 2, head 3", 0)
	r.Mark("club", placeAt(1, 7, 700))
	r.want("", 1)[0].Settle(lost)
	r.want("reset 2, head 3", 0)
}

func TestAWatchFromAfterTheClocksWentBackChecksALostMarker(t *testing.T) {
	for name, head := range map[string]Head{"ahead of the head": placeAt(1, 5, 300), "behind it": placeAt(1, 9, 900)} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.hear(placeAt(1, 3, 250), &wire.Watched{})
			r.want("head 3", 0)
			r.Mark("club", placeAt(1, 7, 700))
			r.hear(head, &wire.Watched{})
			r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 2, Epoch: 1, TimeMs: 200}})
			r.want(fmt.Sprint("reset 2, head ", head.Posts), 0)
		})
	}
}

func TestAMarkerAheadOfItsHeadIsCheckedAgainAfterTheClocksWentBack(t *testing.T) {
	r := newRig(t)
	r.Mark("club", placeAt(1, 7, 700))
	r.hear(placeAt(1, 5, 500), &wire.Watched{})
	r.want("", 1)[0].Settle(&wire.Span{})
	r.want("head 5", 0)
	r.hear(placeAt(1, 6, 520), &wire.Watched{PastGap: []uint32{0}})
	r.want("", 1)[0].Settle(&wire.Span{ResetTo: &wire.Cursor{Seq: 5, Epoch: 1, TimeMs: 500}})
	r.want("reset 5, head 6", 0)
}
