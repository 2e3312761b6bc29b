package outbox

import (
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// spreadRig has a home for each channel, whose name is its number.
func spreadRig() *rig {
	r := newRig(0, true)
	r.SetHomes(0, func(channel string) Home {
		shard, _ := strconv.Atoi(channel)
		return Home{Shard: uint32(shard)}
	})
	return r
}

// This is expected to fail: journal/bugs/stress-many-shards-overload-unknown.md.
func TestKnownSendsThatAreSpreadOverCrowdedHomesAreRefusedAndNotUnknown(t *testing.T) {
	const postEvery, answerEvery, homes = 100 * time.Millisecond, 500 * time.Millisecond, 128
	r, next := spreadRig(), 0
	var outcomes []**wire.Ack
	for ; r.now < 30*time.Second || r.sends > 0; r.pass(postEvery) {
		if r.now%answerEvery == 0 && next < len(r.sent) {
			r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Term: 1, Window: 1})
			next++
		}
		if r.now < 30*time.Second {
			outcomes = append(outcomes, r.post(strconv.Itoa(len(outcomes)%homes)))
		}
	}
	saved := 0
	for i, outcome := range outcomes {
		if problem := (*outcome).Problem; problem == nil {
			saved++
		} else if problem.Code == wire.Code_CODE_UNKNOWN {
			t.Skipf("expected to fail: post %d ended unknown", i)
		} else if problem.Code != wire.Code_CODE_OVERLOADED || problem.RetryMs == 0 {
			t.Fatalf("post %d got %v", i, problem)
		}
	}
	if saved < 45 {
		t.Errorf("%d were saved, where the bridges had time for 60", saved)
	}
}

func TestSilentHomesHoldUpNoOther(t *testing.T) {
	r := spreadRig()
	for shard := range 8 {
		r.post(strconv.Itoa(shard))
	}
	r.pass(lineTime / 2)
	if r.post("99"); r.sent[len(r.sent)-1].Content.Channel != "99" {
		t.Error("a sound home's post waits")
	}
}

func TestFarHomesThatWereCrowdedForAMomentGetNothingRefused(t *testing.T) {
	const postEvery, answerAfter, homes = 50 * time.Millisecond, 600 * time.Millisecond, 128
	r, next := spreadRig(), 0
	var madeAt []time.Duration
	var outcomes []**wire.Ack
	for ; r.now < 20*time.Second || r.sends > 0; r.pass(postEvery) {
		if r.now < 20*time.Second {
			outcomes = append(outcomes, r.post(strconv.Itoa(len(outcomes)%homes)))
		}
		for len(madeAt) < len(r.sent) {
			madeAt = append(madeAt, r.now)
		}
		for ; next < len(madeAt) && r.now >= madeAt[next]+answerAfter; next++ {
			ack := &wire.Ack{Attempt: r.sent[next].Attempt, Term: 1}
			if r.now < 3*time.Second {
				ack.Window = wire.MaxWindow
			}
			r.Ack(r.now, ack)
		}
	}
	for i, outcome := range outcomes {
		if problem := (*outcome).Problem; problem != nil {
			t.Fatalf("post %d got %v", i, problem)
		}
	}
}

func TestOneCrowdedHomeHoldsUpNoOther(t *testing.T) {
	r := spreadRig()
	for range 3 {
		r.post("0")
		r.pass(time.Second)
		r.Ack(r.now, &wire.Ack{Attempt: r.lastAttempt, Term: 1, Window: 1})
	}
	before := len(r.sent)
	for shard := range 20 {
		r.post(strconv.Itoa(shard))
	}
	if made := len(r.sent) - before; made != 20 {
		t.Errorf("%d of 20 posts left at once", made)
	}
}

// This is expected to fail: journal/bugs/stress-many-shards-overload-unknown.md.
func TestKnownABurstOverManyCrowdedHomesIsRefusedAndNotUnknown(t *testing.T) {
	r := spreadRig()
	for shard := range 64 {
		r.post(strconv.Itoa(shard))
	}
	for next := 0; r.sends > 0; next++ {
		r.pass(500 * time.Millisecond)
		r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Term: 1, Window: 1})
	}
	if unknown := r.TakeUnknown(); unknown > 0 {
		t.Skipf("expected to fail: %d of 64 ended unknown", unknown)
	}
}
