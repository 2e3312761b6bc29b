package admit

import (
	"maps"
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
	// recent has the writes that the index may lack, oldest first, for each owner of entries about one message or none.
	recent accounts[[]*recentWrite]
}

type recentWrite struct {
	nameHash       string
	clears, failed bool
	// seq is zero until it is saved.
	seq uint64
}

func (w *recentWrite) land(outcome apply.Outcome) {
	if w != nil {
		w.seq, w.failed = outcome.ID.Seq(), outcome.Problem != nil
	}
}

// SetStateLedger must come before the first write to a channel's state.
func (d *Desk) SetStateLedger(ledger apply.StateLedger) {
	d.state = stateWrites{ledger, newAccounts[[]*recentWrite]()}
}

func (sw *stateWrites) recentOf(log string, slot keyed.Slot) *[]*recentWrite {
	return sw.recent.open(strconv.FormatUint(uint64(slot.About.Stamp()), 16) + " " + userIn(slot.Owner, log))
}

// note returns nil for any other kind of send.
func (sw *stateWrites) note(send *wire.Content) *recentWrite {
	if send.Kind != wire.Kind_KIND_STATE {
		return nil
	}
	slot, _ := keyed.SlotOf(send.User, send.Key)
	w, recent := &recentWrite{nameHash: strings.Clone(slot.NameHash), clears: keyed.Clears(send.Payload)}, sw.recentOf(send.Channel, slot)
	*recent = append(*recent, w)
	return w
}

// judgeState decides a write that must not be saved.
func (d *Desk) judgeState(t *ticket, judge apply.Judge) (apply.Outcome, error) {
	send := t.Send.Content
	slot, _ := keyed.SlotOf(send.User, send.Key)
	if !t.Renews.IsZero() {
		return d.judgeRenewal(send.Channel, slot, t.Renews)
	}
	// Another seat may have applied a later message first. Only the log can tell then.
	if slot.About.Stamp() <= chain.Stamp(d.log.Progress().Stamp) {
		if message, outcome, err := judge.Subject(send); err != nil || outcome.Decided() {
			return outcome, err
		} else if message != nil && message.Erased() {
			return invalid("the message has been deleted"), nil
		}
	}
	switch fits, err := d.state.fits(send, slot); {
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
func (sw *stateWrites) fits(send *wire.Content, slot keyed.Slot) (bool, error) {
	recent := sw.recentOf(send.Channel, slot)
	forgetIndexed := func(held apply.Holding) {
		*recent = slices.DeleteFunc(*recent, func(w *recentWrite) bool { return w.failed || w.seq != 0 && w.seq <= held.Through })
	}
	held, err := sw.ledger.Holding(send.Channel, slot, nil)
	if forgetIndexed(held); err != nil || held.Count+len(*recent) < slot.Limit() || keyed.Clears(send.Payload) {
		return true, err
	}
	asked := map[string]bool{slot.NameHash: true}
	for _, w := range *recent {
		asked[w.nameHash] = true
	}
	if held, err = sw.ledger.Holding(send.Channel, slot, slices.Collect(maps.Keys(asked))); err != nil {
		return false, err
	}
	forgetIndexed(held)
	for _, w := range *recent {
		if had := held.Has[w.nameHash]; had && w.clears {
			held.Count--
		} else if !had && !w.clears {
			held.Count++
		}
		held.Has[w.nameHash] = !w.clears
	}
	return held.Has[slot.NameHash] || held.Count < slot.Limit(), nil
}

// judgeRenewal lets an old value be saved again only if no later write to its entry is in the log.
func (d *Desk) judgeRenewal(log string, slot keyed.Slot, old chain.ID) (apply.Outcome, error) {
	latest, err := d.state.ledger.IsLatest(log, slot, old)
	for name := range d.flights {
		if other, _ := keyed.SlotOf(name.User, name.Key); name.Channel == log && other.Same(slot) {
			latest = false
		}
	}
	if latest || err != nil {
		return apply.Outcome{}, err
	}
	return invalid("the value has been replaced"), nil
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

// shownName is that of a user's or a channel's account, for an operator.
func shownName(account string) string {
	if wire.IsStateLog(account) {
		return wire.ChannelOf(account) + " (state)"
	}
	return account
}
