package store

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"
)

type shardPeriod struct {
	shard  uint32
	period period
}

func (a shardPeriod) compare(b shardPeriod) int {
	return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.period, b.period))
}

func (a shardPeriod) hasPosts() bool { return a.period == everyPeriod || a.period&statePeriods == 0 }

// purgeQueue says why a period of state is to be rewritten.
type purgeQueue int

const (
	// withdrawnValues is for the values of an entry that has been cleared or erased, or whose message has gone.
	withdrawnValues purgeQueue = iota
	replacedValues
	purgeQueues
)

// ending tells of a value that has been erased.
type ending struct {
	entry  uint64
	period period
	how    purgeQueue
}

var entrySeed = maphash.MakeSeed()

func hashEntry(key []byte) uint64 { return maphash.Bytes(entrySeed, key) }

// purgeOrder decides which periods a purge rewrites first. Read markers can leave a replaced value in nearly every period, and
// to rewrite those can take an hour. So posts go first, and then each queue of state has a turn.
//
// It lives in memory, and only orders the work. What it does not know of, as after a start, still has its note of residue,
// and queues as replaced. See journal/purge-order.md.
type purgeOrder struct {
	mutex sync.Mutex
	// steps counts those of the index that it has heard of.
	steps   uint64
	waiting map[uint32]map[period]*endedIn
	// resume is where each queue's last turn ended. Only the purge uses it.
	resume [purgeQueues]shardPeriod
}

// endedIn has the latest step that withdrew a value of a period, and that replaced each entry's.
type endedIn struct {
	withdrawn uint64
	replaced  map[uint64]uint64
}

// hear takes a step's endings once they are committed. A withdrawal takes the entry's earlier values along.
func (o *purgeOrder) hear(shard uint32, endings []ending) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.steps++; o.waiting == nil {
		o.waiting = map[uint32]map[period]*endedIn{}
	}
	if o.waiting[shard] == nil {
		o.waiting[shard] = map[period]*endedIn{}
	}
	periods := o.waiting[shard]
	for _, e := range endings {
		if periods[e.period] == nil {
			periods[e.period] = &endedIn{replaced: map[uint64]uint64{}}
		}
		if e.how == replacedValues {
			periods[e.period].replaced[e.entry] = o.steps
			continue
		}
		for p, ended := range periods {
			if p == e.period || ended.replaced[e.entry] != 0 {
				ended.withdrawn = o.steps
			}
		}
	}
}

func (o *purgeOrder) stepsSoFar() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.steps
}

// forget drops what it heard through some step about the periods that are clean now.
func (o *purgeOrder) forget(through uint64, clean func(shardPeriod) bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for shard, periods := range o.waiting {
		for p, ended := range periods {
			if !clean(shardPeriod{shard, p}) {
				continue
			}
			maps.DeleteFunc(ended.replaced, func(_, step uint64) bool { return step <= through })
			if ended.withdrawn <= through {
				ended.withdrawn = 0
			}
			if ended.withdrawn == 0 && len(ended.replaced) == 0 {
				delete(periods, p)
			}
		}
	}
}

func (o *purgeOrder) queueOf(at shardPeriod) purgeQueue {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if ended := o.waiting[at.shard][at.period]; ended != nil && ended.withdrawn != 0 {
		return withdrawnValues
	}
	return replacedValues
}

// take visits all periods of posts, and then each queue for a turn, or whole if that is zero. A queue goes on where its last
// turn ended, so periods that are due again and again starve no others. It reports whether a queue has yet to reach its end.
func (o *purgeOrder) take(due []shardPeriod, turn time.Duration, visit func(shardPeriod)) (unfinished bool) {
	slices.SortFunc(due, shardPeriod.compare)
	var queues [purgeQueues][]shardPeriod
	for _, at := range due {
		if at.hasPosts() {
			visit(at)
		} else if queue := o.queueOf(at); turn == 0 || at.compare(o.resume[queue]) >= 0 {
			queues[queue] = append(queues[queue], at)
		}
	}
	for queue, periods := range queues {
		began := time.Now()
		o.resume[queue] = shardPeriod{}
		for i, at := range periods {
			if i > 0 && turn != 0 && time.Since(began) >= turn {
				o.resume[queue], unfinished = at, true
				break
			}
			visit(at)
		}
	}
	return unfinished
}
