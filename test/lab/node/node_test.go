package node

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/test/lab/record"
)

func FuzzParseKey(f *testing.F) {
	f.Add(keyFor(17, 59_999, []byte("hello")).String())
	f.Add(BacklogKey(200_000, nil).String())
	f.Add("1..")
	f.Fuzz(func(t *testing.T, text string) {
		if key, ok := ParseKey(text); ok {
			if again, ok := ParseKey(key.String()); !ok || again != key {
				t.Errorf("%q is %+v, which is written as %q", text, key, key)
			}
		}
	})
}

func TestRecorderNoticesMessagesThatAreWrongInThemselves(t *testing.T) {
	message := func(seq uint64, second int64, payload string) *shardline.Message {
		return &shardline.Message{Seq: seq, ID: chain.NewID(chain.StampAt(time.Unix(second, 0)), 0, 0, seq),
			Key: BacklogKey(seq, []byte("sent")).String(), Payload: []byte(payload)}
	}
	misplaced := message(3, 2, "sent")
	misplaced.Seq = 2
	for name, test := range map[string]struct {
		second           *shardline.Message
		garbled, differs bool
	}{
		"sound":                     {second: message(2, 2, "sent")},
		"an altered payload":        {second: message(2, 2, "sen7"), garbled: true},
		"an ID that goes back":      {second: message(2, 0, "sent"), garbled: true},
		"backlog under another seq": {second: misplaced, differs: true},
	} {
		r := recorder{tape: new(record.Tape)}
		r.add(message(1, 1, "sent"))
		r.add(test.second)
		if (r.tape.Garbled > 0) != test.garbled || (r.tape.Spans[0].Digest != 0) != test.differs {
			t.Errorf("%s: the tape is %+v", name, *r.tape)
		}
	}
}

// The peer is away from 20 s to 30 s.
func TestOnlyAnAbsenceExcusesADelivery(t *testing.T) {
	caughtUp, deaf := comeback{firstArrival: 31e6, lastMissed: 38e6}, comeback{firstArrival: 90e6}
	for _, test := range []struct {
		back    comeback
		clock   int32
		arrived int64
		excused bool
	}{
		{caughtUp, 1_000, 9_000, false},
		{caughtUp, 19_000, 19_900, false},
		{caughtUp, 14_000, 32_000, false},
		{caughtUp, 16_000, 32_000, true},
		{caughtUp, 25_000, 38_000, true},
		{caughtUp, 31_000, 38_100, true},
		{caughtUp, 31_000, 43_100, false},
		{caughtUp, 38_100, 50_000, false},
		{comeback{firstArrival: 37e6}, 31_000, 37_000, true},
		{deaf, 31_000, 90_000, false},
		{deaf, 40_000, 90_000, false},
	} {
		a := &actor{Script: Script{Absences: []Absence{{20_000, 30_000}}}, returns: []comeback{test.back}, cast: &cast{Process: &Process{}}}
		if excused, _ := a.excuse(sample{clock: test.clock, arrivedUS: test.arrived * 1000}); excused != test.excused {
			t.Errorf("%+v: excused = %v", test, excused)
		}
	}
}

func TestACutOffSendersClockStartsAtTheHeal(t *testing.T) {
	a := &actor{Script: Script{Absences: []Absence{{20_000, 30_000}}}}
	for _, test := range []struct{ posted, settled, want int64 }{
		{19_000, 19_010, 19_000},
		{19_999, 30_010, 30_000},
		{14_000, 30_010, 14_000},
		{25_000, 30_010, 30_000},
		{31_000, 40_000, 31_000},
	} {
		if clock := a.clockAfterAbsence(test.posted, test.settled); clock != test.want {
			t.Errorf("%+v: the clock starts at %d", test, clock)
		}
	}
}

func TestOnlyASlowJoinRecordsWhenItReturned(t *testing.T) {
	for _, test := range []struct{ returned, from, joined int64 }{{1_200, 1_200, 0}, {6_000, 6_000, 0}, {9_000, 6_000, 9_000}} {
		a := &actor{}
		a.join(Line{At: 1_000, Channel: "club"})
		s := a.streams[0]
		if s.Joined != record.Never {
			t.Errorf("a join without an answer returned at %d", s.Joined)
		}
		if s.place(shardline.Cursor{Seq: 7}, test.returned); s.From != test.from || s.Joined != test.joined || s.After != 7 {
			t.Errorf("%+v: the record is %+v", test, s.Stream)
		}
	}
}
