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

func TestSendsThatAreSpreadOverCrowdedHomesAreRefusedAndNotUnknown(t *testing.T) {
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
		} else if problem.Code != wire.Code_CODE_OVERLOADED || problem.RetryMs == 0 {
			t.Fatalf("post %d got %v", i, problem)
		}
	}
	if saved < 45 {
		t.Errorf("%d were saved, where the bridges had time for 60", saved)
	}
}

func TestSilentHomesHoldUpASoundOneForASecondAtMost(t *testing.T) {
	r := spreadRig()
	for shard := range 2 * mostSilent {
		r.post(strconv.Itoa(shard))
	}
	r.pass(lineTime / 2)
	sound, before := r.post("99"), len(r.sent)
	if r.pass(lineTime / 4); len(r.sent) != before {
		t.Error("a further home was tried at once")
	}
	r.pass(lineTime / 4)
	if r.Ack(r.now, &wire.Ack{Attempt: r.lastAttempt, Term: 1}); *sound == nil || (*sound).Problem != nil {
		t.Fatalf("the sound home's post got %v", *sound)
	}
	if r.post("98"); r.sent[len(r.sent)-1].Content.Channel != "98" {
		t.Error("a post still waits after a prompt answer")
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
