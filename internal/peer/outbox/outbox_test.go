package outbox

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/slow"
)

const (
	primary wire.LinkID = 1
	standby wire.LinkID = 2
)

// rig is an outbox with two open links, which keep what is sent on them.
type rig struct {
	*Outbox
	now, rtt, slept               time.Duration
	uploadSpokenOfUntil, byteTime time.Duration
	seenQueue, announcedQueue     time.Duration
	granted, moderator            bool
	sent                          []sentAttempt
	outcomes                      []*wire.Ack
}

type sentAttempt struct {
	*wire.Send
	link wire.LinkID
	at   time.Duration
}

func (r *rig) Send(link wire.LinkID, m wire.Message) {
	r.sent = append(r.sent, sentAttempt{m.(*wire.Send), link, r.now})
}
func (r *rig) Close(wire.LinkID, *wire.Problem)  {}
func (r *rig) Links() (wire.LinkID, wire.LinkID) { return primary, standby }
func (r *rig) Answering() bool                   { return true }
func (r *rig) Stalled(time.Duration)             {}
func (r *rig) MayHaveModerated(string) bool      { return r.moderator }
func (r *rig) MayHavePosted(string) bool         { return r.granted }
func (r *rig) NetworkMs(now time.Duration) int64 { return (now + r.slept).Milliseconds() }
func (r *rig) RTT() time.Duration                { return r.rtt }

func (r *rig) Queues(time.Duration) (seen, announced time.Duration) {
	return r.seenQueue, r.announcedQueue
}

func (r *rig) UploadingUntil() time.Duration { return r.uploadSpokenOfUntil }
func (r *rig) UploadTime(_ time.Duration, bytes int) time.Duration {
	return time.Duration(bytes) * r.byteTime
}

// post returns where the send's outcome will be.
func (r *rig) post(channel string) **wire.Ack {
	outcome := new(*wire.Ack)
	r.Add(r.now, &Send{Content: &wire.Content{Channel: channel, Payload: make([]byte, 1024)}, Done: func(ack *wire.Ack) { *outcome = ack }})
	return outcome
}

func (r *rig) pass(span time.Duration) {
	for end := r.now + span; r.now < end; {
		if r.now += time.Millisecond; r.now >= r.Deadline() {
			r.Tick(r.now)
		}
	}
}

func newRig(sends int, granted bool) *rig {
	r := &rig{granted: granted}
	r.Outbox = New(r, r)
	r.CheckLinks(0)
	for key := range sends {
		r.Add(0, &Send{Content: &wire.Content{Channel: "c", Key: strconv.Itoa(key)}, Done: func(ack *wire.Ack) { r.outcomes = append(r.outcomes, ack) }})
	}
	return r
}

// play answers each attempt after a delay, unless answer says no, until every send has ended.
func (r *rig) play(delay time.Duration, answer func(sentAttempt) (*wire.Problem, bool)) {
	for next := 0; r.sends > 0; r.now += time.Millisecond {
		for ; next < len(r.sent) && r.sent[next].at+delay <= r.now; next++ {
			if problem, answered := answer(r.sent[next]); answered {
				r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Problem: problem})
			}
		}
		if r.now >= r.Deadline() {
			r.Tick(r.now)
		}
	}
}

// offline is an uplink that has no link.
type offline struct{ *rig }

func (offline) Links() (wire.LinkID, wire.LinkID) { return 0, 0 }

func TestWithoutALinkOnlyASendThatHasLeftEndsUnknown(t *testing.T) {
	r := newRig(0, true)
	left := r.post("a")
	r.uplink = offline{r}
	r.CheckLinks(0)
	behindIt, neverLeft := r.post("a"), r.post("b")
	r.pass(Patience + time.Second)
	for outcome, want := range map[**wire.Ack]wire.Code{left: wire.Code_CODE_UNKNOWN, behindIt: wire.Code_CODE_UNKNOWN, neverLeft: wire.Code_CODE_UNAVAILABLE} {
		if got := (*outcome).GetProblem(); got.GetCode() != want {
			t.Errorf("got %v, and not %v", got, want)
		}
	}
}

func TestOutcomes(t *testing.T) {
	says := func(code wire.Code, links ...wire.LinkID) func(sentAttempt) (*wire.Problem, bool) {
		return func(a sentAttempt) (*wire.Problem, bool) {
			return &wire.Problem{Code: code}, len(links) == 0 || a.link == links[0]
		}
	}
	for name, c := range map[string]struct {
		granted bool
		answer  func(sentAttempt) (*wire.Problem, bool)
		want    wire.Code
		within  time.Duration
	}{
		"no grant, and the primary is frozen":       {false, says(wire.Code_CODE_DENIED, standby), wire.Code_CODE_DENIED, time.Second},
		"an ended grant, and the primary is frozen": {true, says(wire.Code_CODE_DENIED, standby), wire.Code_CODE_UNKNOWN, time.Second},
		"the home is stalled":                       {true, says(wire.Code_CODE_UNAVAILABLE), wire.Code_CODE_UNAVAILABLE, Patience + time.Second},
		"it is stalled, and an attempt was lost":    {true, says(wire.Code_CODE_UNAVAILABLE, standby), wire.Code_CODE_UNKNOWN, Patience + time.Second},
		"the home is overloaded":                    {true, says(wire.Code_CODE_OVERLOADED), wire.Code_CODE_OVERLOADED, time.Second},
	} {
		r := newRig(3, c.granted)
		r.play(time.Millisecond, c.answer)
		for _, outcome := range r.outcomes {
			if outcome.Problem.GetCode() != c.want || r.now > c.within {
				t.Errorf("%s: %v after %v, want %v within %v", name, outcome.Problem.GetCode(), r.now, c.want, c.within)
			}
		}
	}
}

func TestSlowAcksDoNotShrinkThePipeline(t *testing.T) {
	const ackTime = 800 * time.Millisecond
	r := newRig(4*1024, true)
	for held, saved := 0, 0; r.sends > 0; r.pass(time.Millisecond) {
		for ; held < len(r.sent) && r.sent[held].at+200*time.Millisecond <= r.now; held++ {
			r.Ack(r.now, &wire.Ack{Attempt: r.sent[held].Attempt, Held: true})
		}
		for ; saved < held && r.sent[saved].at+ackTime <= r.now; saved++ {
			r.Ack(r.now, &wire.Ack{Attempt: r.sent[saved].Attempt})
		}
	}
	if r.now > 5*ackTime {
		t.Errorf("four windows took %v, with acks that take %v", r.now, ackTime)
	}
}

func TestASendAfterAnUnknownOneWaitsBehindIt(t *testing.T) {
	r := newRig(1, true)
	r.play(0, func(sentAttempt) (*wire.Problem, bool) { return nil, false })
	last := r.sent[len(r.sent)-1]
	r.Add(r.now, &Send{Content: &wire.Content{Channel: "c", Key: "later"}})
	if behind := r.sent[len(r.sent)-1].Content.Behind; behind.GetKey() != "0" || behind.GetLapsesMs() != last.Content.ExpiresMs {
		t.Errorf("it went behind %v, and the last attempt expires at %d", behind, last.Content.ExpiresMs)
	}
}

// Forty peers, each busy in hundreds of channels, offer twice what their bridge can check.
func TestACrowdDoesNotDrownItsBridge(t *testing.T) {
	slow.Test(t)
	const peers, channels, perMs, seconds = 40, 300, 2, 30
	type queued struct {
		sentAttempt
		from *rig
	}
	var queue []queued
	var rigs []*rig
	for range peers {
		rigs = append(rigs, newRig(0, true))
	}
	saved, posts := 0, 0
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		for _, r := range rigs {
			r.now, posts = now, posts+1
			frame := &wire.Content{Channel: strconv.Itoa(posts / peers % channels), Key: strconv.Itoa(posts), Payload: make([]byte, 1024)}
			r.Add(now, &Send{Content: frame, Done: func(ack *wire.Ack) {
				if ack.Problem == nil && now > seconds*time.Second/3 {
					saved++
				}
			}})
			if now >= r.Deadline() {
				r.Tick(now)
			}
			for _, a := range r.sent {
				queue = append(queue, queued{a, r})
			}
			r.sent = nil
		}
		for range min(len(queue), 10*perMs) {
			ack := &wire.Ack{Attempt: queue[0].Attempt}
			if queue[0].Content.ExpiresMs < now.Milliseconds() {
				ack.Problem = &wire.Problem{Code: wire.Code_CODE_EXPIRED}
			}
			queue[0].from.Ack(now, ack)
			queue = queue[1:]
		}
	}
	if capacity := perMs * 1000 * seconds * 2 / 3; saved < capacity/3 {
		t.Errorf("%d were saved in the last two thirds, of a possible %d", saved, capacity)
	}
}

func TestARefusalSettlesASendWhoseAttemptWasLost(t *testing.T) {
	for name, c := range map[string]struct {
		proves bool
		want   wire.Code
	}{"with the home's word": {true, wire.Code_CODE_OVERLOADED}, "without it": {false, wire.Code_CODE_UNKNOWN}} {
		r := newRig(1, true)
		for next := 1; r.sends > 0; r.now += time.Millisecond {
			for ; next < len(r.sent); next++ {
				ack := &wire.Ack{Attempt: r.sent[next].Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_OVERLOADED}}
				if c.proves {
					ack.TimeMs = r.now.Milliseconds()
				}
				r.Ack(r.now, ack)
			}
			r.Tick(r.now)
		}
		if got := r.outcomes[0].Problem.Code; got != c.want || r.now.Milliseconds() <= r.sent[0].Content.ExpiresMs {
			t.Errorf("%s: %v after %v, want %v once the lost attempt has expired", name, got, r.now, c.want)
		}
	}
}

// The bridge saves 5 posts of 30 KB a second, in order, and refuses nothing. 25 are offered.
func TestAFloodIsSavedOnTimeOrRefused(t *testing.T) {
	r, outcomes, next := newRig(0, true), map[wire.Code]int{}, 0
	for ; r.now < time.Minute; r.now += 10 * time.Millisecond {
		if began := r.now; began%(40*time.Millisecond) == 0 {
			frame := &wire.Content{Channel: "c", Key: began.String(), Payload: make([]byte, 30_000)}
			r.Add(began, &Send{Content: frame, Done: func(ack *wire.Ack) {
				if outcomes[ack.Problem.GetCode()]++; ack.Problem == nil && r.now-began > 4*time.Second {
					t.Errorf("the post of %v was saved at %v", began, r.now)
				}
			}})
		}
		for ; next < len(r.sent) && r.sent[next].Content.ExpiresMs < r.now.Milliseconds(); next++ {
			r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt, Problem: &wire.Problem{Code: wire.Code_CODE_EXPIRED}})
		}
		if next < len(r.sent) && r.now%(200*time.Millisecond) == 0 {
			next++
			r.Ack(r.now, &wire.Ack{Attempt: r.sent[next-1].Attempt})
		}
		r.Tick(r.now)
	}
	if outcomes[wire.Code_CODE_UNKNOWN] > 0 || outcomes[wire.Code_CODE_UNSPECIFIED] < 150 {
		t.Errorf("%v, and 300 could have been saved", outcomes)
	}
}

func TestAStallOrSlowDisksRefuseNoBurst(t *testing.T) {
	for name, answerAt := range map[string]func(sent time.Duration) time.Duration{
		"a stall":    func(sent time.Duration) time.Duration { return max(sent+time.Millisecond, 2900*time.Millisecond) },
		"slow disks": func(sent time.Duration) time.Duration { return sent + 1200*time.Millisecond },
	} {
		r, next, held := newRig(0, true), 0, 0
		post := func() {
			began := r.now
			r.Add(began, &Send{Content: &wire.Content{Channel: "c", Payload: make([]byte, 1024)}, Done: func(ack *wire.Ack) {
				if ack.Problem != nil || r.now-began > 3*time.Second {
					t.Fatalf("%s: the post of %v ended at %v with %v", name, began, r.now, ack.Problem)
				}
			}})
		}
		for ; r.now < 10*time.Second || r.sends > 0; r.now += time.Millisecond {
			if r.now < 10*time.Second && r.now%(50*time.Millisecond) == 0 {
				post()
			}
			for i := 0; i < 1000 && r.now%(4*time.Second) == 2*time.Second; i++ {
				post()
			}
			for ; name == "slow disks" && held < len(r.sent) && r.sent[held].at+150*time.Millisecond <= r.now; held++ {
				r.Ack(r.now, &wire.Ack{Attempt: r.sent[held].Attempt, Held: true})
			}
			for ; next < len(r.sent) && answerAt(r.sent[next].at) <= r.now; next++ {
				r.Ack(r.now, &wire.Ack{Attempt: r.sent[next].Attempt})
			}
			r.Tick(r.now)
		}
	}
}

func TestALostAttemptAndARefusalDoNotMakeASendLate(t *testing.T) {
	r := newRig(1, true)
	r.play(time.Millisecond, func(a sentAttempt) (*wire.Problem, bool) {
		if a.at < time.Second {
			return &wire.Problem{Code: wire.Code_CODE_OVERLOADED}, a.link == standby
		}
		return nil, true
	})
	if problem := r.outcomes[0].Problem; problem != nil || r.now > 2*time.Second {
		t.Errorf("%v after %v", problem, r.now)
	}
}

func TestALeadersDenialSettlesADeletionThatNoAttemptCouldMake(t *testing.T) {
	for moderator, want := range map[bool]wire.Code{false: wire.Code_CODE_DENIED, true: wire.Code_CODE_UNKNOWN} {
		r := newRig(0, true)
		r.moderator = moderator
		var outcome *wire.Ack
		r.Add(0, &Send{Content: &wire.Content{Channel: "c", Kind: wire.Kind_KIND_DELETION}, Done: func(ack *wire.Ack) { outcome = ack }})
		next := r.post("c")
		r.pass(time.Second)
		hedge := r.sent[slices.IndexFunc(r.sent, func(a sentAttempt) bool { return a.link == standby })]
		r.Ack(r.now, &wire.Ack{Attempt: hedge.Attempt, Term: 1, Problem: &wire.Problem{Code: wire.Code_CODE_DENIED}})
		if outcome.GetProblem().GetCode() != want || !moderator && *next != nil {
			t.Errorf("a deletion got %v, not %v, and the post behind it %v", outcome, want, *next)
		}
	}
}

func TestAnAttemptEchoesItsLinksTimeAndTheLastThatItsHomeHasTold(t *testing.T) {
	r := newRig(0, true)
	r.ToldMs = func(_ time.Duration, link wire.LinkID) int64 { return 5000 + int64(link) }
	r.post("c")
	if first := r.last(); first.ToldMs != 5000+int64(first.link) || first.AliveMs != 0 {
		t.Errorf("the first attempt is %v", first)
	}
	r.Ack(r.now, &wire.Ack{Attempt: r.last().Attempt, Term: 1, TimeMs: 77, Problem: &wire.Problem{Code: wire.Code_CODE_EXPIRED}})
	if r.pass(time.Second); r.last().AliveMs != 77 {
		t.Errorf("its repeat is %v", r.last())
	}
}

func TestASendThatMayNotLeaveHoldsItsLaneUntilItIsReleased(t *testing.T) {
	r, dated := newRig(0, true), false
	r.Add(r.now, &Send{Content: &wire.Content{Channel: "a"}, MayLeave: func(time.Duration) bool { return dated }, Done: func(*wire.Ack) {}})
	behindIt := r.post("a")
	if r.pass(Patience / 2); len(r.sent) > 0 || *behindIt != nil {
		t.Fatalf("%d attempts have left, and the next send gave %v", len(r.sent), *behindIt)
	}
	dated = true
	if r.Release(r.now); len(r.sent) != 2 {
		t.Errorf("%d attempts have left", len(r.sent))
	}
}

// A program that starts offline has only the device's clock, by which the doubt may be young.
func TestADoubtsAgeGoesByTheNetworksTime(t *testing.T) {
	for age, wantMs := range map[time.Duration]int64{YoungDoubt: 0, time.Hour: 1000} {
		r := newRig(0, true)
		r.slept = time.Second + age
		r.Add(r.now, &Send{Content: &wire.Content{Channel: "a"}, DoubtedMs: 1000})
		if got := r.sent[0].DoubtedMs; got != wantMs {
			t.Errorf("after %v the attempt says %d", age, got)
		}
	}
}
