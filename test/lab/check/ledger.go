package check

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/test/lab/record"
)

// ledger is what a channel must hold, built from its senders' acknowledgments alone.
type ledger struct {
	backlog uint64
	// entries follow the backlog, in order of seq.
	entries []entry
	// acked is the highest seq that a sender was told of, and lastAck when the last heard.
	acked   uint64
	lastAck int64
	// sums[i] is the digest of entries[:i], and entries[i] was saved no sooner than notBefore[i].
	sums      []uint32
	notBefore []int64
}

type entry struct {
	seq  uint64
	mark record.Mark
	time int64
	// post is nil for a message whose sender never heard that it was saved.
	post *record.Post
}

// seal orders the entries, and returns how many seqs were given twice or to nothing that was sent.
func (l *ledger) seal() (twice, unexplained int64) {
	slices.SortStableFunc(l.entries, func(a, b entry) int { return cmp.Compare(a.seq, b.seq) })
	all := len(l.entries)
	l.entries = slices.CompactFunc(l.entries, func(a, b entry) bool { return a.seq == b.seq })
	l.entries = l.entries[l.indexAfter(l.backlog):]
	l.acked, l.sums = l.backlog, []uint32{0}
	head, latest := l.backlog, int64(record.Always)
	for _, e := range l.entries {
		if head = e.seq; e.post != nil {
			l.acked, l.lastAck, latest = e.seq, max(l.lastAck, e.post.Acked), max(latest, e.post.Tried)
		}
		l.sums = append(l.sums, l.sums[len(l.sums)-1]+e.mark.Term(e.seq))
		latest = max(latest, e.time-groupTimeSlackMS)
		l.notBefore = append(l.notBefore, latest)
	}
	return int64(all - len(l.entries)), int64(head-l.backlog) - int64(len(l.entries))
}

func (l *ledger) indexAfter(seq uint64) int {
	return sort.Search(len(l.entries), func(i int) bool { return l.entries[i].seq > seq })
}

// post returns the acknowledged post with a seq, or nil.
func (l *ledger) post(seq uint64) *record.Post {
	if i := l.indexAfter(seq - 1); i < len(l.entries) && l.entries[i].seq == seq {
		return l.entries[i].post
	}
	return nil
}

// compare reports whether every seq in a span is accounted for, and if so whether the digest agrees.
func (l *ledger) compare(span record.Span) (known, agrees bool) {
	first, end := l.indexAfter(span.After), l.indexAfter(span.Through)
	if uint64(end-first) != max(span.Through, l.backlog)-max(span.After, l.backlog) {
		return false, false
	}
	return true, l.sums[end]-l.sums[first] == span.Digest
}

// headAt returns the highest seq that can have been saved by a time. It has no limit after the last post.
func (l *ledger) headAt(time int64) uint64 {
	if i := sort.Search(len(l.entries), func(i int) bool { return l.notBefore[i] > time }); i < len(l.entries) {
		return l.entries[i].seq - 1
	}
	return math.MaxUint64
}

// lastDueBy returns the highest seq whose 5 s had run out by a time, or 0.
func (l *ledger) lastDueBy(time int64) uint64 {
	for _, e := range slices.Backward(l.entries) {
		if e.post != nil && max(e.post.Clock+record.PromiseMS, e.post.Acked) < time {
			return e.seq
		}
	}
	return 0
}
