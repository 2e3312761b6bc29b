package outbox

import (
	"bytes"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const manyLanes = 300

// busyRig has heard the leader of term 1, and then posted once in each of many channels.
func busyRig() *rig {
	r := newRig(1, true)
	r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 1})
	r.homes[0].limit, r.sent = wire.MaxWindow, nil
	for lane := range manyLanes {
		r.post(strconv.Itoa(lane))
	}
	return r
}

// silentRig has many lanes that wait for a silent home. The channel "elsewhere" has another.
func silentRig() *rig {
	r := busyRig()
	r.SetHomes(0, func(channel string) Home {
		if channel == "elsewhere" {
			return Home{Shard: 1}
		}
		return Home{}
	})
	r.pass(leastPatience + time.Millisecond)
	return r
}

func (r *rig) attemptsIn(channel string) (count int) {
	for _, a := range r.sent {
		if a.Content.Channel == channel {
			count++
		}
	}
	return count
}

func TestFewOfManyLanesTryASilentHome(t *testing.T) {
	r := busyRig()
	if r.pass(1500 * time.Millisecond); len(r.sent) == manyLanes || len(r.sent) > manyLanes+50 {
		t.Errorf("%d sends had %d attempts", manyLanes, len(r.sent))
	}
}

func TestRepeatsWaitForAQueueThatExplainsTheSilence(t *testing.T) {
	rounds := func(kind wire.Kind, seen, announced time.Duration) (times []time.Duration) {
		r := newRig(0, true)
		r.seenQueue, r.announcedQueue = seen, announced
		r.Add(0, &Send{Content: &wire.Content{Channel: "c", Kind: kind}, Done: func(*wire.Ack) {}})
		r.pass(8 * time.Second)
		for _, a := range r.sent {
			times = append(times, a.at)
		}
		return slices.Compact(times)
	}
	var post wire.Kind
	for name, c := range map[string]struct {
		kind            wire.Kind
		seen, announced time.Duration
		waits           bool
	}{
		"a post behind its own queue":   {post, time.Second, 0, true},
		"a post at a strained bridge":   {post, 0, time.Second, false},
		"a marker at a strained bridge": {wire.Kind_KIND_STATE, 0, time.Second, true},
	} {
		usual, got := rounds(c.kind, 0, 0), rounds(c.kind, c.seen, c.announced)
		if waits := got[2]-got[1] >= queuePatience; got[1] != usual[1] || waits != c.waits || !waits && !slices.Equal(got, usual) {
			t.Errorf("%s left at %v, and usually does at %v", name, got, usual)
		}
	}
}

func TestFewOfManyLanesTryAHomeWithoutALeader(t *testing.T) {
	const election = time.Second
	r := busyRig()
	r.play(time.Millisecond, func(a sentAttempt) (*wire.Problem, bool) {
		if a.at < election {
			return &wire.Problem{Code: wire.Code_CODE_UNAVAILABLE}, true
		}
		return nil, true
	})
	if len(r.sent) > 3*manyLanes || r.now > election+2*setbackWait {
		t.Errorf("%d sends took %d attempts and %v, with no leader for %v", manyLanes, len(r.sent), r.now, election)
	}
}

func TestAllLanesFollowAScoutThatGetsThrough(t *testing.T) {
	r := busyRig()
	r.play(time.Millisecond, func(a sentAttempt) (*wire.Problem, bool) { return nil, a.link == standby })
	if r.now > leastPatience+10*time.Millisecond || len(r.sent) > 2*manyLanes+20 {
		t.Errorf("with a frozen primary, %d sends took %d attempts and %v", manyLanes, len(r.sent), r.now)
	}
}

func TestOnlyASendWithAnAttemptOpenClaimsDoubt(t *testing.T) {
	for code, want := range map[wire.Code]bool{wire.Code_CODE_UNKNOWN: true, wire.Code_CODE_UNAVAILABLE: false} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Problem: &wire.Problem{Code: code}})
		if r.pass(2 * setbackWait); len(r.sent) < 2 || r.sent[0].InDoubt || r.last().InDoubt != want {
			t.Errorf("after %v the attempts were %v", code, r.sent)
		}
	}
}

func TestANewSendWaitsForASilentHomeAndNoOther(t *testing.T) {
	r := silentRig()
	r.post("new")
	r.post("elsewhere")
	if r.pass(2 * time.Second); r.attemptsIn("new") > 0 || r.attemptsIn("elsewhere") == 0 {
		t.Fatalf("%d attempts at the silent home, and %d at the other", r.attemptsIn("new"), r.attemptsIn("elsewhere"))
	}
	for _, a := range r.sent {
		r.Ack(r.now, &wire.Ack{Attempt: a.Attempt, Term: 1})
	}
	if r.pass(time.Millisecond); r.attemptsIn("new") != 1 {
		t.Errorf("once the home had answered, the new send had %d attempts", r.attemptsIn("new"))
	}
}

func TestASendThatOnlyWaitedForASilentHomeIsRefused(t *testing.T) {
	r := newRig(0, true)
	for lane := range manyLanes {
		r.post(strconv.Itoa(lane))
	}
	outcome := r.post("new")
	r.pass(Patience + time.Millisecond)
	if problem := (*outcome).GetProblem(); problem.GetCode() != wire.Code_CODE_UNAVAILABLE || problem.RetryMs == 0 {
		t.Errorf("it came to %v", problem)
	}
}

// An earlier leader's log may live on in a backup, and a restore would save what it holds.
func TestALeaderVouchesOnlyForAttemptsThatNamedItsTerm(t *testing.T) {
	for refusedIn, want := range map[uint64]wire.Code{7: wire.Code_CODE_OVERLOADED, 8: wire.Code_CODE_UNKNOWN} {
		r := newRig(1, true)
		r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 7})
		outcome := r.post("c")
		if lost := r.last(); lost.Term != 7 {
			t.Fatalf("after an ack of term 7, an attempt named term %d", lost.Term)
		}
		for next := len(r.sent); r.sends > 0; r.pass(time.Millisecond) {
			for ; next < len(r.sent); next++ {
				r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}, TimeMs: r.now.Milliseconds(), Term: refusedIn})
			}
		}
		if got := (*outcome).Problem.Code; got != want {
			t.Errorf("lost in term 7 and refused in term %d: %v, want %v", refusedIn, got, want)
		}
	}
}

func TestStarvedLanesTakeTurns(t *testing.T) {
	r := newRig(0, true)
	for len(r.sent) == r.sends {
		r.post("busy-" + strconv.Itoa(r.sends%2))
	}
	r.post("quiet")
	for range 100 {
		r.post("busy-0")
		r.post("busy-1")
	}
	for i := 0; r.last().Content.Channel != "quiet"; i++ {
		if i > 101 {
			t.Fatal("the busy lanes keep all the room that they free")
		}
		r.Ack(0, &wire.Ack{Attempt: r.sent[i].Attempt})
	}
}

func TestUnsettledSendsPastTheirNumberAreRefusedWithAHint(t *testing.T) {
	r := newRig(32_768, true)
	if refusal := (*r.post("another")).GetProblem(); len(r.outcomes) > 0 || refusal.GetCode() != wire.Code_CODE_OVERLOADED || refusal.RetryMs == 0 {
		t.Fatalf("%d sends within the limit have ended, and one more came to %v", len(r.outcomes), refusal)
	}
	r.Ack(0, &wire.Ack{Attempt: r.sent[0].Attempt})
	if outcome := *r.post("another"); outcome != nil {
		t.Errorf("with room for one again, a send came to %v", outcome)
	}
}

func TestHintsSpreadABacklogOut(t *testing.T) {
	const backlog = 10_000
	r := newRig(1, true)
	r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 1, Window: 10_000})
	var outcomes []**wire.Ack
	for i := range backlog {
		outcomes = append(outcomes, r.post(strconv.Itoa(i%manyLanes)))
	}
	for r.now < 2*lineTime {
		r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt, Term: 1, Window: 10_000, Held: true})
		r.pass(100 * time.Millisecond)
	}
	returning, refused := map[time.Duration]int{}, 0
	for _, outcome := range outcomes {
		if hint := (*outcome).GetProblem().Retry(); hint > 0 {
			returning[hint.Truncate(time.Second)]++
			refused++
		}
	}
	if refused < backlog*9/10 {
		t.Fatalf("only %d were refused", refused)
	}
	for second, sends := range returning {
		if second > maxHint || sends > backlog/4 {
			t.Errorf("%d of %d sends come back after %v", sends, backlog, second)
		}
	}
}

func TestSendsThatABridgeCallsLostAreRepeatedOnceALeaderAnswers(t *testing.T) {
	r := busyRig()
	lost := r.sent
	r.sent = nil
	for _, a := range lost {
		r.Ack(0, &wire.Ack{Attempt: a.Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_UNKNOWN}})
	}
	r.pass(2 * setbackWait)
	// The next leader has a queue, and a window for only a few.
	r.Ack(r.now, &wire.Ack{Attempt: r.sent[0].Attempt, Term: 2, Window: 10_000, Held: true})
	for _, a := range lost {
		if attempts := r.attemptsIn(a.Content.Channel); attempts == 0 || len(r.sent) > manyLanes+50 {
			t.Fatalf("channel %s was repeated %d times, in %d attempts", a.Content.Channel, attempts, len(r.sent))
		}
	}
}

func TestASilenceEndsWithTheLanesThatWereHeld(t *testing.T) {
	r := silentRig()
	r.post("new")
	for _, a := range r.sent {
		r.Ack(r.now, &wire.Ack{Attempt: a.Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_INVALID}})
	}
	if r.pass(leastPatience + time.Millisecond); r.attemptsIn("new") == 0 {
		t.Error("the new send still waits, though no leader will ever answer")
	}
}

// An attempt that expires far ahead would, if it were lost, hold up its channel for a minute.
func TestTimeThatTheHomeAndThenABridgeHaveCorrectedCountsOnce(t *testing.T) {
	const missed = 20 * time.Second
	r := newRig(1, true)
	r.Ack(0, &wire.Ack{Attempt: r.last().Attempt, Term: 1, TimeMs: missed.Milliseconds(), Problem: &wire.Problem{Code: wire.Code_CODE_EXPIRED}})
	r.slept = missed
	r.pass(time.Second)
	if made := r.last(); len(r.sent) < 2 || made.Content.MadeMs != r.NetworkMs(made.at) || made.Content.ExpiresMs != r.NetworkMs(made.at+lifetime) {
		t.Errorf("at %d an attempt is dated %d, and expires at %d", r.NetworkMs(made.at), made.Content.MadeMs, made.Content.ExpiresMs)
	}
}

// A program may send before its first connection, while it has only its own clock.
func TestASendIsSaltedOnceAtItsFirstAttempt(t *testing.T) {
	r, device := newRig(0, true), identity.Generate()
	r.Salts = chain.NewSalts(device)
	r.post("k")
	want := chain.NewSalts(device).For(r.last().Content, r.NetworkMs(r.now))
	r.pass(time.Second)
	if len(r.sent) < 2 || !bytes.Equal(r.sent[0].Content.Salt, want) || !bytes.Equal(r.last().Content.Salt, want) {
		t.Errorf("the salt is to be %x, and the attempts were %v", want, r.sent)
	}
}
