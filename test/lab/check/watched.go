package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shardline/shardline/test/lab/record"
)

const wrongHeads = "not what was acknowledged: the heads that watchers on machine %d got of channel %q: %s"

// checkHeadTimes holds a machine's watchers to "every head is one that was saved".
func (c *checker) checkHeadTimes(machine int, all []record.Heads) {
	wrong, digest, known, first := &c.report.Broken.Wrong, uint32(0), true, 0
	for place, heads := range all {
		ledger := c.ledger(heads.Channel)
		for seq := range heads.Seqs() {
			if i := ledger.indexAfter(seq - 1); i < len(ledger.entries) && ledger.entries[i].seq == seq {
				digest += record.HeadTerm(seq, ledger.entries[i].time)
				continue
			}
			if known = false; c.complete {
				c.count(wrong, 1, wrongHeads, machine, heads.Channel, "one has the seq of no post")
			}
			break
		}
		if heads.Carried {
			continue
		}
		if known && digest != heads.Digest {
			flaw := "one has another time than its post"
			if first < place {
				flaw += fmt.Sprintf(", in this channel or another from %q on", all[first].Channel)
			}
			c.count(wrong, 1, wrongHeads, machine, heads.Channel, flaw)
		}
		digest, known, first = 0, true, place+1
	}
}

// checkHeads holds them to "each post is counted within 5 s".
func (c *checker) checkHeads(machine int, heads record.Heads, figures *record.Figures) {
	ledger, broken := c.ledger(heads.Channel), &c.report.Broken
	c.count(&broken.Wrong, int64(heads.Garbled), wrongHeads, machine, heads.Channel, heads.Flaw)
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
