package node

import (
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/chain"
	"github.com/shardline/shardline/lab/record"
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

// The peer is away from 20 s to 30 s, and has all that it missed at 38 s.
func TestOnlyAnAbsenceExcusesADelivery(t *testing.T) {
	a := &actor{Script: Script{Absences: []Absence{{20_000, 30_000}}}, returns: []comeback{{firstArrival: 31e6, lastMissed: 38e6}}}
	for _, test := range []struct {
		clock   int32
		arrived int64
		excused bool
	}{
		{1_000, 9_000, false},
		{19_000, 19_900, false},
		{14_000, 32_000, false},
		{16_000, 32_000, true},
		{25_000, 38_000, true},
		{31_000, 38_100, true},
		{38_100, 50_000, false},
	} {
		if excused, _ := a.excuse(sample{clock: test.clock, arrivedUS: test.arrived * 1000}); excused != test.excused {
			t.Errorf("posted at %d ms and delivered at %d: excused = %v", test.clock, test.arrived, excused)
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
