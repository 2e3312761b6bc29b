package admit

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const leastWaitInLine = time.Second

// turn is when a user whom a busy channel has refused was told to come back. New posts take each bit of room as it
// is freed, so without this a repeat gets in only by luck, and a large one never. In its turn it may overdraw a channel
// that is not in debt, and new posts wait until that is paid.
//
// A user who finds the channel in debt gets a place in its line, and keeps that for as long as it follows its hints.
// So where more wait than the channel may carry, they still get in one after another.
type turn struct {
	from, until time.Duration
	// place is when all who were ahead of it in the line have had room, or 0.
	place time.Duration
}

// turnLine is a channel's line. Its places go by a clock of its own, which falls behind whenever one
// finds no room, since what a post will cost is only estimated.
type turnLine struct{ end, behind time.Duration }

func (l turnLine) clock(now time.Duration) time.Duration { return now - l.behind }

// repayment returns how long some buckets need to earn a send's cost.
func repayment(a, b charge) time.Duration {
	return time.Duration(min(max(a.cost/a.rate, b.cost/b.rate), maxHint.Seconds()) * float64(time.Second))
}

// takeTurn returns zero if a send that does not fit may go all the same, and else the wait until its turn.
func (r *rates) takeTurn(now time.Duration, send *wire.Content, line *turnLine, wait, repayment time.Duration, solvent bool) time.Duration {
	t := r.turns.open(userIn(send.User, send.Channel))
	switch {
	case now < t.from || now >= t.until:
		t.place = 0
	case solvent && line.clock(now) >= cmp.Or(t.place, line.end):
		*t = turn{}
		return 0
	case t.place == 0:
		t.place = max(line.end, line.clock(now))
		line.end = t.place + repayment
	case line.clock(now) >= t.place:
		line.behind += repayment
	}
	if t.place != 0 {
		// A large post that came back sooner would count as a flood.
		wait = min(max(t.place-line.clock(now), leastWaitInLine, 4*repayment), maxHint)
	}
	// A hint has whole milliseconds.
	t.from, t.until = now+wait.Truncate(time.Millisecond), now+wait+maxHint
	return wait
}
