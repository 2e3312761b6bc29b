package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/home/stranded"
	"github.com/shardline/shardline/internal/proto/netmap"
)

const (
	// A sifting that fails is tried again after a rest that doubles, within these bounds.
	leastSiftRest, mostSiftRest = 250 * time.Millisecond, 10 * time.Second
	askAgainRest                = time.Minute
)

// Sifter compares the bridge's idle copies with their shards' holders, and keeps the posts that those lack.
// Nothing says on the disk that a copy has been sifted, so each start does it again.
type Sifter struct {
	host  *Host
	files []*stranded.Files
	// folders is replaced each time that the store opens, before its upkeep starts.
	folders atomic.Pointer[folderSifting]
	// foundings has the last founding of some shards.
	foundings sync.Map
	// unasked has the shards with posts that were kept without a question to the holders.
	unasked sync.Map
}

func newSifter(h *Host) *Sifter {
	s := &Sifter{host: h}
	for shard := range uint32(len(h.config.Map.Shards)) {
		roll := stranded.Roll{Owner: fmt.Sprint(h.config.Map.Network, " ", h.self)}
		if h.config.WitnessFile != "" {
			roll.Path = fmt.Sprintf("%s.stranded-%d.1", h.config.WitnessFile, shard)
		}
		s.files = append(s.files, stranded.Open(h.config.FS, h.config.Dir, shard, roll, h.config.Logger))
	}
	return s
}

// Sifter returns the bridge's.
func (h *Host) Sifter() *Sifter { return h.sifter }

// Files returns the stranded posts of one of the map's shards.
func (s *Sifter) Files(shard uint32) *stranded.Files { return s.files[shard] }

// State asks nobody. It looks at the copies in the order in which a post passes through them, so it misses none that is on its way.
func (s *Sifter) State(shard uint32) stranded.State {
	h := s.host
	state := stranded.State{Epoch: h.netmap.Load().Shards[shard].Epoch}
	err := h.withOpenStore(func(db *store.Store) error {
		epoch, held, err := db.Holds(shard)
		lo, folders := (*h.leftovers.Load())[shard], s.folders.Load()
		if lo != nil {
			state.Unsifted, epoch = lo.judgedIn != state.Epoch || !lo.sifted.Load(), min(epoch, lo.Epoch)
		} else {
			state.Unsifted = held && epoch < state.Epoch
		}
		state.UnsiftedEnded = state.Unsifted && epoch < state.Epoch
		if folders == nil || folders.db != db || !folders.hasSifted(shard, state.Epoch) {
			state.Unsifted, state.UnsiftedEnded = true, state.Epoch > 0
		}
		return err
	})
	counts, known := s.files[shard].Counts()
	if state.Due, state.Doubtful, state.Vanished = counts.Due, counts.Doubtful, counts.Vanished; err != nil || !known {
		state.Unsifted, state.UnsiftedEnded = true, true
	}
	return state
}

// AskAgain drops those of a shard's stranded posts that are settled by now, and doubts any that another bridge knows were never committed.
func (s *Sifter) AskAgain(ctx context.Context, shard uint32) error {
	h, files := s.host, s.files[shard]
	if files.IsEmpty() {
		return nil
	}
	m := h.netmap.Load()
	holders := &panel{host: h, ctx: ctx, netmap: m, shard: shard}
	defer holders.close()
	return errors.Join(h.withOpenStore(func(db *store.Store) error { return s.purge(db, shard) }),
		files.DropHeld(holders.holdsPosts), s.doubtReplaced(ctx, m, shard))
}

// doubtReplaced asks every bridge, since only one that has also returned may know that this one's last entries were replaced.
func (s *Sifter) doubtReplaced(ctx context.Context, m *netmap.Map, shard uint32) error {
	if counts, _ := s.files[shard].Counts(); counts.Due == 0 {
		return nil
	}
	return s.files[shard].DoubtReplaced(s.host.termsWith(s.host.termsElsewhere(ctx, m, shard), shard, m.Shards[shard].Rivalled))
}

// purge drops the posts that have been deleted or have expired.
func (s *Sifter) purge(db *store.Store, shard uint32) (failure error) {
	cutoff := s.host.cutoffOf(shard)
	err := s.files[shard].Drop(func(post stranded.Post) bool {
		gone, err := db.Deletions(shard).Settle(post, cutoff)
		failure = cmp.Or(failure, err)
		return gone
	})
	return cmp.Or(err, failure)
}

func (s *Sifter) keepSifting(ctx context.Context, db *store.Store) {
	folders := s.folders.Load()
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() { s.repeat(ctx, "stranded posts cannot be read", s.load) })
	all.Go(func() { s.repeat(ctx, "damaged data cannot be sifted yet", func() error { return folders.run(ctx) }) })
	all.Go(func() {
		s.repeat(ctx, "a former seat's data cannot be sifted yet", func() error { return s.siftLeftovers(ctx, db) })
	})
	all.Go(func() {
		s.repeat(ctx, "cannot ask about the posts of replaced log entries yet", func() error { return s.askAboutReplaced(ctx) })
	})
	all.Go(func() {
		s.repeat(ctx, "cannot ask about the posts that were given up yet", func() error { return s.askAboutGivenUp(ctx) })
	})
	for rest(ctx, askAgainRest) {
		for shard := range uint32(len(s.files)) {
			if err := s.AskAgain(ctx, shard); err != nil && ctx.Err() == nil {
				s.host.config.Logger.Info("cannot ask about the stranded posts again yet", "shard", shard, "error", err)
			}
		}
	}
}

// repeat cuts a long rest short for a new map, which can bring the holders that the work lacks.
func (s *Sifter) repeat(ctx context.Context, trouble string, work func() error) {
	for pause := leastSiftRest; ctx.Err() == nil; {
		m, err := s.host.netmap.Load(), work()
		if err == nil {
			pause = leastSiftRest
		} else if ctx.Err() == nil {
			s.host.config.Logger.Info(trouble, "error", err)
		}
		until := time.Now().Add(pause)
		for rest(ctx, leastSiftRest) && time.Now().Before(until) && s.host.netmap.Load() == m {
			continue
		}
		if err != nil {
			pause = min(pause+pause/2, mostSiftRest)
		}
	}
}

func (s *Sifter) load() (failures error) {
	for _, files := range s.files {
		if _, known := files.Counts(); !known {
			failures = errors.Join(failures, files.Load())
		}
	}
	return failures
}

func (s *Sifter) askAboutGivenUp(ctx context.Context) (failures error) {
	m := s.host.netmap.Load()
	for shard, files := range s.files {
		if _, known := files.Counts(); known {
			holders := &panel{host: s.host, ctx: ctx, netmap: m, shard: uint32(shard)}
			failures = errors.Join(failures, files.EndServedWaivers(m.Shards[shard].Epoch, holders.holdsPosts))
			holders.close()
		}
	}
	return failures
}

func (s *Sifter) siftLeftovers(ctx context.Context, db *store.Store) error {
	const atOnce = 4
	all := maps.Clone(*s.host.leftovers.Load())
	maps.DeleteFunc(all, func(_ uint32, lo *leftover) bool { return lo.sifted.Load() })
	failures := make([]error, len(s.files))
	for shards := range slices.Chunk(slices.Sorted(maps.Keys(all)), atOnce) {
		var sifted sync.WaitGroup
		for _, shard := range shards {
			if m := s.host.netmap.Load(); m.Shards[shard].Epoch == all[shard].judgedIn {
				sifted.Go(func() {
					if failures[shard] = s.siftCopy(db, &panel{host: s.host, ctx: ctx, netmap: m, shard: shard}); failures[shard] == nil {
						failures[shard] = s.doubtReplaced(ctx, m, shard)
					}
					all[shard].sifted.Store(failures[shard] == nil)
				})
			}
		}
		sifted.Wait()
	}
	return errors.Join(failures...)
}

// siftCopy sifts what the database has of a shard.
func (s *Sifter) siftCopy(db *store.Store, holders *panel) error {
	defer holders.close()
	idle, sieve := db.IdleCopy(holders.shard, s.commits(holders.netmap, holders.shard)), s.sieve(db, holders)
	if holders.alone {
		idle.HoldsHeads = holders.holdsHeads
	}
	if err := idle.EachPost(holders.ctx, sieve.Take); err != nil {
		return err
	}
	return sieve.Flush()
}

func (s *Sifter) commits(m *netmap.Map, shard uint32) store.Commits {
	mapped := m.Shards[shard]
	return store.Commits{Epoch: mapped.Epoch, Witnessed: s.host.witness.Of(shard), Terms: s.host.termsWith(nil, shard, mapped.Rivalled)}
}

func (s *Sifter) sieve(db *store.Store, holders *panel) *stranded.Sieve {
	shard := holders.shard
	return &stranded.Sieve{
		Ask: holders.holdsPosts,
		IsGone: func(post stranded.Post) (bool, error) {
			return db.Deletions(shard).Settle(post, s.host.cutoffOf(shard))
		},
		Keep: func(posts []stranded.Post) error { return s.keep(shard, posts) },
	}
}

// keep leaves the last of the disk to the database, whose failed write would stop the bridge.
func (s *Sifter) keep(shard uint32, posts []stranded.Post) error {
	files := s.files[shard]
	if folder := s.host.folder; folder.Space() == savepb.Space_SPACE_EXHAUSTED && !folder.HasReserve() {
		return errors.New("the disk has no room for stranded posts")
	}
	before := files.Additions()
	err := files.Add(posts)
	if counts, _ := files.Counts(); err == nil && files.Additions() != before {
		s.host.config.Logger.Warn("keeping posts that their shard lacks", "shard", shard, "due", counts.Due, "doubtful", counts.Doubtful)
	}
	return err
}

// siftBeforeRebuild returns once a Rebuild can cost the seat no post: its copy has been sifted, or has been linked into a folder
// that is sifted later. It reports false if the seat has stopped first.
func (s *seat) siftBeforeRebuild(w *replica.Write) bool {
	if w.Rebuild.Found || w.Rebuild.Manifest != nil {
		return s.keepReplaced(w)
	}
	const tries = 4
	for try, pause := 1, time.Duration(0); rest(s.ctx, pause); try, pause = try+1, leastSiftRest {
		holders := &panel{host: s.host, ctx: s.ctx, netmap: s.host.netmap.Load(), shard: s.shard, alone: true}
		failure := s.host.sifter.siftCopy(s.store, holders)
		if failure == nil {
			return true
		} else if s.ctx.Err() != nil || try < tries && holders.failure != nil {
			// The survivor tells of its epoch a moment before its disk has that. Without a holder no refill could begin anyway.
			continue
		}
		aside, err := s.store.SetAsideForSifting(s.shard)
		if err == nil {
			s.logger.Warn("keeping the copy from before a force until it can be sifted", "in", aside, "error", failure)
			return true
		}
		s.logger.Warn("the copy from before a force can be neither sifted nor set aside yet", "error", errors.Join(failure, err))
		rest(s.ctx, time.Second)
	}
	return false
}
