package group

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/expiry"
)

// Stray text is what no shard's log reaches: the data of a seat that lags or that the bridge has lost, spares, damaged-N folders and stranded posts.
// Each can be the only copy of something, so it stays, and the sets of deletions and the shards' cutoffs are carried out in it.

// A pass is followed by strayRests times as long a rest, within these bounds.
const (
	strayRests                    = 20
	leastStrayRest, mostStrayRest = time.Second, 30 * time.Second
)

// strayPurge belongs to one goroutine.
type strayPurge struct {
	host   *Host
	store  *store.Store
	asides *store.AsidePurge
	// done says by what each former seat's data was last purged.
	done map[uint32]purgedBy
	// strandedDone says the same of each shard's stranded posts.
	strandedDone map[uint32]strandedPurge
	laggards     laggards
}

type purgedBy struct {
	end    store.Place
	cutoff expiry.Cutoff
}

type strandedPurge struct {
	purgedBy
	additions uint64
}

func newStrayPurge(h *Host, s *store.Store) *strayPurge {
	return &strayPurge{host: h, store: s, asides: s.AsidePurge(), done: map[uint32]purgedBy{}, strandedDone: map[uint32]strandedPurge{}, laggards: laggards{}}
}

func (h *Host) keepPurgingStrays(ctx context.Context, s *store.Store) {
	p := newStrayPurge(h, s)
	defer h.strays.Store(nil)
	for pause := time.Duration(0); rest(ctx, pause); {
		began := time.Now()
		err := p.run(ctx)
		pause = min(max(strayRests*time.Since(began), leastStrayRest), mostStrayRest)
		if err != nil && ctx.Err() == nil {
			h.config.Logger.Warn("deleted text stays in a former seat's or damaged data for now", "error", err)
			pause = max(pause, leastPurgeRest)
		}
	}
}

func (p *strayPurge) run(ctx context.Context) error {
	h, m := p.host, p.host.netmap.Load()
	ends, failures := p.store.DeletionEnds()
	var former []uint32
	for shard := range uint32(len(m.Shards)) {
		if h.seat(shard) != nil {
			delete(p.done, shard)
		} else if _, held, err := p.store.Holds(shard); err != nil {
			return err
		} else if held {
			former = append(former, shard)
		}
	}
	lagging := p.laggards.survey(h)
	p.publish(former, lagging)
	for _, shard := range lagging {
		failures = errors.Join(failures, p.laggards[shard].purge(ends[shard]))
	}
	for _, shard := range former {
		failures = errors.Join(failures, p.purgeFormerSeat(ctx, shard, purgedBy{ends[shard], h.cutoffOf(shard)}))
	}
	for _, s := range *h.seats.Load() {
		failures = errors.Join(failures, s.purgeSpare(ctx))
	}
	failures = errors.Join(failures, p.purgeAsides(ctx), p.purgeStranded())
	p.publish(former, lagging)
	// Tombstones go last, once the cutoff has taken their messages out of everything here.
	for shard := range ends {
		for more := h.cutoffOf(shard).All > 0; more && failures == nil && ctx.Err() == nil; {
			more, failures = p.store.Deletions(shard).Expire(h.cutoffOf(shard).All)
		}
	}
	return failures
}

// publish says of which shards the bridge needs the deletions, for the sake of stray text.
func (p *strayPurge) publish(former, lagging []uint32) {
	shards := p.asides.Shards()
	for _, shard := range slices.Concat(former, lagging) {
		shards[shard] = true
	}
	for shard, files := range p.host.sifter.files {
		if !files.IsEmpty() {
			shards[uint32(shard)] = true
		}
	}
	p.host.strays.Store(&shards)
}

func (p *strayPurge) purgeStranded() error {
	ends, failures := p.store.DeletionEnds()
	for number, files := range p.host.sifter.files {
		shard := uint32(number)
		if by := (strandedPurge{purgedBy{ends[shard], p.host.cutoffOf(shard)}, files.Additions()}); by == p.strandedDone[shard] {
			continue
		} else if err := p.host.sifter.purge(p.store, shard); err != nil {
			failures = errors.Join(failures, err)
		} else {
			p.strandedDone[shard] = by
		}
	}
	return failures
}

func (p *strayPurge) purgeAsides(ctx context.Context) error {
	p.host.asideMu.Lock()
	defer p.host.asideMu.Unlock()
	cutoffs, began := new(sync.Map), time.Now()
	err := p.asides.Run(ctx, p.host.netmap.Load(), func(shard uint32) expiry.Cutoff {
		cutoff, known := cutoffs.Load(shard)
		if !known {
			cutoff, _ = cutoffs.LoadOrStore(shard, p.host.cutoffOf(shard))
		}
		return cutoff.(expiry.Cutoff)
	})
	if err == nil {
		p.host.sifter.folders.Load().purgedFrom.Store(&began)
	}
	return err
}

// purgeSpare has the seat started again if its spare has gone, since it must not count on that.
func (s *seat) purgeSpare(ctx context.Context) error {
	err := s.store.PurgeSpare(ctx, s.shard, s.host.cutoffOf(s.shard))
	if !errors.Is(err, store.ErrSpareSetAside) {
		return err
	}
	s.logger.Warn("the seat has no spare from before the force any more", "because", err)
	s.outdated.Store(true)
	signal(s.host.newMap)
	return nil
}

func (p *strayPurge) purgeFormerSeat(ctx context.Context, shard uint32, by purgedBy) error {
	held, err := p.store.Copy(shard)
	if err != nil || held.Restored {
		// A backup may have been restored to undo a retention that was too short, whose cutoff the holders still have.
		by.cutoff = by.cutoff.Within(p.host.cutoffByMap(shard))
	}
	if last, ok := p.done[shard]; ok && last == by {
		return nil
	}
	errSeated := errors.New("the bridge has the seat again")
	err = p.store.EraseInFormerSeat(ctx, shard, by.cutoff, func(step func() error) error {
		p.host.seating.Lock()
		defer p.host.seating.Unlock()
		if p.host.seat(shard) != nil {
			return errSeated
		}
		return errors.Join(step(), ctx.Err())
	})
	if err == nil {
		p.done[shard] = by
	} else if errors.Is(err, errSeated) {
		return nil
	}
	return err
}

// cutoffByMap is the latest cutoff that the present map's retention accounts for. It goes by one clock, so it may only lower another.
func (h *Host) cutoffByMap(shard uint32) expiry.Cutoff {
	return replica.LayoutOf(h.netmap.Load(), shard).CutoffAt(h.config.Clock())
}
