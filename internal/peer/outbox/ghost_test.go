package outbox

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// call makes a send with a salt that no other has.
func (r *rig) call(key string) {
	salt := binary.BigEndian.AppendUint64(nil, rand.Uint64())
	r.Add(r.now, &Send{Content: &wire.Content{Channel: "c", Key: key, Salt: salt}, Done: func(*wire.Ack) {}})
}

func unanswered(sentAttempt) (*wire.Problem, bool) { return nil, false }

func TestSendsThatEndedUnknownAreRepeatedInOrderWithoutWaiting(t *testing.T) {
	r := newRig(3, true)
	r.play(0, unanswered)
	for _, key := range []string{"0", "1", "2", "later"} {
		if r.call(key); r.last().Content.Behind != nil {
			t.Fatalf("%s went behind %v", key, r.last().Content.Behind)
		}
		r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt})
	}
}

func TestARepeatWaitsForAnEarlierSendThatEndedUnknown(t *testing.T) {
	r := newRig(2, true)
	r.play(0, unanswered)
	if r.call("1"); r.last().Content.Behind.GetLapsesMs() == 0 {
		t.Errorf("it went behind %v", r.last().Content.Behind)
	}
}

// The home gets the attempts in any order, and none ever lapses.
func TestNoSendIsSavedAfterALaterOneWhateverIsRepeated(t *testing.T) {
	for seed := range uint64(300) {
		r, random := newRig(0, true), rand.New(rand.NewPCG(seed, 0))
		var calls []string
		callOf, saved, lastSaved := map[string]int{}, map[string]string{}, -1
		for range 60 {
			switch roll := random.IntN(10); {
			case roll < 3:
				key := strconv.Itoa(len(calls))
				if len(calls) > 0 && random.IntN(2) == 0 {
					key = calls[max(0, len(calls)-1-random.IntN(4))]
				}
				r.call(key)
				queue := r.homes[0].lanes.Get(LaneKey{channel: "c"}).queue
				callOf[string(queue[len(queue)-1].Content.Salt)], calls = len(calls), append(calls, key)
			case roll < 4:
				r.Outbox.Close(r.now)
			case len(r.sent) > 0:
				at := random.IntN(len(r.sent))
				made := r.sent[at]
				r.sent = slices.Delete(r.sent, at, at+1)
				ack := &wire.Ack{Attempt: made.Attempt}
				switch _, repeat := saved[made.Content.Key]; {
				case repeat:
				case made.Content.Behind != nil && saved[made.Content.Behind.Key] != string(made.Content.Behind.Salt):
					ack.Problem = &wire.Problem{Code: wire.Code_CODE_OUT_OF_ORDER}
				case callOf[string(made.Content.Salt)] < lastSaved:
					t.Fatalf("seed %d: of %v, call %d was saved after call %d", seed, calls, callOf[string(made.Content.Salt)], lastSaved)
				default:
					saved[made.Content.Key], lastSaved = string(made.Content.Salt), callOf[string(made.Content.Salt)]
				}
				r.Ack(r.now, ack)
				r.pass(50 * time.Millisecond)
			}
		}
	}
}
