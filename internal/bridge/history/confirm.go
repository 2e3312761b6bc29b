package history

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// viewTime is how long a read sends pages on a home's word that nothing in their channel has been deleted since they were loaded.
// That is for deletions of which the bridge does not hear, as it neither follows the channel nor is its seat.
const viewTime = 2 * time.Second

var errDeleted = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a message may have been deleted since the read began")

// word is a home's latest on a view: what had become of it by then.
type word struct {
	cameAt time.Time
	now    View
}

func (a *answer) wordOn(view View) word {
	if w, asked := a.words[view]; asked {
		return w
	}
	return word{a.locatedAt, view}
}

func (a *answer) lapsed(view View) bool { return time.Since(a.wordOn(view).cameAt) >= viewTime }

func (a *answer) doubts(view View) bool { return a.lapsed(view) || a.wordOn(view).now != view }

// askAgain asks about some views and all that are still to come, so that a read of many channels needs one round.
func (a *answer) askAgain(ctx context.Context, views []View) {
	all := map[View]bool{a.inHand: true}
	for _, view := range views {
		all[view] = true
	}
	for _, next := range a.ranges.left {
		all[next.View] = true
	}
	asked, queries := slices.Collect(maps.Keys(all)), make([]*wire.Query, len(all))
	for i, view := range asked {
		queries[i] = &wire.Query{Channel: view.Channel, Limit: new(uint64(0)), Newest: true}
	}
	a.words = make(map[View]word, len(asked))
	for i, span := range a.cache.home.Locate(ctx, queries) {
		if span.Problem == nil {
			a.words[asked[i]] = word{time.Now(), View{asked[i].Channel, span.Epoch, span.Via, span.Revision}}
		}
	}
}

// confirm sees whether the views of some pages still hold. If one does not, the read ends, and the peer goes on from
// its cursor. A channel's first pages, and the rest of a sliced write, are brought up to date instead,
// or steady deletions could end every attempt.
func (a *answer) confirm(ctx context.Context, views []View, pages []*gathered) *wire.Problem {
	if slices.ContainsFunc(views, a.lapsed) {
		a.askAgain(ctx, views)
	}
	for _, was := range views {
		switch w, answered := a.words[was]; {
		case w.now == was:
		case !answered || w.now.Epoch != was.Epoch || w.now.Via != was.Via || a.begun[was.Channel] && !pages[0].begun:
			return errDeleted
		default:
			if problem := a.refresh(ctx, pages, was, w.now); problem != nil {
				return problem
			}
		}
	}
	return nil
}

// refresh erases in the pages of one view what a later view has erased.
func (a *answer) refresh(ctx context.Context, pages []*gathered, was, now View) *wire.Problem {
	for _, page := range pages {
		var erased []chain.ID
		for after := page.run.After(); page.View == was && after < page.run.Through(); {
			fresh, problem := a.cache.get(ctx, piece{View: now, after: after, through: page.run.Through()})
			if problem != nil {
				return problem
			}
			for ; after < fresh.Through(); after++ {
				if record := fresh.Record(after + 1); record.Erased() {
					erased = append(erased, record.ID())
				}
			}
		}
		page.erase(erased)
	}
	return nil
}
