package admit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/intake"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// maxCopies bounds the attempts that wait on one proposal.
	maxCopies = 32
	// diskHint is short, so that a post that was refused just before space was freed is still on time.
	diskHint = 2 * time.Second
	// grantGrace covers an attempt's way from the bridge that has judged its grant.
	grantGrace = time.Second
	// vouchLag is how far committed time may trail before a reused key costs an empty entry.
	vouchLag = 250 * time.Millisecond
)

// flight is a send in the log that has not been applied, with every attempt that waits on it.
type flight struct {
	*wire.Content
	tickets   []*ticket
	inReserve bool
	// target names the message that it deletes, if the leader has found that.
	target apply.Name
	write  *recentWrite
}

type proposal struct {
	index   uint64
	flights []*flight
	at      time.Duration
	// ahead is the bytes that the log held unapplied, with these.
	ahead int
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

// checkGrantEnd turns away an attempt whose bridge has missed the grant's end, as it does if it was paused with its clocks.
// That may be this very bridge, so only the time at which the shard would log the attempt can tell.
func (d *Desk) checkGrantEnd(send *wire.Send) *wire.Problem {
	untilMs := send.Warrant.GetUntilMs()
	if untilMs == 0 || d.log.Trusted().UnixMilli()-(d.skew+grantGrace).Milliseconds() <= untilMs {
		return nil
	}
	return problem(wire.Code_CODE_UNAVAILABLE, "the grant has ended, which its bridge had not noticed")
}

// take answers a ticket whose turn has come, adds it to a flight, or returns a new flight for it.
func (d *Desk) take(t *ticket, judge apply.Judge) (*flight, error) {
	send, name := t.Send.Content, apply.NameOf(t.Send.Content)
	if foreign := (apply.Outcome{Problem: cmp.Or(CheckEpoch(t.Send, d.epoch), checkTerm(t.Send, d.term), d.checkGrantEnd(t.Send))}); foreign.Decided() {
		d.answer(t, foreign, nil)
		return nil, nil
	}
	if f := d.inFlight(name, send.Salt); f != nil && f.Kind == send.Kind && bytes.Equal(f.Payload, send.Payload) {
		d.join(f, t)
		return nil, nil
	}
	if late := d.lateness.Judge(d.now, judge.Now.UnixMilli(), d.skew, t.Send); late != nil {
		d.answer(t, apply.Outcome{Problem: late.Problem, TimeMs: late.TimeMs}, nil)
		return nil, nil
	}
	outcome, err := d.judgeKey(send, judge)
	if err == nil && !outcome.Decided() && len(t.Send.FormerId) > 0 {
		outcome.Problem = wire.Problemf(wire.Code_CODE_INVALID, "only `shardline network recover` brings back a post that a force has left behind")
	}
	if err == nil && !outcome.Decided() {
		outcome.Problem = checkOutlived(t.Send, judge.Cutoff)
	}
	var target apply.Name
	if err == nil && !outcome.Decided() && send.Deletes() {
		outcome, target, err = d.judgeDeletion(send, judge)
	}
	if f := d.deleting[target]; f != nil {
		d.join(f, t)
		return nil, nil
	}
	if outcome.Decided() {
		// The record's index is not kept, but whoever holds all that is committed holds it.
		d.answer(t, outcome, d.holders(d.log.Committed()))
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
		outcome.Problem = intake.CheckLevel(d.log.Progress().Level, send)
	}
	var write *recentWrite
	if !outcome.Decided() && send.Kind == wire.Kind_KIND_STATE {
		if write, outcome, err = d.judgeState(t, judge); err != nil {
			return nil, err
		} else if outcome.Problem.GetCode() == wire.Code_CODE_INVALID {
			outcome.TimeMs = d.vouch(judge.Now)
		}
	}
	if !outcome.Decided() {
		outcome = d.boots.overtaken(t.Send, judge.Now)
	}
	if !outcome.Decided() {
		outcome = d.charge(t)
	}
	if outcome.Decided() {
		d.answer(t, outcome, nil)
		return nil, nil
	}
	// The charge has paid for these look-ups.
	if answered, err := d.answerIfOvertaken(t, judge); answered || err != nil {
		return nil, err
	}
	return d.launch(t, target, write, judge.Now), nil
}

// judgeKey decides an attempt whose send key is in use.
func (d *Desk) judgeKey(send *wire.Content, judge apply.Judge) (apply.Outcome, error) {
	// A deletion is a repeat only if it names the same ID as the record does.
	if send.Deletes() {
		if err := judge.FollowAliases(send, d.log.Progress().Ends); err != nil {
			return apply.Outcome{}, err
		}
	}
	outcome, err := judge.UsedKey(send)
	// A deleted message may have been this very send, so nothing shows that its other attempts were not saved.
	if outcome.Problem.GetCode() == wire.Code_CODE_KEY_REUSED && len(outcome.Problem.Deleted) == 0 {
		outcome.TimeMs = d.vouch(judge.Now)
	}
	return outcome, err
}

// vouch returns the time for a problem that may pass. The sender may ask until that time has passed a lost
// attempt's, and in a quiet shard nothing else moves it.
func (d *Desk) vouch(now chain.Stamp) int64 {
	d.log.WantTime(now.UnixMilli() - vouchLag.Milliseconds())
	return d.unsavedThroughMs()
}

func (d *Desk) join(f *flight, t *ticket) {
	if len(f.tickets) == maxCopies {
		d.fail(t, wire.Code_CODE_UNKNOWN, "the send is still being saved")
		return
	}
	// One payload in memory serves them all.
	t.Send.Content.Payload, f.tickets = f.Payload, append(f.tickets, t)
}

func (d *Desk) launch(t *ticket, target apply.Name, write *recentWrite, now chain.Stamp) *flight {
	send, name := t.Send.Content, apply.NameOf(t.Send.Content)
	f := &flight{Content: send, tickets: []*ticket{t}, inReserve: d.logBytes >= d.budgetFor(t.user), target: target, write: write}
	d.state.note(send.Channel, write)
	if !target.ID.IsZero() {
		d.deleting[target] = f
	}
	if boot, young := apply.BootOf(send, now); young {
		d.boots.note(boot)
	}
	if f.inReserve {
		d.reserveBytes += send.HeldBytes()
	}
	d.flights[name], d.logBytes = append(d.flights[name], f), d.logBytes+send.HeldBytes()
	return f
}

// charge counts a send that is about to enter the log, unless it is over one of the map's limits.
func (d *Desk) charge(t *ticket) apply.Outcome {
	if d.log.Full(t.Send.Content.Deletes()) {
		refusal := wire.Problemf(wire.Code_CODE_DISK_FULL, "the channel's bridges are short of disk").WithRetry(diskHint)
		return apply.Outcome{Problem: refusal, TimeMs: d.unsavedThroughMs()}
	}
	c, favour := d.channels.open(t.Send.Content.Channel), d.queue.favour(d.queue.standing(d.now, t.user, t.Send.InDoubt))
	if !t.Paid {
		if refusal := d.rates.admit(d.now, t.Send, t.user, c, favour); refusal != nil {
			return apply.Outcome{Problem: refusal, TimeMs: d.unsavedThroughMs()}
		}
	}
	d.queue.charge(d.now, t.user, t.Bytes())
	c.use.add(d.now, t.Bytes())
	return apply.Outcome{}
}

// unsavedThroughMs returns a time up to which a send that the ledger lacks has not been saved. It
// is committed time, so it holds even if this leader has been deposed.
func (d *Desk) unsavedThroughMs() int64 {
	progress := d.log.Progress()
	through := chain.Stamp(progress.Stamp).UnixMilli()
	if through-apply.CutoffOf(progress).Latest().UnixMilli() < apply.MaxLifetime.Milliseconds() {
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
	sends := make([]*wire.Content, len(batch))
	for i, f := range batch {
		sends[i] = f.Content
	}
	index, err := d.log.Propose(sends)
	if err == nil {
		d.gathering.proposed(d.now)
		d.proposed = append(d.proposed, proposal{index, batch, d.now, d.logBytes})
		return
	}
	for _, f := range batch {
		d.land(f, apply.Outcome{Problem: problem(wire.Code_CODE_UNAVAILABLE, "the log took no proposal")}, nil)
	}
}

// Applied answers the attempts in entries that the log has just been told are applied.
func (d *Desk) Applied(now time.Duration, changes *apply.Changes) {
	d.now = now
	d.boots.learn(changes)
	if d.follow(); !d.serving {
		d.learnUse(changes.Runs)
	}
	for len(d.proposed) > 0 && d.proposed[0].index <= changes.Progress.Index {
		p, before := d.proposed[0], d.logBytes
		d.proposed[0], d.proposed = proposal{}, d.proposed[1:]
		holders := d.holders(p.index)
		for i, f := range p.flights {
			d.land(f, changes.Outcomes[p.index][i], holders)
		}
		d.budget.applied(now, now-p.at, before-d.logBytes, p.ahead)
	}
}

// learnUse keeps a follower's accounts, so that it knows the floods if it comes to lead.
func (d *Desk) learnUse(runs []apply.ChannelRun) {
	d.rates.weather.Learn(d.now)
	for _, saved := range runs {
		c := d.channels.open(saved.Channel)
		for seq := saved.Run.After() + 1; seq <= saved.Run.Through(); seq++ {
			record := saved.Run.Record(seq)
			user := string(record.User())
			bytes := (&wire.Content{Payload: record.Payload()}).HeldBytes()
			u := d.users.open(accountOf(user, saved.Channel))
			d.queue.charge(d.now, u, bytes)
			d.rates.learnPost(d.now, user, saved.Channel, bytes, u, c, record.Kind())
		}
	}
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
	status := d.log.Status()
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
	name := apply.NameOf(f.Content)
	d.flights[name] = slices.DeleteFunc(d.flights[name], func(other *flight) bool { return other == f })
	if len(d.flights[name]) == 0 {
		delete(d.flights, name)
	}
	delete(d.deleting, f.target)
	f.write.land(outcome)
	if d.logBytes -= f.HeldBytes(); f.inReserve {
		d.reserveBytes -= f.HeldBytes()
	}
	for _, t := range f.tickets {
		d.answer(t, outcome, holders)
	}
}

func (d *Desk) holders(index uint64) (names []string) {
	for _, seat := range d.log.Holders(index) {
		names = append(names, d.names[seat])
	}
	return names
}
