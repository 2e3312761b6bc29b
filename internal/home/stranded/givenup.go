package stranded

import (
	"math"
	"slices"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/chain"
)

// waiver is what an entry that has been given up says: the operator wants none of the copies that there were by then.
type waiver struct {
	id chain.ID
	// epoch is the shard's at that time. The entry keeps it in the place of its log's.
	epoch uint32
}

// datedEntry tells an entry with such an epoch from one of 0.9.0, since no log has an index without a term.
func datedEntry(epoch uint32) Entry { return Entry{Applied: marks.Mark{Epoch: epoch}, Index: 1} }

// waiverOf has one of 0.9.0 cover every copy.
func waiverOf(post Post) waiver {
	epoch := post.Entry.Applied.Epoch
	if post.Entry != datedEntry(epoch) {
		epoch = math.MaxUint32
	}
	return waiver{post.Record.ID(), epoch}
}

// covers is false for a copy which shows that the shard has had the post since, from a retry or a restore.
func (w waiver) covers(post Post) bool {
	id := post.Record.ID()
	retried := id.Epoch() >= w.epoch && id.Stamp() > w.id.Stamp()
	return !post.Due() || !retried && post.ServedIn <= max(w.epoch, w.id.Epoch())
}

// GiveUp replaces the posts that are picked by erased records, and returns how many those were. It takes the shard's epoch.
// Files that have vanished are no longer missed.
func (f *Files) GiveUp(epoch uint32, pick func(Post) bool) (count int, err error) {
	err = f.use(func() error {
		if f.unread == nil {
			f.enroll(slices.DeleteFunc(slices.Clone(f.enrolled), f.hasVanished))
		}
		return f.rewrite(func(post Post) (Post, bool) {
			if post.Standing != givenUp && pick(post) {
				count++
				post.Record, post.Standing = chain.AppendErased(nil, post.Record), givenUp
				post.Entry = datedEntry(epoch)
			}
			return post, true
		})
	})
	return count, err
}

// endWaivers drops those that do not cover one of some posts.
func (f *Files) endWaivers(posts []Post) error {
	ended := map[digest]bool{}
	for _, post := range posts {
		if digest := post.digest(); f.standings[digest] == givenUp && !f.waivers[digest].covers(post) {
			ended[digest] = true
		}
	}
	if len(ended) == 0 {
		return nil
	}
	return f.rewrite(func(post Post) (Post, bool) { return post, !ended[post.digest()] })
}
