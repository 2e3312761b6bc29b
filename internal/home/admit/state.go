package admit

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// stateWrites judges writes to channels' state before the log. The index of entries lags the log, and each seat's by another
// amount, so applying an entry cannot ask it. The leader asks its own, and adds what it has logged since.
type stateWrites struct {
	ledger apply.StateLedger
	recent accounts[recentWrites]
}

// SetStateLedger must come before the first write to a channel's state.
func (d *Desk) SetStateLedger(ledger apply.StateLedger) {
	d.state = stateWrites{ledger, newAccounts[recentWrites]()}
}

func (sw *stateWrites) recentOf(log string, slot keyed.Slot) *recentWrites {
	return sw.recent.open(strconv.FormatUint(uint64(slot.About.Stamp()), 16) + " " + userIn(slot.Owner, log))
}

// note takes nil for any other kind of send.
func (sw *stateWrites) note(log string, w *recentWrite) {
	if w != nil {
		sw.recentOf(log, w.slot).add(w)
	}
}

// judgeState decides a write that must not be saved. It returns any other as it is to be noted.
func (d *Desk) judgeState(t *ticket, judge apply.Judge) (_ *recentWrite, outcome apply.Outcome, err error) {
	send := t.Send.Content
	slot, _ := keyed.SlotOf(strings.Clone(send.User), strings.Clone(send.Key))
	if !slot.About.IsZero() {
		slot.About, outcome, err = d.judgeSubject(send.Channel, slot.About, judge)
	}
	write := &recentWrite{slot: slot, clears: keyed.Clears(send.Payload)}
	switch {
	case err != nil || outcome.Decided() && !t.Renews:
	case len(send.FirstId) > 0:
		outcome, err = d.judgeOldWrite(t, write, judge)
	default:
		outcome, err = d.state.judgeRoom(send.Channel, write)
	}
	return write, outcome, err
}

// judgeSubject decides a write about a message that the channel does not show. It also returns that message's present ID.
func (d *Desk) judgeSubject(log string, about chain.ID, judge apply.Judge) (chain.ID, apply.Outcome, error) {
	progress := d.log.Progress()
	message, err := judge.Subject(log, about, progress.Ends)
	switch aheadMs := about.Stamp().UnixMilli() - judge.Now.UnixMilli(); {
	case err != nil:
		return about, apply.Outcome{}, err
	case message == nil && about.Stamp() > chain.Stamp(progress.Stamp) && aheadMs < time.Second.Milliseconds():
		// Another seat may have applied the message first.
		d.log.WantTime(about.Stamp().UnixMilli() + 1)
		return about, apply.Outcome{Problem: problem(wire.Code_CODE_UNAVAILABLE, "the leader has yet to reach that message's time")}, nil
	case message == nil:
		return about, invalid("the channel keeps no message with that ID"), nil
	case message.Erased():
		return about, invalid("the message has been deleted"), nil
	}
	return message.ID(), apply.Outcome{}, nil
}

func (sw *stateWrites) judgeRoom(log string, w *recentWrite) (apply.Outcome, error) {
	slot := w.slot
	switch fits, err := sw.fits(log, w); {
	case fits || err != nil:
		return apply.Outcome{}, err
	case slot.About.IsZero():
		return invalid("the limit of %d entries in one channel has been reached: clear one first", slot.Limit()), nil
	}
	return invalid("the limit of %d entries about one message has been reached: clear one first", slot.Limit()), nil
}

func invalid(format string, args ...any) apply.Outcome {
	return apply.Outcome{Problem: wire.Problemf(wire.Code_CODE_INVALID, format, args...)}
}

// fits reports whether a write leaves its owner within the limit, or adds no entry.
func (sw *stateWrites) fits(log string, w *recentWrite) (bool, error) {
	recent, names := sw.recentOf(log, w.slot), []string(nil)
	if recent.byName != nil {
		names = []string{w.slot.NameHash}
	}
	held, err := sw.ledger.Holding(log, w.slot, names)
	if err != nil {
		return false, err
	}
	if recent.forget(held.Through); recent.byName == nil {
		if held.Count+len(recent.all) < w.slot.Limit() {
			return true, nil
		}
		if held, err = sw.ledger.Holding(log, w.slot, append(recent.names(), w.slot.NameHash)); err != nil {
			return false, err
		}
		recent.forget(held.Through)
		recent.countExactly(held.Has)
	}
	w.indexed = held.Has[w.slot.NameHash]
	return w.clears || recent.exists(w) || held.Count+recent.added < w.slot.Limit(), nil
}

// judgeOldWrite lets a write be saved again, for a trim or after a force, only if no later one has changed its entry.
// So the order of the log is always that of each entry's first IDs.
func (d *Desk) judgeOldWrite(t *ticket, write *recentWrite, judge apply.Judge) (apply.Outcome, error) {
	slot, log, first := write.slot, t.Send.Content.Channel, chain.IDFromBytes(t.Send.Content.FirstId)
	latest, known, err := d.state.ledger.LatestWrite(log, slot)
	write.indexed = !latest.IsZero()
	inFlight := slices.ContainsFunc(d.state.recentOf(log, slot).all, func(w *recentWrite) bool {
		return w.seq == 0 && !w.failed && w.slot.Same(slot)
	})
	if err != nil {
		return apply.Outcome{}, err
	} else if !known || inFlight {
		return apply.Outcome{Problem: problem(wire.Code_CODE_UNAVAILABLE, "the entry is being written")}, nil
	}
	outdated := latest != first
	if !t.Renews {
		outdated, err = judge.Cleared(log, slot, first)
		outdated = outdated && !keyed.Clears(t.Send.Content.Payload) || latest.Stamp() >= first.Stamp()
	}
	if outdated {
		return invalid("a later write has replaced or cleared the value"), nil
	}
	return apply.Outcome{}, err
}

// admitState is admit for a write to a channel's state. It has the same limits as a post, in buckets of its own,
// so neither holds the other up. No audience counts, since readers get their changes merged.
func (r *rates) admitState(now time.Duration, send *wire.Send, u *user, c *channel, favour float64) *wire.Problem {
	share := 1 - channelReserve*(1-min(favour, r.favourIn(now, send.Content, c)))
	charges := r.charges(&wire.Send{InDoubt: send.InDoubt, Content: &wire.Content{Payload: send.Content.Payload}}, u, c, share)
	for _, charge := range charges {
		if wait := charge.wait(now); wait > 0 {
			return overloaded("in writes to state, "+charge.over, wait)
		}
	}
	for _, charge := range charges {
		charge.spent += charge.cost
	}
	return nil
}

// accountOf keeps a user's writes to state apart from that user's posts, in the rates and in the queue.
func accountOf(user, log string) string {
	if wire.IsStateLog(log) {
		return wire.StateLogPrefix + user
	}
	return user
}
