package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

// seqs is the range from after+1 to through. It is empty if through is not past after.
type seqs struct{ after, through uint64 }

func (s seqs) count() int64 { return int64(max(s.through, s.after) - s.after) }

func (s seqs) within(other seqs) seqs {
	return seqs{max(s.after, other.after), min(s.through, other.through)}
}

// including widens the range to hold a seq.
func (s seqs) including(seq uint64) seqs {
	if s.count() == 0 {
		return seqs{seq - 1, seq}
	}
	return seqs{min(s.after, seq-1), max(s.through, seq)}
}

// flaws is how a tape differs from each owed message arriving once and in order.
type flaws struct{ missing, repeated, misordered, wrong int64 }

// inspect compares a tape with the ledger. A hole inside the tape counts even if it is not owed.
func (c *checker) inspect(channel string, tape record.Tape, owed seqs) (found flaws) {
	found.wrong = int64(tape.Garbled)
	var covered []seqs
	var highest uint64
	for _, span := range tape.Spans {
		got := seqs{span.After, span.Through}
		known, agrees := c.ledger(channel).compare(span)
		// Where a record is missing, so are its acknowledgments, and the run has failed already.
		if known && !agrees || !known && c.complete {
			found.wrong++
		}
		var repeated int64
		for _, earlier := range covered {
			repeated += got.within(earlier).count()
		}
		found.repeated += repeated
		found.misordered += got.within(seqs{0, highest}).count() - repeated
		highest = max(highest, got.through)
		covered = union(covered, got)
		owed = owed.including(got.after + 1).including(got.through)
	}
	found.missing = owed.count() - distinct(tape.Spans, owed)
	return found
}

// union adds a range to a sorted list of ranges that do not touch.
func union(ranges []seqs, more seqs) (merged []seqs) {
	ranges = append(ranges, more)
	slices.SortFunc(ranges, func(a, b seqs) int { return cmp.Compare(a.after, b.after) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.after <= merged[last].through {
			merged[last].through = max(merged[last].through, next.through)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// distinct returns how many different seqs of a range the spans hold.
func distinct(spans []record.Span, of seqs) (count int64) {
	var covered []seqs
	for _, span := range spans {
		covered = union(covered, seqs{span.After, span.Through})
	}
	for _, got := range covered {
		count += got.within(of).count()
	}
	return count
}

// checkStream holds a subscription to "each saved message exactly once, in order".
func (c *checker) checkStream(machine int, stream record.SharedStream) {
	ledger := c.ledger(stream.Channel)
	// A subscription cannot escape a message by claiming to have begun after it.
	owed := seqs{min(stream.After, ledger.headAt(stream.From+c.skew)), ledger.acked}
	if stream.Until != record.Never {
		owed.through = ledger.lastDueBy(stream.Until - c.skew)
	}
	// What a slow join passed over is late. Nothing is promised before Subscribe returns.
	var passed seqs
	if stream.Joined != 0 {
		passed = owed.within(seqs{0, min(stream.After, ledger.headAt(stream.Joined+c.skew))})
		owed.after = max(owed.after, passed.through)
	}
	found := c.inspect(stream.Channel, stream.Tape, owed)
	// Its app already holds what lies before its cursor.
	found.repeated += distinct(stream.Spans, seqs{0, stream.After})
	who := fmt.Sprint("every subscriber on machine ", machine)
	if stream.Peer != nil {
		who = fmt.Sprintf("peer %d and %d others", *stream.Peer, stream.Others)
	}
	const where = "%s, channel %q: owed seqs %d to %d, got %s"
	about := []any{who, stream.Channel, owed.after + 1, owed.through, spanList(stream.Spans)}
	broken, peers := &c.report.Broken, int64(1+stream.Others)
	c.count(&broken.Lost, peers*found.missing, "lost: "+where, about...)
	c.count(&broken.Late, peers*passed.count(), "late: %s, channel %q: a join that was due at %d ms passed over seqs %d to %d",
		who, stream.Channel, stream.From, passed.after+1, passed.through)
	c.count(&broken.Duplicated, peers*found.repeated, "duplicated: "+where, about...)
	c.count(&broken.Misordered, peers*found.misordered, "misordered: "+where, about...)
	c.count(&broken.Wrong, peers*found.wrong, "not what was acknowledged: "+where, about...)
}

// checkRead holds a history answer to "every saved message in the range, no gaps or duplicates".
func (c *checker) checkRead(who string, read record.Read) {
	if !read.Answered {
		c.count(&c.report.Broken.Unanswered, 1, "unanswered: %s asked for the history of %q at %d ms", who, read.Channel, read.Asked)
		return
	}
	owed := c.owedTo(read)
	if read.Newest > 0 && owed.count() > 0 {
		if len(read.Spans) > 0 {
			owed.through = max(owed.through, read.Spans[0].Through)
		}
		owed.after = owed.through - min(owed.through, uint64(read.Newest))
	}
	tooMany := read.Newest > 0 && distinct(read.Spans, seqs{0, math.MaxUint64}) > int64(read.Newest)
	if found := c.inspect(read.Channel, read.Tape, owed); found != (flaws{}) || read.CutShort || tooMany {
		c.count(&c.report.Broken.BadHistory, 1, "bad history: %s, channel %q at %d ms: owed seqs %d to %d, got %s: %+v",
			who, read.Channel, read.Asked, owed.after+1, owed.through, spanList(read.Spans), found)
	}
}

// owedTo returns the messages in a query's range that were acknowledged before it was asked, or
// that lie before the time up to which the answer claimed to be complete.
func (c *checker) owedTo(read record.Read) (owed seqs) {
	ledger := c.ledger(read.Channel)
	if read.From == record.Always && read.To >= 0 {
		owed.through = ledger.backlog
	}
	for _, e := range ledger.entries {
		inRange := e.time >= read.From && e.time < read.To
		due := e.time < read.CompleteUntil
		if e.post != nil {
			// The sender's own clock brackets the save, whatever time the bridges put in the ID.
			inRange = inRange || e.post.Tried-groupTimeSlackMS >= read.From && e.post.Acked+groupTimeSlackMS < read.To
			due = due || e.post.Acked+c.skew < read.Asked
		}
		if inRange && due {
			owed = owed.including(e.seq)
		}
	}
	return owed
}
