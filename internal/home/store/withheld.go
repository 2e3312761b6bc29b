package store

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

var errUnsearched = errors.New("this history is from before a force, and is still being searched for posts that release 0.8.2 or 0.8.3 has deleted")

// tracePass is how far a TraceSearch has come: it has tried the traces through a place on every record from a key on.
type tracePass struct {
	before    []byte
	through   Place
	clearings uint64
	// lastEpoch is the latest of those traces'. Only posts of earlier ones can be covered.
	lastEpoch uint32
}

// searchProgress is what a shard's readers need to know of its TraceSearch.
type searchProgress struct {
	// pass is nil between passes.
	pass atomic.Pointer[tracePass]
	// found has the IDs of the posts that it has found, which keep their text until the log deletes them.
	found sync.Map
}

// withholding keeps one read from serving text that an old trace may cover. It costs nothing until it meets a post from before a force.
type withholding struct {
	shard  *Shard
	loaded bool
	pass   tracePass
	// lateEpoch is the lastEpoch of the traces that no pass has taken up.
	lateEpoch uint32
}

func (w *withholding) check(channel string, post chain.Record) error {
	s, epoch := w.shard, post.FirstID().Epoch()
	if epoch >= s.shownEpoch.Load() || !hasText(post) || post.Lost() || wire.IsStateLog(channel) {
		return nil
	}
	if err := w.load(); err != nil {
		return err
	}
	_, found := s.searching.found.Load(post.ID())
	if found || epoch < w.lateEpoch || epoch < w.pass.lastEpoch && bytes.Compare(s.keyOf(channel, post.ID()), w.pass.before) < 0 {
		return errUnsearched
	}
	return nil
}

func (w *withholding) load() (err error) {
	if w.loaded {
		return nil
	}
	s := w.shard
	if pass := s.searching.pass.Load(); pass != nil && pass.clearings == s.clearings.Load() {
		w.pass = *pass
	} else if w.pass.through, err = s.cursor(searchedCursor); err != nil {
		return err
	}
	late, err := s.oldTracesAfter(&w.pass.through)
	w.lateEpoch, w.loaded = apply.LastEpochOf(late), err == nil
	if errors.Is(err, ErrRotten) {
		// The set grows back by merges, and a bad block of it must not close all older history.
		w.loaded, err = true, nil
	}
	return err
}

func (w *withholding) checkRun(channel string, run chain.Run) (err error) {
	if w.shard.shownEpoch.Load() == 0 {
		return nil
	}
	for seq := run.After() + 1; err == nil && seq <= run.Through(); seq++ {
		err = w.check(channel, run.Record(seq))
	}
	return err
}
