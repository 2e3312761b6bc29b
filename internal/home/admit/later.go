package admit

import (
	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// answerIfOvertaken keeps the repeat of a write from entering the log behind a later write that it names. All that is
// before it there has been applied or is in flight, and a later write that comes behind it is in its right place.
func (d *Desk) answerIfOvertaken(t *ticket, judge apply.Judge) (answered bool, _ error) {
	send := t.Send.Content
	for _, later := range t.Send.Later() {
		outcome, err := judge.Overtaken(send, later)
		if err != nil {
			return false, err
		}
		if !outcome.Decided() && len(d.flights[apply.Name{Channel: send.Channel, User: send.User, Key: later.Key}]) > 0 {
			outcome.Problem = problem(wire.Code_CODE_OUT_OF_ORDER, "a later write to the entry is being saved")
		}
		if outcome.Decided() {
			d.answer(t, outcome, d.holders(d.log.Committed()))
			return true, nil
		}
	}
	if !t.Send.Order.GetMore() {
		return false, nil
	}
	// The sender asks until this time has passed their attempts', and in a quiet shard nothing else moves it.
	d.log.WantTime(judge.Now.UnixMilli() - vouchLag.Milliseconds())
	none := wire.Problemf(wire.Code_CODE_OUT_OF_ORDER, "later writes to the entry are being looked up").WithRetry(vouchLag)
	none.LaterUnsavedMs = chain.Stamp(d.log.Progress().Stamp).UnixMilli()
	d.answer(t, apply.Outcome{Problem: none}, nil)
	return true, nil
}
