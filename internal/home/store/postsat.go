package store

import (
	"errors"
	"sync"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A channel keeps only its head's count of posts. The count at a reset's place is that, less the posts that follow it.
const (
	// countedRecords bounds the counting of one request, since any reader can make up a cursor. The next one goes on from there.
	countedRecords = 50_000
	maxRecounts    = 4096
)

// recount is the number of posts between some place and a later one.
type recount struct {
	through chain.ID
	posts   uint64
}

// recounts are the recent ones, by their first place. All readers whom one force has reset share that.
type recounts struct {
	mu     sync.Mutex
	byFrom map[chain.ID]recount
}

func (r *recounts) from(place chain.ID) recount {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.byFrom[place]
}

func (r *recounts) put(place chain.ID, count recount) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byFrom == nil || len(r.byFrom) >= maxRecounts {
		r.byFrom = map[chain.ID]recount{}
	}
	r.byFrom[place] = count
}

// postsAt returns the count up to a seq, or nil if some of what follows has expired or is damaged.
// The finder is undecided if the request's allowance runs out.
func (f *finder) postsAt(seq uint64, allowance *uint64) *uint64 {
	head, shard := f.head.ID.Seq(), f.view.shard
	switch {
	case seq == 0 || f.tally.others == 0:
		return &seq
	case seq == head:
		return new(f.posts())
	case seq < f.gone.ID.Seq() || f.idAt(seq+1).Stamp() < apply.CutoffOf(f.view.Progress).In(f.name):
		return nil
	}
	place := f.idAt(seq)
	count := shard.recounts.from(place)
	if count.through.IsZero() || !f.has(count.through) {
		count = recount{through: place}
	}
	from := count.through.Seq()
	through := min(head, from+*allowance)
	*allowance -= through - from
	err := shard.scanRecords(f.view.moment, f.name, from+1, through, func(value []byte) (bool, error) {
		record, _, err := decodeRecord(value)
		if err == nil && record.CountsAsPost() {
			count.posts++
		}
		return true, err
	})
	if err != nil {
		if !errors.Is(err, ErrRotten) {
			f.err = errors.Join(f.err, err)
		}
		return nil
	}
	count.through, f.undecided = f.idAt(through), f.undecided || through < head
	shard.recounts.put(place, count)
	return new(f.posts() - min(count.posts, f.posts()))
}
