package store

import (
	"container/heap"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/expiry"
)

const (
	// walkBytes bounds what a walk reads ahead, over all its channels.
	walkBytes = 32 << 20
	// maxSkipped bounds the writes that one answer passes over.
	maxSkipped = 1 << 14
)

// walk merges a shard's channels into the order of their stamps, from at to horizon. The store sorts records by
// channel, so it reads ahead in each. An index by time would cost every post a write: see journal/tail.md.
type walk struct {
	epoch       uint32
	at, horizon chain.Stamp
	// withState is set if it has the state logs too. Those have let go of records after its start, up to trimmed.
	withState bool
	trimmed   chain.Stamp
	// expiry is the last message that retention has removed, if the walk has state. A tail hears of that in its turn, as of a forfeit.
	expiry chain.Stamp
	// ownExpiry is the last that a shorter retention of its channel has removed. That is told in the same way.
	ownExpiry chain.Stamp
	// spared has the channels' own cutoffs when its tail began, and with state the network's too. Another tail may be owed
	// what they have removed.
	spared  expiry.Cutoff
	strands strands
	left    uint64
	held    int
	// rivals were parked when it last was.
	rivals int
	// forfeits are the stamps, in order, through which a force has given up some channel's messages.
	forfeits []chain.Stamp
}

// room is what it may read ahead. Half of parkedBytes is left for the walks' strands.
func (w *walk) room() int { return min(walkBytes, parkedBytes/2/(w.rivals+1)) }

func (w *walk) bytes() int {
	const ownBytes, strandBytes = 64 << 10, 256
	return ownBytes + w.held + len(w.strands)*strandBytes
}

// shed drops what it has read ahead, and returns how much that was.
func (w *walk) shed() (bytes int) {
	if bytes = w.held; bytes > 0 {
		for _, st := range w.strands {
			w.hold(st, chain.Run{})
		}
	}
	return bytes
}

// strand is what a walk has yet to yield of one channel.
type strand struct {
	name    string
	next    chain.ID
	through uint64
	// ahead has the next record, or is empty. It was read at the channel's revision.
	ahead    chain.Run
	revision uint64
}

type strands []*strand

func (s strands) Len() int           { return len(s) }
func (s strands) Less(i, j int) bool { return s[i].next.Stamp() < s[j].next.Stamp() }
func (s strands) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *strands) Push(x any)        { *s = append(*s, x.(*strand)) }

func (s *strands) Pop() any {
	last := (*s)[len(*s)-1]
	(*s)[len(*s)-1], *s = nil, (*s)[:len(*s)-1]
	return last
}

func (w *walk) add(st *strand) {
	w.left += st.through + 1 - st.next.Seq()
	heap.Push(&w.strands, st)
}

func (w *walk) atForfeit() bool {
	return len(w.forfeits) > 0 && (len(w.strands) == 0 || w.strands[0].next.Stamp() > w.forfeits[0])
}

// take returns the next messages, up to the one that reaches a size, or else passes over entries that have expired and says so.
// After an error the walk is spent.
func (w *walk) take(v tailView, size int) (messages []byte, missed missedEntries, err error) {
	const slack = 8 << 10
	messages = make([]byte, 0, min(uint64(size), w.left<<10)+slack)
	withheld := withholding{shard: v.shard}
	for skipped := 0; len(w.strands) > 0 && len(messages) < size && skipped < maxSkipped && !w.atForfeit(); {
		st := w.strands[0]
		seq := st.next.Seq()
		if st.ahead.Len() == 0 || st.revision != v.revision(st.name) {
			if err := w.readAhead(v, st, seq-1); err != nil {
				return nil, missed, err
			}
		}
		record, err := v.shown(st.name, st.ahead.Record(seq), &withheld)
		if err != nil {
			return nil, missed, err
		} else if w.withState && st.next.Stamp() < w.spared.In(st.name) {
			// Nothing would tell its tail of this message's entries.
			record = nil
		}
		if record == nil {
			miss := v.missedIn(st.name, st.ahead.Record(seq), w.spared)
			if miss != missedNone && len(messages) > 0 {
				break
			}
			skipped, missed = skipped+1, max(missed, miss)
		} else if missed != missedNone {
			break
		} else {
			messages = chain.AppendNamed(messages, st.name, record)
		}
		w.at, w.left = st.next.Stamp(), w.left-1
		if err := w.step(v, st); err != nil {
			return nil, missed, err
		}
	}
	if len(w.strands) == 0 && !w.atForfeit() {
		w.at = w.horizon
	}
	return messages, missed, nil
}

// step moves the first strand past its next record.
func (w *walk) step(v tailView, st *strand) error {
	seq := st.next.Seq()
	if seq == st.through {
		w.hold(st, chain.Run{})
		heap.Pop(&w.strands)
		return nil
	}
	if seq == st.ahead.Through() {
		if err := w.readAhead(v, st, seq); err != nil {
			return err
		}
	}
	if st.next = st.ahead.Record(seq + 1).ID(); w.held > w.room() {
		w.hold(st, chain.Run{})
	}
	heap.Fix(&w.strands, 0)
	return nil
}

// readAhead gives each channel an equal part of the room, and a second by what it has left.
func (w *walk) readAhead(v tailView, st *strand, after uint64) error {
	const usualRecordBytes = 1 << 10
	count := uint64(1)
	if w.held <= w.room() {
		room := uint64(w.room()) / usualRecordBytes / 2
		count += room/uint64(len(w.strands)) + room*(st.through-after)/w.left
	}
	run, err := v.shard.page(v.moment, st.name, after, min(after+count, st.through))
	st.revision = v.revision(st.name)
	w.hold(st, run)
	return err
}

func (w *walk) hold(st *strand, run chain.Run) {
	w.held += run.Bytes() - st.ahead.Bytes()
	st.ahead = run
}
