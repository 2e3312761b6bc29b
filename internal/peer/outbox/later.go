package outbox

import (
	"slices"

	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// earlierRunMs is how long after a run's first attempt one of an earlier run can be saved.
const earlierRunMs = 30_000

// later returns the writes that an attempt must not be saved behind. If there are more, it only looks these up. They
// are the first and the last, since a cut lets through those before it or those after it.
func (t *try) later() (_ []*write, more bool) {
	from, _ := t.entry.placeOf(t.number + 1)
	later := t.entry.maybeSaved[from:]
	if len(later) <= keyed.MaxLater {
		return later, false
	}
	return slices.Concat(later[:keyed.MaxLater/2], later[len(later)-keyed.MaxLater/2:]), true
}

func (t *try) order() *wire.WriteOrder {
	later, more := t.later()
	order := &wire.WriteOrder{More: more}
	for _, w := range later {
		order.Later = append(order.Later, &wire.LaterWrite{Key: w.key, Salts: w.salts})
	}
	return order
}

// noteAttempt returns the order of an attempt, in a run whose first was made at beganMs.
func (t *try) noteAttempt(made *attempt, beganMs int64) *wire.WriteOrder {
	if t == nil {
		return nil
	}
	t.expiresMs = max(t.expiresMs, made.expiresMs)
	later, more := t.later()
	if more {
		made.looksUp, t.entry.lapsesMs = later, max(t.entry.lapsesMs, beganMs+earlierRunMs)
	}
	return t.order()
}

// ruleOut ends the doubt about some writes that were unsaved at a time, if all their attempts had lapsed by then.
func (t *try) ruleOut(unsaved []*write, atMs int64) {
	if len(unsaved) > 0 && atMs > t.entry.lapsesMs {
		e := t.entry
		e.maybeSaved = slices.DeleteFunc(e.maybeSaved, func(w *write) bool { return w.number != e.savedThrough && slices.Contains(unsaved, w) })
	}
}
