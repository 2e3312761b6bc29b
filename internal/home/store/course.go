package store

import (
	"bytes"
	"cmp"
	"container/heap"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A course knows courseStretches ahead over all its channels, and at most trackStretches of one.
const courseStretches, trackStretches = 1 << 19, 256

// leg is some records of one stretch.
type leg struct {
	name           string
	period         period
	first, through uint64
}

// compareLegs gives the order of their keys.
func compareLegs(a, b leg) int {
	if p, q := a.period.in(a.name), b.period.in(b.name); p != q {
		return cmp.Compare(p, q)
	}
	return cmp.Or(len(a.name)-len(b.name), cmp.Compare(a.name, b.name))
}

func (s *Shard) reachesInto(l leg, lower, upper []byte) bool {
	return bytes.Compare(s.recordKey(l.period, l.name, l.through), lower) >= 0 && bytes.Compare(s.recordKey(l.period, l.name, l.first), upper) < 0
}

// track is what a course has left of one channel.
type track struct {
	// leg comes next, and ahead are some of the stretches that follow it.
	leg
	ahead []stretch
	head  apply.Mark
	// previous is the hash before the leg, if hashed is set.
	previous chain.Hash
	hashed   bool
}

type tracks []*track

func (t tracks) Len() int           { return len(t) }
func (t tracks) Less(i, j int) bool { return compareLegs(t[i].leg, t[j].leg) < 0 }
func (t tracks) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *tracks) Push(x any)        { *t = append(*t, x.(*track)) }

func (t *tracks) Pop() any {
	last := (*t)[len(*t)-1]
	(*t)[len(*t)-1], *t = nil, (*t)[:len(*t)-1]
	return last
}

// course goes through some channels' records in the order of their keys, so that a disk works from one end to the other.
// Its cost for each record does not depend on the store's age. It can take hours, so each step may use a later moment.
type course struct {
	shard  *Shard
	tracks tracks
	// skips, unless it is nil, picks legs that are not to be read.
	skips func(leg) bool
	// These are set during a step.
	from               moment
	stretches, records *pebble.Iterator
}

func (c *course) done() bool { return len(c.tracks) == 0 }

// step lets work use the course at one moment.
func (c *course) step(from moment, work func() error) (err error) {
	c.from = from
	if c.stretches, err = from.NewIter(nil); err != nil {
		return err
	}
	defer c.stretches.Close()
	if c.records, err = from.NewIter(nil); err != nil {
		return err
	}
	defer c.records.Close()
	return work()
}

// stepNow holds the database still only for that step.
func (c *course) stepNow(work func() error) error {
	now, err := c.shard.freeze()
	if err != nil {
		return err
	}
	defer now.close()
	return c.step(now, work)
}

// add has the course take in what is kept of a channel after a seq.
func (c *course) add(name string, ch channel, after uint64) error {
	gone := ch.gone.ID.Seq()
	if after = max(after, gone); after >= ch.head.ID.Seq() {
		return nil
	}
	t := &track{leg: leg{name: name, period: everyPeriod, first: after + 1}, head: ch.head, previous: ch.gone.Hash, hashed: after == gone}
	if err := c.findLeg(t); err != nil {
		return err
	} else if t.period == everyPeriod {
		return c.shard.store.events.check(damaged("channel %q lacks seq %d", name, t.first))
	}
	heap.Push(&c.tracks, t)
	return nil
}

// findLeg completes a leg of which only the first seq is known. Retention may have left nothing of it.
func (c *course) findLeg(t *track) (err error) {
	if len(t.ahead) < 2 {
		most := min(max(courseStretches/(len(c.tracks)+1)/8, 2), trackStretches)
		t.ahead, err = c.shard.findStretches(c.stretches, t.name, t.first, most)
	}
	if len(t.ahead) > 0 && t.ahead[0].first <= t.first {
		t.period, t.ahead = t.ahead[0].period, t.ahead[1:]
	}
	if t.through = t.head.ID.Seq(); len(t.ahead) > 0 {
		t.through = min(t.through, max(t.ahead[0].first, t.first)-1)
	}
	return err
}

// pass moves the course past a seq of its next leg.
func (c *course) pass(through uint64) (err error) {
	t := c.tracks[0]
	switch t.first = through + 1; {
	case through >= t.head.ID.Seq():
		heap.Pop(&c.tracks)
	case through >= t.through:
		err = c.findLeg(t)
		heap.Fix(&c.tracks, 0)
	}
	return err
}

// eachLeg spends the course without reading any record.
func (c *course) eachLeg(visit func(leg)) (err error) {
	for err == nil && !c.done() {
		visit(c.tracks[0].leg)
		err = c.pass(c.tracks[0].through)
	}
	return err
}

// read returns the next runs, up to the one that fills a page. After an error, the course goes on behind the leg that had it.
func (c *course) read() (runs []apply.ChannelRun, err error) {
	for size := 0; err == nil && size < chain.RunBytes && !c.done(); {
		t := c.tracks[0]
		var run chain.Run
		run, err = c.readLeg(t)
		through := t.through
		if t.hashed = err == nil && run.Len() > 0; t.hashed {
			runs = append(runs, apply.ChannelRun{Channel: t.name, Run: run})
			size, through, t.previous = size+run.Bytes(), run.Through(), run.Hash()
		}
		err = errors.Join(err, c.pass(through))
	}
	return runs, err
}

func (c *course) readLeg(t *track) (chain.Run, error) {
	if c.skips != nil && c.skips(t.leg) {
		return chain.Run{}, nil
	}
	if run, whole := c.readOn(t); whole {
		return run, nil
	} else if err := c.records.Error(); t.hashed && err != nil {
		return chain.Run{}, c.shard.store.events.check(err)
	}
	return c.readAfresh(t.leg)
}

// readOn goes by what the track remembers. That may be out of date, so it does not judge what it fails to find.
func (c *course) readOn(t *track) (_ chain.Run, whole bool) {
	if !t.hashed {
		return chain.Run{}, false
	}
	// An end that is exact keeps the read out of the next block, and so out of the next table.
	c.records.SetBounds(c.shard.recordKey(t.period, t.name, t.first), c.shard.recordKey(t.period, t.name, t.through+1))
	var records []byte
	var last apply.Mark
	for more := c.records.First(); more; more = len(records) < chain.RunBytes && last.ID.Seq() < t.through && c.records.Next() {
		record, mark, err := decodeRecord(c.records.Value())
		if err != nil {
			return chain.Run{}, false
		}
		if records == nil {
			records = roomForRun(t.through+1-t.first, record)
		}
		records, last = append(records, record...), mark
	}
	run, err := chain.NewRun(t.first-1, t.previous, records)
	return run, err == nil && run.Len() > 0 && run.Hash() == last.Hash && (last.ID.Seq() < t.head.ID.Seq() || last == t.head)
}

// readAfresh reads a page of a leg, or of what retention has left of it.
func (c *course) readAfresh(l leg) (chain.Run, error) {
	ch, err := c.shard.channel(c.from, l.name)
	after := max(l.first-1, ch.gone.ID.Seq())
	if err != nil || after >= l.through {
		return chain.Run{}, err
	}
	run, err := c.shard.page(c.from, l.name, after, l.through)
	if err == nil && run.Through() == ch.head.ID.Seq() && run.Hash() != ch.head.Hash {
		err = c.shard.store.events.check(damaged("the chain of channel %q does not lead to its head", l.name))
	}
	return run, err
}

// roomForRun guesses the size of a page from its first record.
func roomForRun(count uint64, first chain.Record) []byte {
	const slack = 8 << 10
	return make([]byte, 0, min(count*uint64(len(first)+len(first)/32), uint64(chain.RunBytes+max(len(first), slack))))
}
