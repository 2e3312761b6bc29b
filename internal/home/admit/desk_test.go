package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const step = 10 * time.Millisecond

var zeros = make([]byte, chain.MaxPayloadBytes)

// rig is a Desk before a log that applies only what a test tells it to, and keeps nothing.
type rig struct {
	*Desk
	clock, paused       time.Duration
	follows, trailing   bool
	audience, keys      int
	entries             [][]*wire.Content
	applied, lastBudget int
}

func newRig(change func(*netmap.Limits)) *rig {
	r, limits := new(rig), netmap.DefaultLimits()
	if change != nil {
		change(&limits)
	}
	r.Desk = NewDesk(r, r, func(string) (int, bool) { return r.audience, true })
	r.SetMap([netmap.Seats]string{}, limits)
	return r
}

func unlimited(l *netmap.Limits) {
	const huge = 1 << 30
	l.UserMessageRate, l.UserMessageBurst, l.ChannelByteRate, l.ChannelByteBurst = huge, huge, huge, huge
	l.ChannelMessageRate, l.ChannelMessageBurst = huge, huge
}

func (r *rig) Status() replica.Status {
	return replica.Status{Term: 1, Settled: r.Leads(), Open: r.Leads()}
}

func (r *rig) Propose(sends []*wire.Content) (uint64, error) {
	r.entries = append(r.entries, sends)
	return uint64(len(r.entries)), nil
}

func (r *rig) Leads() bool                                             { return !r.follows }
func (r *rig) Now() chain.Stamp                                        { return 0 }
func (r *rig) Trusted() chain.Stamp                                    { return chain.StampAt(time.Unix(0, 0).Add(r.clock + r.paused)) }
func (r *rig) Progress() *savepb.Progress                              { return &savepb.Progress{} }
func (r *rig) Committed() uint64                                       { return 0 }
func (r *rig) Holders(uint64) []int                                    { return nil }
func (r *rig) WantTime(int64)                                          {}
func (r *rig) Trailing() bool                                          { return r.trailing }
func (r *rig) Full(bool) bool                                          { return false }
func (r *rig) Budget() int                                             { return r.lastBudget }
func (r *rig) SetBudget(bytes int)                                     { r.lastBudget = bytes }
func (r *rig) Head(string) (apply.Mark, error)                         { return apply.Mark{}, nil }
func (*rig) PostponedTo(chain.Stamp, *savepb.End) (chain.Stamp, error) { return 0, nil }

func (*rig) Tombstones(apply.Name) ([]apply.Tombstone, error) { return nil, nil }

func (r *rig) Find(apply.Name) (chain.Record, error) { return nil, nil }

// outcome is what a request has been told.
type outcome struct {
	*wire.Ack
	held int
}

func (o *outcome) saved() bool { return o.Ack != nil && o.Problem == nil }
func (o *outcome) refused() bool {
	return o.GetProblem().GetCode() == wire.Code_CODE_OVERLOADED && o.Problem.RetryMs > 0
}

func (r *rig) offer(user, channel string, bytes int, inDoubt bool) *outcome {
	r.keys++
	o, send := new(outcome), &wire.Send{InDoubt: inDoubt, Route: 1, Content: &wire.Content{
		User: user, Channel: channel, Key: fmt.Sprint(r.keys), Payload: zeros[:bytes],
		Salt: zeros[:chain.SaltBytes], Sender: zeros[:32], ExpiresMs: 1,
	}}
	r.Offer(r.clock, Request{Send: send, Arrived: r.clock, Done: func(ack *wire.Ack) {
		if o.Ack != nil {
			panic("an ack came after the answer")
		} else if ack.Held {
			o.held++
		} else {
			o.Ack = ack
		}
	}})
	return o
}

func (r *rig) burst(user string, posts int) (outcomes []*outcome) {
	for range posts {
		outcomes = append(outcomes, r.offer(user, user, 1024, false))
	}
	return outcomes
}

func (r *rig) serve() {
	for more := true; more; {
		more, _ = r.Serve(r.clock)
	}
	for _, reply := range r.Replies() {
		reply.Done(reply.Ack)
	}
}

// commit serves, and applies all that the log then holds.
func (r *rig) commit() {
	r.serve()
	changes := &apply.Changes{Progress: &savepb.Progress{Index: uint64(len(r.entries))}, Outcomes: map[uint64][]apply.Outcome{}}
	for ; r.applied < len(r.entries); r.applied++ {
		changes.Outcomes[uint64(r.applied+1)] = make([]apply.Outcome, len(r.entries[r.applied]))
	}
	r.Applied(r.clock, changes)
	r.serve()
}

// stall lets time pass with nothing applied.
func (r *rig) stall(span time.Duration) {
	for end := r.clock + span; r.clock < end; r.clock += step {
		r.serve()
	}
}

func count(outcomes []*outcome, is func(*outcome) bool) (n int) {
	for _, o := range outcomes {
		if is(o) {
			n++
		}
	}
	return n
}

func TestABurstOutwaitsAStalledDiskAndIsToldOnceThatItIsHeld(t *testing.T) {
	r := newRig(nil)
	burst := r.burst("ada", 1000)
	r.stall(3 * time.Second)
	r.commit()
	held := count(burst, func(o *outcome) bool { return o.held > 0 })
	if last := burst[999]; count(burst, (*outcome).saved) != 1000 || held != 1 || last.held != 1 || last.Window != 0 {
		t.Errorf("%d were saved and %d told that they are held, and the last got %v", count(burst, (*outcome).saved), held, last)
	}
}

func TestAFullLogRefusesOnlyWhatHasWaitedTooLongAndIsNotInDoubt(t *testing.T) {
	r := newRig(unlimited)
	flood := r.burst("mallory", 2500)
	r.stall(step)
	doubted, light := r.offer("mallory", "club", 1024, true), r.offer("ada", "club", 1024, false)
	if r.stall(queueTime - step); count(flood, (*outcome).refused) > 0 {
		t.Fatal("some were refused early")
	}
	r.stall(2 * step)
	if refused := count(flood, (*outcome).refused); refused < 500 || r.logBytes > wire.MaxWindow+logReserve {
		t.Errorf("%d were refused, and the log holds %d bytes", refused, r.logBytes)
	}
	r.commit()
	if r.commit(); !doubted.saved() || !light.saved() || light.Window < 100<<10 {
		t.Errorf("the send in doubt got %v, and the light user %v", doubted, light)
	}
	r.stall(calmTime)
	later := r.burst("mallory", 1)[0]
	if r.commit(); !later.saved() || later.Window != 0 {
		t.Errorf("after the overload a post got %v", later)
	}
}

// learn applies some of the largest posts that another leader has saved.
func (r *rig) learn(t *testing.T, user, channel string, posts uint64) {
	t.Helper()
	for seq := range posts {
		run, err := chain.NewRun(seq, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(0, 0, 0, seq+1), User: user, Key: "k", Payload: zeros}))
		if err != nil {
			t.Fatal(err)
		}
		r.Applied(r.clock, &apply.Changes{Runs: []apply.ChannelRun{{Channel: channel, Run: run}}})
	}
}

func TestAFollowerLearnsWhoFloods(t *testing.T) {
	r := newRig(unlimited)
	r.follows = true
	r.learn(t, "mallory", "square", 20)
	r.follows, r.lastBudget = false, leastBudget
	r.burst("mallory", 1000)
	r.burst("ada", 100)
	r.serve()
	if first := r.entries[0]; first[0].User != "ada" || first[99].User != "ada" || r.logBytes > leastBudget+2048 {
		t.Errorf("the new leader began with %s, and let in %d bytes", first[0].User, r.logBytes)
	}
}

func TestAHedgeThatWaitsForAFullLogIsRefusedLikeTheAttemptThatItRepeats(t *testing.T) {
	r := newRig(unlimited)
	r.burst("mallory", 2500)
	r.stall(step)
	var answer *wire.Ack
	content := &wire.Content{User: "mallory", Channel: "club", Key: "hedge", Salt: zeros[:chain.SaltBytes], Sender: zeros[:32], ExpiresMs: 1}
	r.Offer(r.clock, Request{Send: &wire.Send{InDoubt: true, DueMs: 1, Content: content}, Arrived: r.clock, Done: func(ack *wire.Ack) { answer = ack }})
	if r.stall(queueTime + 2*step); answer.GetProblem().GetCode() != wire.Code_CODE_OVERLOADED {
		t.Errorf("it got %v", answer)
	}
}

func TestClaimingDoubtGetsAFloodAheadOfNoLightUser(t *testing.T) {
	r := newRig(unlimited)
	for range 300 {
		for range 2 * 10 {
			r.offer("mallory", "square", 100_000, true)
		}
		light := r.offer("ada", "club", 1024, false)
		r.stall(100 * time.Millisecond)
		if r.commit(); !light.saved() {
			t.Fatalf("at %v the light user got %v", r.clock, light)
		}
	}
}

func TestOnlyFloodsMakeRoomForATrailingSeatAndOnlyInAnOverload(t *testing.T) {
	r := newRig(unlimited)
	r.trailing = true
	calm := r.burst("mallory", 1000)
	if r.commit(); count(calm, (*outcome).saved) != 1000 {
		t.Fatal("a burst in calm waited for the seat")
	}
	r.burst("mallory", 2000)
	r.commit()
	r.commit()
	for range 100 {
		flood, ordinary := r.burst("mallory", 1)[0], r.burst("ada", 1)[0]
		r.stall(50 * time.Millisecond)
		if r.commit(); flood.saved() || !ordinary.saved() {
			t.Fatalf("at %v the flood got %v, and 20 posts a second %v", r.clock, flood, ordinary)
		}
	}
	r.trailing = false
	again := r.burst("mallory", 1)[0]
	if r.commit(); !again.saved() {
		t.Errorf("with the seat level, the flood got %v", again)
	}
}

func TestTheQueueAndTheAccountsAreBounded(t *testing.T) {
	r := newRig(unlimited)
	for i := range 2 * maxAccounts {
		r.offer(fmt.Sprint(i/2), "club", 100_000, true)
	}
	if r.queue.bytes > 2*queueBytes+chain.MaxPayloadBytes || r.users.Len() > maxAccounts {
		t.Errorf("%d bytes are queued, and %d users known", r.queue.bytes, r.users.Len())
	}
	r.follows = true
	if r.serve(); r.queue.bytes != 0 || r.senders != 0 {
		t.Errorf("a follower keeps %d bytes of %d senders", r.queue.bytes, r.senders)
	}
}

func TestAFloodThatQuickDisksKeptUpWithDoesNotFillTheLogWhenTheyStall(t *testing.T) {
	r := newRig(unlimited)
	for ; r.clock < 10*time.Second; r.clock += step {
		r.burst("mallory", 10)
		r.commit()
	}
	r.burst("mallory", 1000)
	if r.serve(); r.logBytes > 2*leastBudget {
		t.Errorf("the log holds %d bytes", r.logBytes)
	}
}

func TestAnOverloadLastsWhileAFloodFillsItsWindow(t *testing.T) {
	r := newRig(unlimited)
	r.lastBudget = leastBudget
	for range 20 {
		for i := range 10 {
			r.burst(fmt.Sprint("user", i), 1)
		}
		flood := r.burst("mallory", 50)
		r.stall(700 * time.Millisecond)
		if r.commit(); flood[0].Window == 0 {
			t.Fatalf("at %v the windows were lifted", r.clock)
		}
	}
}
