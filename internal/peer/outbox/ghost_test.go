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
	r.Add(r.now, &Send{Frame: &wire.Send{Channel: "c", Key: key, Salt: salt}, Done: func(*wire.Ack) {}})
}

func unanswered(sentAttempt) (*wire.Problem, bool) { return nil, false }

func TestSendsThatEndedUnknownAreRepeatedInOrderWithoutWaiting(t *testing.T) {
	r := newRig(3, true)
	r.play(0, unanswered)
	for _, key := range []string{"0", "1", "2", "later"} {
		if r.call(key); r.last().Behind != nil {
			t.Fatalf("%s went behind %v", key, r.last().Behind)
		}
		r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt})
	}
}

func TestARepeatWaitsForAnEarlierSendThatEndedUnknown(t *testing.T) {
	r := newRig(2, true)
	r.play(0, unanswered)
	if r.call("1"); r.last().Behind.GetLapsesMs() == 0 {
		t.Errorf("it went behind %v", r.last().Behind)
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
				queue := r.homes[0].lanes.Get("c").queue
				callOf[string(queue[len(queue)-1].Frame.Salt)], calls = len(calls), append(calls, key)
			case roll < 4:
				r.Outbox.Close(r.now)
			case len(r.sent) > 0:
				at := random.IntN(len(r.sent))
				made := r.sent[at]
				r.sent = slices.Delete(r.sent, at, at+1)
				ack := &wire.Ack{Attempt: made.Attempt}
				switch _, repeat := saved[made.Key]; {
				case repeat:
				case made.Behind != nil && saved[made.Behind.Key] != string(made.Behind.Salt):
					ack.Problem = &wire.Problem{Code: wire.Code_CODE_OUT_OF_ORDER}
				case callOf[string(made.Salt)] < lastSaved:
					t.Fatalf("seed %d: of %v, call %d was saved after call %d", seed, calls, callOf[string(made.Salt)], lastSaved)
				default:
					saved[made.Key], lastSaved = string(made.Salt), callOf[string(made.Salt)]
				}
				r.Ack(r.now, ack)
				r.pass(50 * time.Millisecond)
			}
		}
	}
}
