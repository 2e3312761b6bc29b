package admit

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/shardline/shardline/internal/base/meter"
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxCopies bounds the attempts that wait on one proposal.
	maxCopies = 32
	// retryHint goes with answers that an election will soon change.
	retryHint = 50 * time.Millisecond
)

// Request is an attempt, and where its answer goes.
type Request struct {
	Send    *wire.Send
	Arrived time.Duration
	Done    func(*wire.Ack)
}

// Bytes returns roughly the memory that the request holds.
func (r Request) Bytes() int { return r.Send.HeldBytes() }

// Reply is an answer for the driver to pass to Done.
type Reply struct {
	Request
	Ack *wire.Ack
}

// flight is a send in the log that has not been applied, with every attempt that waits on it.
type flight struct {
	*wire.Send
	requests []Request
}

type proposal struct {
	index   uint64
	flights []*flight
}

// Desk takes attempts to a Replica's log and gives each exactly one Reply. An attempt that reached
// the log is answered by its entry's outcome, or as unknown; any other problem means it never did.
type Desk struct {
	gate    *Gate
	replica *replica.Replica
	ledger  apply.Ledger
	names   [netmap.Seats]string

	// epoch and term are the leadership to which the flights belong. Without one, term is 0.
	epoch uint32
	term  uint64
	// serving is set from that leadership's first request.
	serving  bool
	flights  map[apply.Name][]*flight
	proposed []proposal
	bytes    int
	// saved foretells a new send's wait, which the oldest send's age shows only when seconds of work
	// have already been let in.
	saved    meter.Rate
	quickest quickest
	replies  []Reply
}

// NewDesk returns a Desk, which needs SetMap before its first request.
func NewDesk(r *replica.Replica, ledger apply.Ledger) *Desk {
	return &Desk{gate: NewGate(netmap.Limits{}), replica: r, ledger: ledger, flights: map[apply.Name][]*flight{}}
}

// SetMap gives the seats' names and the limits.
func (d *Desk) SetMap(names [netmap.Seats]string, limits netmap.Limits) {
	d.names, d.gate.Limits = names, limits
}

// Serve deals with as many requests as fill one entry, in order, and returns how many. It takes
// none while a leader is settling in or handing over.
func (d *Desk) Serve(now time.Duration, requests []Request) (int, error) {
	status := d.follow()
	if !status.Open {
		if d.replica.Leads() {
			return 0, nil
		}
		for _, request := range requests {
			d.fail(request, wire.Code_CODE_UNAVAILABLE, "this bridge does not lead the channel's shard")
		}
		return len(requests), nil
	}
	if !d.serving {
		d.serving, d.quickest = true, quickest{at: now}
		d.gate.ceiling.inherit(now, d.replica.Ceiling())
	}
	judge := apply.Judge{Find: d.ledger.Find, Now: d.replica.Now(), Cutoff: chain.Stamp(d.replica.Progress().Cutoff)}
	strain := Strain{
		Quickest: d.quickest.wait, Saved: d.saved.PerSecond(now),
		Backlog: d.replica.Backlog(), Backlogged: d.replica.Backlogged(), Trailing: d.replica.Trailing(), DiskFull: d.replica.Full(),
	}
	if len(d.proposed) > 0 {
		strain.Delay = now - d.proposed[0].flights[0].requests[0].Arrived
	}
	var batch []*flight
	taken, overdue := 0, countOverdue(now, requests)
	for size := 0; taken < len(requests) && size < replica.MaxBatchBytes; taken++ {
		if request := requests[taken]; taken < overdue && !request.Send.InDoubt {
			d.reply(request, apply.Outcome{Problem: overloaded("the shard's queue is too long", d.gate.spread(strain)).WithPause()}, nil)
			continue
		}
		strain.Bytes = d.bytes
		f, err := d.take(now, requests[taken], judge, strain)
		if err != nil {
			d.propose(batch)
			return taken, err
		}
		if size += requests[taken].Bytes(); f != nil {
			batch = append(batch, f)
		}
	}
	d.replica.SetCeiling(d.gate.ceiling.bequest())
	d.propose(batch)
	return taken, nil
}

// countOverdue returns how many requests at the front of a long queue have waited too long. They
// are refused unseen, since looking up their keys is what the queue waits for.
func countOverdue(now time.Duration, requests []Request) int {
	keep := len(requests)
	for bytes := 0; keep > 0 && bytes < 2*ordinaryBytes; keep-- {
		bytes += requests[keep-1].Bytes()
	}
	return sort.Search(keep, func(i int) bool { return now-requests[i].Arrived <= queueDelay })
}

// CheckEpoch turns away an attempt that was made for another epoch. Its sender may have been told
// there that it was saved, and have gone on. This binds before the log and not at apply, since a
// survivor applies the rest of the old log in the new epoch.
func CheckEpoch(send *wire.Send, epoch uint32) *wire.Problem {
	if send.Epoch == epoch {
		return nil
	}
	return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the attempt is for epoch %d, and the channel's shard is in epoch %d", send.Epoch, epoch).WithRetry(retryHint)
}

// checkTerm turns away an attempt whose sender has heard from a later leader. That one may vouch
// that it was never saved, so no copy of this log may hold it: a force could apply it from there.
func checkTerm(send *wire.Send, term uint64) *wire.Problem {
	if send.Term <= term {
		return nil
	}
	return problem(wire.Code_CODE_UNAVAILABLE, "the channel's shard has a later leader than this bridge")
}

// take answers a request, adds it to a flight, or returns a new flight for it.
func (d *Desk) take(now time.Duration, request Request, judge apply.Judge, strain Strain) (*flight, error) {
	send := request.Send
	if foreign := (apply.Outcome{Problem: cmp.Or(CheckEpoch(send, d.epoch), checkTerm(send, d.term))}); foreign.Decided() {
		d.reply(request, foreign, nil)
		return nil, nil
	}
	name := apply.NameOf(send)
	if f := d.inFlight(name, send.Salt); f != nil && bytes.Equal(f.Payload, send.Payload) {
		if len(f.requests) == maxCopies {
			d.fail(request, wire.Code_CODE_UNKNOWN, "the send is still being saved")
		} else {
			request.Send = f.Send
			f.requests = append(f.requests, request)
		}
		return nil, nil
	}
	outcome, err := judge.Repeat(send)
	if outcome.Decided() {
		// The record's index is not kept, but whoever holds all that is committed holds it.
		d.reply(request, outcome, d.holders(d.replica.Committed()))
		return nil, nil
	}
	if err == nil && send.ExpiresMs == 0 && d.unsavedThroughMs() != 0 {
		d.reply(request, apply.Outcome{Problem: overloaded("the send was not saved in time", d.gate.spread(strain)), TimeMs: d.unsavedThroughMs()}, nil)
		return nil, nil
	}
	if err == nil {
		earlier := apply.Name{Channel: send.Channel, User: send.User, Key: send.Behind.GetKey()}
		outcome, err = judge.Obstacle(send, d.inFlight(earlier, send.Behind.GetSalt()) != nil)
	}
	if err != nil {
		return nil, err
	}
	if !outcome.Decided() {
		if refusal := d.gate.Admit(now, send, strain); refusal != nil {
			outcome = apply.Outcome{Problem: refusal, TimeMs: d.unsavedThroughMs()}
		}
	}
	if outcome.Decided() {
		d.reply(request, outcome, nil)
		return nil, nil
	}
	f := &flight{Send: send, requests: []Request{request}}
	d.flights[name], d.bytes = append(d.flights[name], f), d.bytes+request.Bytes()
	return f, nil
}

// unsavedThroughMs returns a time up to which a send that the ledger lacks has not been saved. It
// is committed time, so it holds even if this leader has been deposed.
func (d *Desk) unsavedThroughMs() int64 {
	progress := d.replica.Progress()
	through := chain.Stamp(progress.Stamp).UnixMilli()
	if through-chain.Stamp(progress.Cutoff).UnixMilli() < apply.MaxLifetime.Milliseconds() {
		// Retention may have removed it already.
		return 0
	}
	return through
}

func (d *Desk) inFlight(name apply.Name, salt []byte) *flight {
	for _, f := range d.flights[name] {
		if bytes.Equal(f.Salt, salt) {
			return f
		}
	}
	return nil
}

func (d *Desk) propose(batch []*flight) {
	if len(batch) == 0 {
		return
	}
	// A settled leader's log holds nothing unapplied but its own flights.
	sends, keysUnused := make([]*wire.Send, len(batch)), true
	for i, f := range batch {
		sends[i], keysUnused = f.Send, keysUnused && len(d.flights[apply.NameOf(f.Send)]) == 1
	}
	index, err := d.replica.Propose(sends, keysUnused)
	if err == nil {
		d.proposed = append(d.proposed, proposal{index, batch})
		return
	}
	for _, f := range batch {
		d.land(f, apply.Outcome{Problem: problem(wire.Code_CODE_UNAVAILABLE, "the log took no proposal")}, nil)
	}
}

// Applied answers the attempts in entries that the Replica has just been told are applied.
func (d *Desk) Applied(now time.Duration, changes *apply.Changes) {
	d.follow()
	for len(d.proposed) > 0 && d.proposed[0].index <= changes.Progress.Index {
		p := d.proposed[0]
		d.proposed[0], d.proposed = proposal{}, d.proposed[1:]
		d.quickest.note(now, now-p.flights[0].requests[0].Arrived)
		holders, crowded := d.holders(p.index), d.gate.crowded(now)
		for i, f := range p.flights {
			d.saved.Add(now, f.requests[0].Bytes())
			outcome := changes.Outcomes[p.index][i]
			if outcome.Problem == nil && !crowded {
				// With the ID's time, this tells the sender how much of its wait is no reason to send less.
				outcome.TimeMs = d.replica.Now().UnixMilli()
			}
			d.land(f, outcome, holders)
		}
	}
}

// Replies returns the answers that are ready.
func (d *Desk) Replies() []Reply {
	d.follow()
	replies := d.replies
	d.replies = nil
	return replies
}

// Abandon answers all that is in the log as unknown.
func (d *Desk) Abandon() {
	for _, p := range d.proposed {
		for _, f := range p.flights {
			d.land(f, apply.Outcome{Problem: problem(wire.Code_CODE_UNKNOWN, "the shard's leader changed while the send was being saved")}, nil)
		}
	}
	d.proposed = nil
}

// follow abandons the flights of a leadership that has ended, since others may fill their indexes.
func (d *Desk) follow() replica.Status {
	status := d.replica.Status()
	term := uint64(0)
	if status.Settled {
		term = status.Term
	}
	if term != d.term || status.Epoch != d.epoch {
		d.term, d.serving = 0, false
		d.Abandon()
	}
	d.epoch, d.term = status.Epoch, term
	return status
}

func (d *Desk) land(f *flight, outcome apply.Outcome, holders []string) {
	name := apply.NameOf(f.Send)
	d.flights[name] = slices.DeleteFunc(d.flights[name], func(other *flight) bool { return other == f })
	if len(d.flights[name]) == 0 {
		delete(d.flights, name)
	}
	d.bytes -= f.requests[0].Bytes()
	for _, request := range f.requests {
		d.reply(request, outcome, holders)
	}
}

func (d *Desk) holders(index uint64) (names []string) {
	for _, seat := range d.replica.Holders(index) {
		names = append(names, d.names[seat])
	}
	return names
}

func problem(code wire.Code, detail string) *wire.Problem {
	return (&wire.Problem{Code: code, Detail: detail}).WithRetry(retryHint)
}

func (d *Desk) fail(request Request, code wire.Code, detail string) {
	d.reply(request, apply.Outcome{Problem: problem(code, detail)}, nil)
}

func (d *Desk) reply(request Request, outcome apply.Outcome, holders []string) {
	ack := &wire.Ack{Problem: outcome.Problem, TimeMs: outcome.TimeMs, Term: d.term}
	if outcome.Problem == nil {
		ack.Id, ack.SavedBy = outcome.ID[:], holders
	} else if leader := d.replica.Status().Leader; leader != replica.Nobody {
		ack.Leader = d.names[leader]
	}
	d.replies = append(d.replies, Reply{request, ack})
}
