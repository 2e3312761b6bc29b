package store

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// logOrder gives logged sends the stamps that they got if all but the repeats were saved.
// An attempt can fail and an entry can be missing, so its records count only if a hash proves them.
type logOrder struct {
	entries map[logPlace][]loggedSend
	// stamped has each wanted channel's sends in their order, once the first guess has been made.
	stamped map[string][]loggedSend
}

type logPlace struct {
	stamp chain.Stamp
	key   string
}

// loggedSend is zero if its channel is not wanted.
type loggedSend struct {
	channel string
	record  chain.Record
	stamp   chain.Stamp
}

func (o *logOrder) add(at logPlace, sends iter.Seq2[string, chain.Record], wanted holeSet) {
	var entry []loggedSend
	for channel, record := range sends {
		if entry = append(entry, loggedSend{}); wanted[channel] != nil {
			entry[len(entry)-1] = loggedSend{channel: strings.Clone(channel), record: record}
		}
	}
	// Another source may have had the text that a purge has blanked in this one.
	for i, had := range o.entries[at] {
		if i < len(entry) && had.record != nil && !blanked(had.record) {
			entry[i] = had
		}
	}
	o.entries[at] = entry
}

func (o *logOrder) stampAll() {
	o.stamped = map[string][]loggedSend{}
	seen, now := map[apply.Name]bool{}, chain.Stamp(0)
	inOrder := func(a, b logPlace) int { return cmp.Or(cmp.Compare(a.stamp, b.stamp), cmp.Compare(a.key, b.key)) }
	for _, at := range slices.SortedFunc(maps.Keys(o.entries), inOrder) {
		now = max(now, at.stamp)
		for _, send := range o.entries[at] {
			if send.record == nil {
				now++
			} else if name := apply.NameOfRecord(send.channel, send.record); !seen[name] {
				now++
				send.stamp, seen[name] = now, true
				o.stamped[send.channel] = append(o.stamped[send.channel], send)
			}
		}
	}
}

// guess returns records for a hole, which lies after one ID and in the epoch of another.
func (o *logOrder) guess(h Hole, after, next chain.ID) Gleaned {
	if o.stamped == nil {
		o.stampAll()
	}
	sends, guessed := o.stamped[h.name], Gleaned{}
	sends = sends[sort.Search(len(sends), func(i int) bool { return sends[i].stamp > after.Stamp() }):]
	for i, send := range sends[:min(uint64(len(sends)), h.through+1-h.first)] {
		seq := h.first + uint64(i)
		guessed[slot{h.name, seq}] = chain.AppendWithID(nil, send.record, chain.NewID(send.stamp, next.Shard(), next.Epoch(), seq))
	}
	return guessed
}
