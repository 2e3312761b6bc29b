package stranded

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/home/marks"
	"github.com/shardline/shardline/internal/proto/chain"
)

// waiver is what an entry that has been given up says: the operator wants none of the copies that there were by then.
type waiver struct {
	id chain.ID
	// epoch is the shard's at that time. The entry keeps it in the place of its log's.
	epoch uint32
	// undated is set for an entry of 0.9.0, whose epoch is only the earliest that it can have been.
	undated bool
}

// datedEntry tells an entry with such an epoch from one of 0.9.0, since no log has an index without a term.
func datedEntry(epoch uint32) Entry { return Entry{Applied: marks.Mark{Epoch: epoch}, Index: 1} }

func waiverOf(post Post) waiver {
	id := post.Record.ID()
	if epoch := post.Entry.Applied.Epoch; post.Entry == datedEntry(epoch) {
		return waiver{id: id, epoch: epoch}
	}
	// A post with a whole ID was stranded by the end of its epoch.
	return waiver{id: id, epoch: id.Epoch() + uint32(min(id.Seq(), 1)), undated: true}
}

// covers is false for a copy which shows that the shard has had the post since, from a retry or a restore.
func (w waiver) covers(post Post) bool {
	id := post.Record.ID()
	retried := id.Epoch() >= w.epoch && id.Stamp() > w.id.Stamp()
	restored := !w.undated && post.ServedIn > max(w.epoch, w.id.Epoch())
	return !post.Due() || !retried && !restored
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
		if digest := post.digest(); f.ranks[digest].standing == givenUp && !f.waivers[digest].covers(post) {
			ended[digest] = true
		}
	}
	if len(ended) == 0 {
		return nil
	}
	return f.rewrite(func(post Post) (Post, bool) { return post, !ended[post.digest()] })
}

// EndServedWaivers drops those of the posts that the holders have in an epoch, as after a restore. Not every copy of
// such a post says its epoch. It asks once in each epoch, and not about what was given up in it.
func (f *Files) EndServedWaivers(epoch uint32, ask Ask) error {
	if f.waiversAskedIn.Load() > epoch {
		return nil
	}
	var names []string
	if err := f.use(func() error {
		if len(f.waivers) > 0 {
			names = slices.Collect(maps.Keys(f.spans))
		}
		return nil
	}); err != nil {
		return err
	}
	served := map[digest]bool{}
	for _, name := range names {
		posts, err := f.givenUpBefore(epoch, name)
		if err == nil {
			err = ask.noteHeld(posts, served)
		}
		if err != nil {
			return err
		}
	}
	if len(served) > 0 {
		if err := f.Drop(func(post Post) bool { return post.Standing == givenUp && served[post.digest()] }); err != nil {
			return err
		}
	}
	f.waiversAskedIn.Store(epoch + 1)
	return nil
}

func (f *Files) givenUpBefore(epoch uint32, name string) (posts []Post, err error) {
	err = f.use(func() (err error) {
		if _, exists := f.spans[name]; exists {
			posts, err = f.read(name)
		}
		return err
	})
	return slices.DeleteFunc(posts, func(post Post) bool {
		w := waiverOf(post)
		return post.Standing != givenUp || !w.undated && w.epoch >= epoch
	}), err
}
