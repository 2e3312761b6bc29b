package store

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

// A leader saves a page's posts one after another, and must answer before its link counts as stalled.
const (
	strandedPagePosts = 32
	strandedPageBytes = 256 << 10
)

var errPageFull = errors.New("the page is full")

// Stranded reads the posts of a former seat's data that a later epoch may lack, each channel's in their order.
// It holds nothing open between pages.
type Stranded struct {
	shard   *Shard
	mayLack func(chain.ID) bool
	// next is the key of the first record that has yet to be read, or nil.
	next []byte
	// logged are those that the seat has only in its log.
	logged []*savepb.StrandedPost
}

// Stranded begins such a reading. witnessed is the last entry that the seat is known to have applied.
func (s *Store) Stranded(number uint32, witnessed replica.Witnessed, mayLack func(chain.ID) bool) (*Stranded, error) {
	r := &Stranded{shard: s.shard(number), mayLack: mayLack}
	r.next, _ = r.shard.bounds(kindRecord)
	runs, err := r.shard.mayHaveSaved(witnessed)
	for _, added := range runs {
		for seq := added.Run.After() + 1; err == nil && seq <= added.Run.Through(); seq++ {
			r.logged, err = r.appendIfStranded(r.logged, added.Channel, added.Run.Record(seq))
		}
	}
	return r, err
}

// mayHaveSaved returns what the rest of the log saves. A follower hears of a commit after the ack, and a power cut
// sets the witness back, so only the entries that the witness shows to have been replaced are left out.
func (s *Shard) mayHaveSaved(witnessed replica.Witnessed) ([]apply.ChannelRun, error) {
	s.changing.Lock()
	defer s.changing.Unlock()
	epoch, _, epochErr := s.store.Holds(s.number)
	entry, err := s.store.get(s.store.db, s.logKey(witnessed.Index))
	if err = errors.Join(err, epochErr); err != nil {
		return nil, err
	}
	if epoch == witnessed.Epoch && len(entry) >= 8 && binary.BigEndian.Uint64(entry) < witnessed.Term {
		return s.unappliedBelow(epoch+1, witnessed.Index)
	}
	return s.unapplied(epoch + 1)
}

func (r *Stranded) appendIfStranded(posts []*savepb.StrandedPost, channel string, record chain.Record) ([]*savepb.StrandedPost, error) {
	if !r.mayLack(record.ID()) {
		return posts, nil
	}
	if send, err := (apply.Judge{Tombstones: r.shard.Tombstones}).SendAgain(channel, record); send == nil {
		return posts, err
	}
	return append(posts, &savepb.StrandedPost{Channel: channel, Record: slices.Clone(record)}), nil
}

// Next returns no posts only at the end.
func (r *Stranded) Next(ctx context.Context) (page []*savepb.StrandedPost, err error) {
	if from := r.next; from != nil {
		r.next = nil
		err = r.shard.eachRecordFrom(ctx, from, func(channel string, record chain.Record) (err error) {
			if isFull(page) {
				r.next = r.shard.keyOf(channel, record.ID())
				return errPageFull
			}
			page, err = r.appendIfStranded(page, channel, record)
			return err
		})
	}
	if err != nil && !errors.Is(err, errPageFull) {
		return nil, err
	}
	for ; len(r.logged) > 0 && !isFull(page); r.logged = r.logged[1:] {
		page = append(page, r.logged[0])
	}
	return page, nil
}

func isFull(page []*savepb.StrandedPost) bool {
	return len(page) == strandedPagePosts || (&savepb.StrandedPosts{All: page}).SizeVT() >= strandedPageBytes
}
