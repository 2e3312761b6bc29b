package group

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
)

// A shard's deletions are kept by its seats, and by some bridges outside it, which outlast a restore of all three.
// Whoever has any merges with those keepers: when its set has grown, after a start or a force, and now and then.
const (
	outsideKeepers = 2
	// After silentAfter failed merges in a row, the next bridge in line stands in for an outside keeper.
	silentAfter = 2

	mergeInterval = 250 * time.Millisecond
	// mergeRest follows a failure. After mergeIdle without work a link is closed.
	mergeRest, mergeIdle = time.Second, stallTime / 3
	// A merge is repeated in case the keeper has lost its disk, and sooner by a bridge that has text which no log reaches.
	keeperRecheck, strayRecheck = time.Minute, 10 * time.Second
)

// keepersOf lists the seats, and then all others in line. Rendezvous hashing orders those, so that a change of the map moves few sets.
func keepersOf(m *netmap.Map, shard uint32) []*netmap.Bridge {
	type candidate struct {
		bridge *netmap.Bridge
		draw   [sha256.Size]byte
	}
	var keepers []*netmap.Bridge
	var outside []candidate
	for i := range m.Bridges {
		if bridge := &m.Bridges[i]; m.HasSeat(bridge.Name, shard) {
			keepers = append(keepers, bridge)
		} else {
			outside = append(outside, candidate{bridge, sha256.Sum256(binary.BigEndian.AppendUint32([]byte(bridge.Name), shard))})
		}
	}
	slices.SortFunc(outside, func(a, b candidate) int { return slices.Compare(a.draw[:], b.draw[:]) })
	for _, chosen := range outside {
		keepers = append(keepers, chosen.bridge)
	}
	return keepers
}

// setState is how a bridge's set of one shard stands, or stood at a merge.
type setState struct {
	// cuts is Host.setsCut.
	epoch, cuts uint32
	end         store.Place
}

// errand is a set that a keeper should have.
type errand struct {
	shard uint32
	setState
	recheck time.Duration
}

// spreader decides which of a store's sets are merged with whom. It belongs to one goroutine.
type spreader struct {
	host     *Host
	store    *store.Store
	couriers map[identity.Key]*courier
	running  sync.WaitGroup
	// keepers are those of the map, for the shards that have needed them.
	netmap  *netmap.Map
	keepers map[uint32][]*netmap.Bridge
}

func (h *Host) keepSpreadingDeletions(ctx context.Context, s *store.Store) {
	sp := &spreader{host: h, store: s, couriers: map[identity.Key]*courier{}}
	defer sp.running.Wait()
	for rest(ctx, mergeInterval) {
		ends, err := s.DeletionEnds()
		if err == nil {
			err = sp.spread(ctx, ends)
		}
		if err != nil {
			h.config.Logger.Warn("cannot read the sets of deletions", "error", err)
			rest(ctx, mergeRest)
		}
		for shard, seat := range *h.seats.Load() {
			seat.noteSetEnd(ends[shard])
		}
	}
}

func (sp *spreader) spread(ctx context.Context, ends map[uint32]store.Place) (err error) {
	h, m := sp.host, sp.host.netmap.Load()
	if m != sp.netmap {
		sp.netmap, sp.keepers = m, map[uint32][]*netmap.Bridge{}
	}
	errands, strays := map[identity.Key][]errand{}, h.strays.Load()
	for shard := range uint32(len(m.Shards)) {
		e, seated := errand{shard, setState{m.Shards[shard].Epoch, h.setsCut.Load(), ends[shard]}, keeperRecheck}, h.seat(shard) != nil
		needed := seated && e.epoch > 0
		if strays != nil && (*strays)[shard] {
			needed, e.recheck = true, strayRecheck
		}
		if !needed && e.end == (store.Place{}) {
			if !seated {
				continue
			}
			// Until a force, the log brings all but the erasures. Asking once finds those that an emptied disk has lost.
			e.recheck = math.MaxInt64
		}
		handedOver := !needed && !seated && strays != nil
		for _, keeper := range sp.partners(shard) {
			handedOver = handedOver && sp.courierTo(keeper.Key).hasDone(e)
			if keeper.Key != h.self {
				errands[keeper.Key] = append(errands[keeper.Key], e)
			}
		}
		if handedOver {
			err = errors.Join(err, sp.dropUnlessHeld(e))
		}
	}
	for key, own := range errands {
		sp.dispatch(ctx, m.WithKey(key), own)
	}
	return err
}

// partners returns a shard's keepers, and any that holds a seat beside this bridge though the map has since moved it.
func (sp *spreader) partners(shard uint32) []*netmap.Bridge {
	if sp.keepers[shard] == nil {
		sp.keepers[shard] = keepersOf(sp.netmap, shard)
	}
	// A silent keeper stays a partner, so its stand-in keeps the set until it is back.
	line, count := sp.keepers[shard], netmap.Seats
	for answering := 0; count < len(line) && answering < outsideKeepers; count++ {
		if sp.courierTo(line[count].Key).failures.Load() < silentAfter {
			answering++
		}
	}
	partners := slices.Clip(line[:count])
	if s := sp.host.seat(shard); s != nil {
		for _, other := range s.others() {
			if holder := sp.netmap.WithKey(other.Key); holder != nil && !slices.Contains(partners, holder) {
				partners = append(partners, holder)
			}
		}
	}
	return partners
}

// dropUnlessHeld lets go of a set that all its keepers have.
func (sp *spreader) dropUnlessHeld(e errand) error {
	if _, held, err := sp.store.Holds(e.shard); held || err != nil {
		return err
	}
	return sp.store.Deletions(e.shard).Drop(e.end)
}

func (sp *spreader) courierTo(key identity.Key) *courier {
	if sp.couriers[key] == nil {
		sp.couriers[key] = &courier{host: sp.host, store: sp.store}
	}
	return sp.couriers[key]
}

func (sp *spreader) dispatch(ctx context.Context, keeper *netmap.Bridge, errands []errand) {
	c := sp.courierTo(keeper.Key)
	if c.busy.Load() {
		return
	}
	if errands = slices.DeleteFunc(errands, c.hasDone); len(errands) == 0 {
		return
	}
	c.busy.Store(true)
	sp.running.Go(func() {
		defer c.busy.Store(false)
		if err := c.run(ctx, keeper, errands); err != nil {
			sp.host.config.Logger.Debug("cannot merge deletions", "with", keeper.Name, "error", err)
			c.failures.Add(1)
			rest(ctx, mergeRest)
		} else {
			c.failures.Store(0)
		}
	})
}

// courier merges with one other bridge, all shards over one link.
type courier struct {
	host  *Host
	store *store.Store
	busy  atomic.Bool
	// failures counts the runs since the last that succeeded.
	failures atomic.Int64
	// done has a delivery for each shard.
	done sync.Map
	// link is closed by idle, or by the end of the context that release lets go of.
	link    *link.Link
	idle    *time.Timer
	release func() bool
}

type delivery struct {
	setState
	at time.Time
}

func (c *courier) hasDone(e errand) bool {
	last, ok := c.done.Load(e.shard)
	return ok && last.(delivery).setState == e.setState && time.Since(last.(delivery).at) < e.recheck
}

func (c *courier) run(ctx context.Context, keeper *netmap.Bridge, errands []errand) (err error) {
	open := c.idle != nil && c.idle.Stop()
	if !open {
		if c.link, err = c.host.links.dial(ctx, keeper.Address, keeper.Key); err != nil {
			return err
		}
		c.release = context.AfterFunc(ctx, c.link.Close)
	}
	l, release := c.link, c.release
	hangUp := func() {
		release()
		l.Close()
	}
	for _, e := range errands {
		end, err := merger{host: c.host, store: c.store, link: l}.merge(e.shard)
		if err != nil {
			hangUp()
			return err
		}
		c.done.Store(e.shard, delivery{setState{e.epoch, e.cuts, end}, time.Now()})
	}
	c.idle = time.AfterFunc(mergeIdle, hangUp)
	return nil
}
