package check

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

// checkHeads holds a machine's watchers to "every head is one that was saved, and counts each post within 5 s".
func (c *checker) checkHeads(machine int, heads record.Heads, figures *record.Figures) {
	ledger, broken := c.ledger(heads.Channel), &c.report.Broken
	digest, known, wrong := uint32(0), true, int64(heads.Garbled)
	for seq := range heads.Seqs() {
		if i := ledger.indexAfter(seq - 1); i < len(ledger.entries) && ledger.entries[i].seq == seq {
			digest += record.HeadTerm(seq, ledger.entries[i].time)
		} else {
			known = false
		}
	}
	if known && digest != heads.Digest || !known && c.complete {
		wrong++
	}
	c.count(&broken.Wrong, wrong, "not what was acknowledged: the heads that watchers on machine %d got of channel %q", machine, heads.Channel)
	for _, seq := range slices.Sorted(maps.Keys(heads.Held)) {
		switch until, clock := heads.Held[seq], ledger.firstClockAfter(seq); {
		case clock == record.Never:
		case until == record.Never:
			c.count(&broken.Lost, 1, "lost: a watcher on machine %d ended at seq %d of channel %q, whose head is %d", machine, seq, heads.Channel, ledger.acked)
		case until-clock > record.PromiseMS:
			c.count(&broken.Late, 1, "late: channel %q had a post at %d ms, and %d ms later a watcher on machine %d was still at seq %d",
				heads.Channel, clock, until-clock, machine, seq)
			fallthrough
		case until >= clock:
			figures.Watch.Add((until-clock)*1000, 1)
		}
	}
}

// firstClockAfter returns the earliest start of the 5 s among the acknowledged posts after a seq, or Never.
func (l *ledger) firstClockAfter(seq uint64) int64 {
	first := int64(record.Never)
	for _, e := range l.entries[l.indexAfter(seq):] {
		if e.post != nil {
			first = min(first, clockOf(e.post))
		}
	}
	return first
}
