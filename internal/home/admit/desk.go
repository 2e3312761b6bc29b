// Package admit decides what enters a shard's log, and answers each attempt. It does no IO.
package admit

import (
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// queueTime is how long a send may wait for the log.
	queueTime = time.Second
	// heldTime is how long an attempt waits before its sender is told that it is not lost.
	heldTime = 100 * time.Millisecond
	// logReserve is what favoured users may add to a full log, so that they do not wait for a commit.
	logReserve = 512 << 10
	// latePressure holds large channels near their habits, and spares the smallest.
	latePressure = 0.6
	// Each hintBytes of a refused send add to its hint, since its repeat must cross the links again.
	hintBytes = 32 << 10
	// wastedPerTurn bounds the attempts that are judged for nothing before the seat turns to its other work.
	wastedPerTurn = 128
	// retryHint goes with answers that an election will soon change.
	retryHint = 50 * time.Millisecond
)

// Request is an attempt, and where its answer goes.
type Request struct {
	Send    *wire.Send
	Arrived time.Duration
	Done    func(*wire.Ack)
	// Paid is set for a post that an earlier epoch has admitted. No rate holds it back, and it uses up none.
	Paid bool
	// Renews is set for a current value that the leader saves again, so that its state log can be trimmed.
	Renews bool
	// Fence makes it no attempt. It is called, and must not block, once all earlier attempts have their answers.
	Fence func()
}

// Bytes returns roughly the memory that the request holds.
func (r Request) Bytes() int { return r.Send.HeldBytes() }

// Reply is an ack for the driver to pass to Done.
type Reply struct {
	Request
	Ack *wire.Ack
}

// Log is what a Desk needs of its seat's replica.
type Log interface {
	Status() replica.Status
	Leads() bool
	Now() chain.Stamp
	Trusted() chain.Stamp
	Progress() *savepb.Progress
	Committed() uint64
	Holders(index uint64) []int
	Propose(sends []*wire.Content) (uint64, error)
	WantTime(ms int64)
	Trailing() bool
	Full(forDeletion bool) bool
	Budget() int
	SetBudget(bytes int)
}

// Ledger is what a Desk reads of the applied state.
type Ledger interface {
	apply.Ledger
	// PostponedTo returns the stamp to which a force moved the message that its survivor had logged at a stamp, or 0.
	PostponedTo(logged chain.Stamp, by *savepb.End) (chain.Stamp, error)
}

// Desk takes attempts to a log and gives each exactly one answer. An attempt that reached the log is
// answered by its entry's outcome, or as unknown; any other problem means it never did. Before that,
// an attempt with a route may get an ack that says only that it is held.
//
// The log is bounded by a budget, one fair queue stands before it, and while the log is full every
// ack has a window that keeps the rest with the senders.
type Desk struct {
	log    Log
	ledger Ledger
	names  [netmap.Seats]string

	users     accounts[user]
	channels  accounts[channel]
	rates     rates
	boots     boots
	state     stateWrites
	queue     queue
	budget    budget
	gathering gathering
	lateness  intake.Lateness
	skew      time.Duration
	// senders counts the users with an attempt unanswered.
	senders int
	fences  fences
	// young are the tickets under heldTime old, and aging those that were still queued then.
	young, aging []*ticket
	// toldAt is when senders were last told what is held, and openAt when the log last began to take proposals.
	toldAt, openAt time.Duration
	refusals       uint64

	// epoch and term are the leadership to which the flights belong. Without one, term is 0.
	epoch uint32
	term  uint64
	// serving is set from that leadership's first turn.
	serving  bool
	flights  map[apply.Name][]*flight
	deleting map[apply.Name]*flight
	proposed []proposal
	// logBytes is the size of the flights, and reserveBytes of those that found the log full.
	logBytes, reserveBytes int

	now     time.Duration
	replies []Reply
}

// NewDesk returns a Desk, which needs SetMap before its first request.
func NewDesk(log Log, ledger Ledger, audience Audience) *Desk {
	d := &Desk{
		log: log, ledger: ledger, users: newAccounts[user](), channels: newAccounts[channel](),
		rates:   rates{audience: audience, askers: newAccounts[fading](), turns: newAccounts[turn]()},
		boots:   boots{latest: newAccounts[runs]()},
		flights: map[apply.Name][]*flight{}, deleting: map[apply.Name]*flight{},
	}
	d.rates.slow = newSlowChannels(&d.rates.past)
	return d
}

// SetMap gives the seats' names and the limits.
func (d *Desk) SetMap(names [netmap.Seats]string, limits netmap.Limits) {
	d.names, d.rates.Limits = names, limits.Filled()
}

// SetOwnLimits gives the limits of single channels and prefixes.
func (d *Desk) SetOwnLimits(own netmap.OwnLimits) { d.rates.own, d.rates.maps = own, d.rates.maps+1 }

// SetSkew says how far the shard's time is ahead of network time.
func (d *Desk) SetSkew(skew time.Duration) { d.skew = skew }

// SetPressure says how far the whole network is over its budget, from 0 to 1.
func (d *Desk) SetPressure(now time.Duration, pressure float64) {
	// A full bridge hears of the network's load seconds late. The log's wait is timed here, so a wrong clock cannot cause this.
	// A failover's backlog is as late, but is no flood.
	if d.lateness.QueueStands(now) && now < d.budget.lateUntil && d.rates.posts.Flooded(now) {
		pressure = max(pressure, latePressure)
	}
	d.rates.weather.Set(now, pressure)
}

// Offer queues a request.
func (d *Desk) Offer(now time.Duration, request Request) {
	d.now = now
	if d.gathering.offer(request); request.Fence != nil {
		d.fences.raise(request.Fence)
		return
	}
	t := &ticket{Request: request, user: d.users.open(accountOf(request.Send.Content.User, request.Send.Content.Channel)), number: d.fences.number()}
	if t.user.unansweredBytes == 0 {
		d.senders++
	}
	t.user.unansweredBytes += t.Bytes()
	if d.queue.put(now, t) {
		d.young = append(d.young, t)
	} else {
		d.refuse(t)
	}
}

// Serve makes at most one entry, and reports whether it could make another at once. It is due after
// every event, and at least once a tick.
func (d *Desk) Serve(now time.Duration) (more bool, err error) {
	d.now = now
	switch status := d.follow(); {
	case status.Open && !status.Unbacked:
		if !d.serving {
			d.serving, d.budget = true, inherit(now, d.log.Budget())
		}
		if d.lateness.QueueStands(now) {
			// Wherever that queue is, windows move it to the senders.
			d.budget.noteFull(now, d.budget.at(now, wire.MaxWindow))
		}
		if !d.gathering.waits(now) {
			more, err = d.fillEntry()
			d.gathering.hurried = len(d.queue.waiting) > 0
		}
		d.refuseOverdue()
		d.log.SetBudget(d.budget.bequest(now))
	case status.Untimed:
		d.openAt = now
		d.TurnAway(problem(wire.Code_CODE_UNAVAILABLE, "the shard waits for its bridges' clocks to agree"))
	case d.log.Leads():
		// It is settling in, handing over or waiting for a follower's word.
		d.openAt = now
	default:
		d.openAt, d.aging = now, nil
		d.TurnAway(problem(wire.Code_CODE_UNAVAILABLE, "this bridge does not lead the channel's shard"))
	}
	d.tellHeld()
	return more, err
}

// TurnAway answers all that is queued.
func (d *Desk) TurnAway(why *wire.Problem) {
	for t, _ := d.queue.first(d.now); t != nil; t, _ = d.queue.first(d.now) {
		d.queue.remove(t)
		d.answer(t, apply.Outcome{Problem: why}, nil)
	}
}

func (d *Desk) fillEntry() (more bool, err error) {
	judge := apply.Judge{
		Find: d.ledger.Find, Tombstones: d.ledger.Tombstones, PostponedTo: d.ledger.PostponedTo,
		Now: d.log.Now(), Cutoff: apply.CutoffOf(d.log.Progress()), Horizon: apply.Horizon(d.log.Progress()), Epoch: d.epoch,
		Import: d.log.Progress().Import,
	}
	if d.state.ledger != nil {
		judge.CompareReplaced = d.state.ledger.CompareReplaced
	}
	var batch []*flight
	defer func() { d.propose(batch) }()
	for size, wasted := 0, 0; size < replica.MaxBatchBytes && wasted < wastedPerTurn; {
		t, standing := d.queue.first(d.now)
		if t == nil || !d.hasRoom(t.user, standing) {
			return false, nil
		}
		d.queue.remove(t)
		size += t.Bytes()
		f, err := d.take(t, judge)
		if err != nil {
			d.fail(t, wire.Code_CODE_UNAVAILABLE, err.Error())
			return false, err
		}
		if f != nil {
			batch = append(batch, f)
		} else {
			wasted++
			t.user.wasted.add(d.now, attemptBytes)
		}
		d.queue.rerank(d.now, t.user)
	}
	return len(d.queue.waiting) > 0, nil
}

// saved is a user's use without what is still in the log.
func (d *Desk) saved(u *user) float64 {
	return max(u.use.value(d.now)-float64(u.unansweredBytes-u.queuedBytes), 0)
}

func (d *Desk) budgetFor(u *user) int { return d.budget.at(d.now, d.saved(u)) }

func (d *Desk) hasRoom(u *user, standing float64) bool {
	budget, full := d.budgetFor(u), d.budget.full(d.now)
	// A full log keeps the disks busy, so a follower that has fallen behind would never catch up, and
	// after the next fault every send would wait for it.
	if full && standing > ordinaryUse && d.log.Trailing() {
		d.budget.noteFull(d.now, budget)
		return false
	}
	// Windows may well keep the log from filling, so an overload lasts while anyone makes much use of one.
	if d.logBytes >= budget || full && (d.logBytes >= leastBudget || 2*u.unansweredBytes >= int(d.window(u))) {
		d.budget.noteFull(d.now, budget)
	}
	return d.logBytes < budget || float64(d.reserveBytes) < logReserve*favour(standing, float64(d.queue.level))
}

func (d *Desk) refuseOverdue() {
	for ; len(d.aging) > 0; d.aging[0], d.aging = nil, d.aging[1:] {
		t := d.aging[0]
		if !t.queued {
			continue
		}
		if d.now-max(t.Arrived, d.openAt) <= queueTime {
			return
		}
		d.budget.noteFull(d.now, d.budgetFor(t.user))
		d.queue.remove(t)
		d.refuse(t)
	}
}

func (d *Desk) refuse(t *ticket) {
	d.refusals++
	hint := intake.Scattered(queueTime*time.Duration(min(1+t.Bytes()/hintBytes, 5)), d.refusals)
	d.answer(t, apply.Outcome{Problem: overloaded("the channel's shard is saving all that it can, and others have had less of it", hint)}, nil)
}

// tellHeld sends one ack over each link that has had attempts waiting for a while.
func (d *Desk) tellHeld() {
	if d.now-d.toldAt < heldTime/2 {
		return
	}
	d.toldAt = d.now
	type way struct {
		user       *user
		route, via uint64
	}
	told := map[way]int{}
	for ; len(d.young) > 0 && (d.young[0].Send == nil || d.now-d.young[0].Arrived >= heldTime); d.young[0], d.young = nil, d.young[1:] {
		t := d.young[0]
		if t.queued && !t.Send.PastRefusing() {
			d.aging = append(d.aging, t)
		}
		if t.Send.GetRoute() == 0 || t.Send.Patient || d.term == 0 {
			continue
		}
		by, held := way{t.user, t.Send.Route, t.Send.Via}, Reply{t.Request, &wire.Ack{Held: true, TimeMs: d.log.Now().UnixMilli(), Term: d.term, Window: d.window(t.user)}}
		if i, ok := told[by]; ok {
			d.replies[i] = held
		} else {
			told[by], d.replies = len(d.replies), append(d.replies, held)
		}
	}
}

// window shares out half as much again as the log holds, so that the queue is short and never empty.
// A lighter user than those who fill the log gets more, so that its burst does not wait at home.
func (d *Desk) window(u *user) uint32 {
	if !d.budget.full(d.now) {
		return 0
	}
	share := min(d.budget.bytes*3/2, wire.MaxWindow) / max(d.senders, 1)
	return uint32(min(1+share+int(2*max(float64(d.queue.level)-d.saved(u), 0)), wire.MaxWindow))
}

// Replies returns the acks that are ready.
func (d *Desk) Replies() []Reply {
	d.follow()
	replies := d.replies
	d.replies = nil
	return replies
}

func problem(code wire.Code, detail string) *wire.Problem {
	return (&wire.Problem{Code: code, Detail: detail}).WithRetry(retryHint)
}

func (d *Desk) fail(t *ticket, code wire.Code, detail string) {
	d.answer(t, apply.Outcome{Problem: problem(code, detail)}, nil)
}

func (d *Desk) answer(t *ticket, outcome apply.Outcome, holders []string) {
	ack := &wire.Ack{Problem: outcome.Problem, TimeMs: outcome.TimeMs, Term: d.term, Window: d.window(t.user)}
	if outcome.Problem == nil {
		ack.Id, ack.SavedBy, ack.Repeat, ack.Overtaken = outcome.ID[:], holders, outcome.Repeat && t.Send.Order != nil, outcome.Overtaken
		ack.Ordered = t.Send.Order != nil
		if outcome.ID.Epoch() > 0 {
			ack.Ends = chain.FormatEnds(apply.EndsOf(d.log.Progress()))
		}
		if d.lateness.QueueStands(d.now) {
			ack.TimeMs = d.log.Now().UnixMilli()
		}
	} else if leader := d.log.Status().Leader; leader != replica.Nobody {
		ack.Leader = d.names[leader]
	}
	if outcome.Problem.GetCode() == wire.Code_CODE_OVERLOADED {
		t.user.refusals.add(d.now, 1)
		d.channels.open(t.Send.Content.Channel).refusals.add(d.now, 1)
	}
	if t.user.unansweredBytes -= t.Bytes(); t.user.unansweredBytes == 0 {
		d.senders--
	}
	d.fences.answered(t.number)
	d.replies, t.Request = append(d.replies, Reply{t.Request, ack}), Request{}
}
