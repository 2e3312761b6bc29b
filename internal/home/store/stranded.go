package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A leader saves a page's posts one after another, and must answer before its link counts as stalled.
const (
	strandedPagePosts = 32
	strandedPageBytes = 256 << 10
)

var errPageFull = errors.New("the page is full")

// Stranded reads the posts of a shard's old copies that a later epoch may lack, each channel's in their order.
type Stranded struct {
	Bridge identity.Key
	// Witnessed is the last entry that the bridge's seat is known to have applied.
	Witnessed replica.Witnessed
	// Terms are what bridges remember of the shard's commits.
	Terms []marks.Mark
	// MayLack goes by the ends of the epochs before Epoch.
	MayLack func(chain.ID) bool
	Epoch   uint32
	// Lacking returns the channels in which that epoch lacks a message up to some marks.
	Lacking func([]*savepb.Mark) ([]string, error)
	// Take gets each page, while nothing of the store is held open.
	Take func([]*savepb.StrandedPost) error
}

// InCopy reads a former seat's data. It fails if that has a damaged table, or is no longer the given copy.
func (r Stranded) InCopy(ctx context.Context, s *Store, number uint32, began replica.Copy) error {
	shard := s.shard(number)
	whole := func() error {
		rots, rotsErr := shard.Rots()
		held, err := s.Copy(number)
		if held != began || slices.ContainsFunc(rots, Rot.HasRecords) {
			return ErrRotten
		}
		return cmp.Or(err, rotsErr)
	}
	take := r.Take
	r.Take = func(page []*savepb.StrandedPost) error {
		if err := whole(); err != nil {
			return err
		}
		return take(page)
	}
	return cmp.Or(r.read(ctx, shard, shard.Tombstones), whole())
}

// InAsides reads what is sound in each folder of damaged data, the earliest copy first.
func (r Stranded) InAsides(ctx context.Context, s *Store, m *netmap.Map, number uint32) error {
	live, mayLack := s.shard(number), r.MayLack
	r.MayLack = func(id chain.ID) bool { return id.Epoch() < m.Shards[number].Epoch && mayLack(id) }
	all, err := live.allRemains(ctx, m)
	if err != nil {
		return err
	}
	slices.SortFunc(all, func(a, b *remains) int { return cmp.Compare(a.newest, b.newest) })
	for _, found := range all {
		if found.newest == 0 || found.whole == 0 && found.newest == 1 {
			continue // It has only heads, or another shard's log shared a table with this one's.
		}
		err := live.withRemains(ctx, m, found, func(scratch *Shard) error {
			epoch, _, err := scratch.store.Holds(number)
			if err != nil || epoch < m.Shards[number].Unheard.FloorOf(r.Bridge) {
				return err // It is from before an earlier force, which gave its posts up on purpose.
			}
			return r.read(ctx, scratch, func(name apply.Name) ([]apply.Tombstone, error) {
				then, thenErr := scratch.Tombstones(name)
				now, err := live.Tombstones(name)
				return append(then, now...), cmp.Or(err, thenErr)
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r Stranded) read(ctx context.Context, from *Shard, tombstones func(apply.Name) ([]apply.Tombstone, error)) error {
	logged, err := from.mayHaveSaved(r.Witnessed, r.Terms)
	if err = cmp.Or(err, Deletions{from}.AddLogged(math.MaxUint32)); err != nil {
		return err
	}
	holed, err := r.holed(ctx, from, logged)
	page := strandedPage{Stranded: r, judge: apply.Judge{Tombstones: tombstones}, holed: holed}
	for next, _ := from.bounds(kindRecord); next != nil && err == nil; {
		first := next
		next = nil
		err = from.eachRecordFrom(ctx, first, func(channel string, record chain.Record) error {
			if page.isFull() {
				next = from.keyOf(channel, record.ID())
				return errPageFull
			}
			return page.offer(channel, record)
		})
		if err == nil || errors.Is(err, errPageFull) {
			err = page.flush()
		}
	}
	for _, added := range logged {
		for seq := added.Run.After() + 1; err == nil && seq <= added.Run.Through(); seq++ {
			if err = page.offer(added.Channel, added.Run.Record(seq)); err == nil && page.isFull() {
				err = page.flush()
			}
		}
	}
	if err != nil {
		return err
	}
	return page.flush()
}

// mayHaveSaved returns what the rest of the log saves. A follower hears of a commit after the ack, and a power cut
// sets the witness back, so only the entries that the witness or a mark shows to have been replaced are left out.
func (s *Shard) mayHaveSaved(witnessed replica.Witnessed, terms []marks.Mark) ([]apply.ChannelRun, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	applied, rest, err := s.restOfLog()
	if err != nil {
		return nil, err
	}
	for _, entry := range rest {
		otherWitnessed := applied.Epoch == witnessed.Epoch && entry.Index == witnessed.Index && entry.Term < witnessed.Term
		if otherWitnessed || slices.ContainsFunc(terms, func(m marks.Mark) bool { return m.Replaces(entry.Term, entry.Index, applied) }) {
			return s.unappliedBelow(applied.Epoch+1, entry.Index)
		}
	}
	return s.unapplied(applied.Epoch + 1)
}

// restOfLog returns how far the copy is applied, and the places of the entries that follow. The state must stand still.
func (s *Shard) restOfLog() (applied marks.Mark, rest []replica.Position, err error) {
	var progress savepb.Progress
	epoch, _, err := s.store.Holds(s.number)
	if err = cmp.Or(err, s.read(s.store.db, kindProgress, &progress)); err != nil {
		return applied, nil, err
	}
	err = s.store.scan(s.store.db, s.logKey(progress.Index+1), s.logKey(math.MaxUint64), func(key, value []byte) (bool, error) {
		rest = append(rest, replica.Position{Term: binary.BigEndian.Uint64(value), Index: binary.BigEndian.Uint64(key[prefixBytes:])})
		return true, nil
	})
	return marks.Of(epoch, &progress), rest, err
}

type strandedPage struct {
	Stranded
	judge apply.Judge
	// holed are the channels whose posts are all offered. The leader passes over those that it has.
	holed map[string]bool
	posts []*savepb.StrandedPost
}

func (p *strandedPage) offer(channel string, record chain.Record) error {
	if id := record.ID(); !p.MayLack(id) && (!p.holed[channel] || id.Epoch() >= p.Epoch) {
		return nil
	}
	send, err := p.judge.SendAgain(channel, record)
	if send != nil {
		p.posts = append(p.posts, &savepb.StrandedPost{Channel: channel, Record: slices.Clone(record)})
	}
	return err
}

func (p *strandedPage) isFull() bool {
	return len(p.posts) == strandedPagePosts || (&savepb.StrandedPosts{All: p.posts}).SizeVT() >= strandedPageBytes
}

func (p *strandedPage) flush() error {
	posts := p.posts
	if p.posts = nil; len(posts) == 0 {
		return nil
	}
	return p.Take(posts)
}
