// Package history serves ranges of channels to peers, from aligned pages that a bridge fetches
// from the home once, however many wait for them.
package history

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/follow"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// pageMessages aligns pages, so that readers with different cursors share them.
	pageMessages = 128
	cacheBytes   = 512 << 20
	// loneBytes is as far as the cache grows for one read alone. Nobody is there to share its pages,
	// and fresh memory costs more than reading them does.
	loneBytes = 32 << 20
	// pageOverhead stands for a cached page's memory besides its records.
	pageOverhead         = 512 + 40*pageMessages
	leastLoads, maxLoads = 4, 64
	// While pages have had largePage bytes, loadBytes of the cache allow one more load at once. The cache counts none of those, and each is copied
	// several times on its way from another bridge.
	largePage, loadBytes = 32 << 10, 16 * chain.RunBytes
)

// Home is the way to a channel's home.
type Home interface {
	// Locate resolves queries on a quorum's word. A query that fails, or takes seconds, gets a span with a problem.
	Locate(ctx context.Context, queries []*wire.Query) []Located
	// Fetch returns the records after a seq, up to through or to chain.RunBytes. It fails once the
	// view's link has ended.
	Fetch(view View, after, through uint64) (chain.Run, *wire.Problem)
	// Recall returns at once each range's records, or nil if the bridge lacks some in memory. It takes one turn at the bridge's lock.
	Recall(ranges ...Range) [][]chain.Run
	Seal(channel string, epoch uint32, run chain.Run) *wire.Seal
}

// Range is the records after a seq and up to Through, on the chain that ends in Head.
type Range struct {
	View
	Head           chain.ID
	After, Through uint64
}

// Located is a span, and the link over which a seat gave it, or 0 for the bridge's own.
type Located struct {
	*wire.Span
	Via wire.LinkID
	// Revision is taken out of the span, which goes on to a peer.
	Revision uint64
}

// View is a channel as one running seat has it. Only within a view does a seq always mean the same
// message, since seats that restart may have been rolled back.
type View struct {
	Channel string
	Epoch   uint32
	Via     wire.LinkID
	// Revision changes when a payload is erased, which leaves the pages cached so far out of reach.
	Revision uint64
}

// piece is a part of a range that lies within one aligned page.
type piece struct {
	View
	after, through uint64
	// head is the channel's newest message.
	head chain.ID
}

type pageKey struct {
	View
	after uint64
}

// page is cached from the moment that it is asked for, so that later askers wait for the same load.
type page struct {
	follow.Sealed
	problem *wire.Problem
	// through is as far as it was asked to reach.
	through uint64
	loaded  chan struct{}
	// askers are the reads that want it, until its load has begun.
	askers []context.Context
	bytes  int
	// records is its memory as the holds count it.
	records block

	// deflating guards deflated, which is nil unless that has been tried and pays.
	deflating sync.Mutex
	tried     bool
	deflated  []byte
}

// excerpt is some records, and the memory that stays for as long as they do.
type excerpt struct {
	follow.Sealed
	of *block
}

type cache struct {
	mostBytes int
	home      Home
	loads     chan struct{}
	// A load also takes one of largeLoads while the last page was large, since its own size is not known before.
	largeLoads chan struct{}
	lastLarge  atomic.Bool
	deflaters  deflaters
	// readers counts the reads that are taking pages.
	readers atomic.Int32

	mu    sync.Mutex
	pages *simplelru.LRU[pageKey, *page]
	bytes int
	// fetched counts the loads.
	fetched uint64
}

func newCache(home Home) *cache {
	c := &cache{home: home, mostBytes: cacheBytes, loads: make(chan struct{}, maxLoads), largeLoads: make(chan struct{}, maxLoads), deflaters: newDeflaters()}
	// The size is positive, so there is no error.
	c.pages, _ = simplelru.NewLRU(math.MaxInt, func(_ pageKey, evicted *page) { c.bytes -= evicted.bytes })
	return c
}

// request returns the page that begins after start, and loads it unless it reaches far enough.
func (c *cache) request(ctx context.Context, want piece, start uint64) *page {
	key := pageKey{want.View, start}
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached, ok := c.pages.Get(key); ok && cached.through >= want.through {
		if cached.askers != nil {
			cached.askers = append(cached.askers, ctx)
		}
		return cached
	}
	c.pages.Remove(key)
	key.Channel = strings.Clone(key.Channel)
	p := &page{through: min(pageStart(start)+pageMessages, max(want.head.Seq(), want.through)), loaded: make(chan struct{}), askers: []context.Context{ctx}}
	c.pages.Add(key, p)
	c.fetched++
	go c.load(key, p)
	return p
}

func pageStart(after uint64) uint64 { return after - after%pageMessages }

func (c *cache) load(key pageKey, p *page) {
	defer close(p.loaded)
	c.loads <- struct{}{}
	c.fetch(key, p)
	<-c.loads
	if p.problem == nil && p.Through() < p.through && key.after == pageStart(key.after) {
		// Large payloads have cut it short. Left until it is due, the rest would cost a round trip.
		c.request(context.Background(), piece{View: key.View, through: p.through}, p.Through())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached, _ := c.pages.Peek(key); cached != p {
		return
	}
	if p.problem != nil {
		c.pages.Remove(key)
	} else {
		c.grow(p, p.Bytes()+pageOverhead)
	}
}

func (c *cache) fetch(key pageKey, p *page) {
	if c.lastLarge.Load() {
		c.largeLoads <- struct{}{}
		defer func() { <-c.largeLoads }()
	}
	if !c.beginLoad(key, p) {
		p.problem = errCancelled
	} else if p.Run, p.problem = c.home.Fetch(key.View, key.after, p.through); p.problem == nil {
		p.Seal, p.records.size = c.home.Seal(key.Channel, key.Epoch, p.Run), p.Bytes()
		c.lastLarge.Store(p.Bytes() >= largePage)
	}
}

// beginLoad reports whether anybody still wants a page. If not, the next to ask for it gets a new load.
func (c *cache) beginLoad(key pageKey, p *page) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := slices.ContainsFunc(p.askers, func(ctx context.Context) bool { return ctx.Err() == nil })
	p.askers = nil
	if cached, _ := c.pages.Peek(key); !wanted && cached == p {
		c.pages.Remove(key)
	}
	return wanted
}

// grow counts more bytes for a cached page, and evicts what then does not fit.
func (c *cache) grow(p *page, bytes int) {
	limit := c.mostBytes
	if c.readers.Load() <= 1 {
		limit = min(limit, max(c.bytes, loneBytes))
	}
	p.bytes, c.bytes = p.bytes+bytes, c.bytes+bytes
	for c.bytes > limit {
		c.pages.RemoveOldest()
	}
}

// recall returns the first records of a piece, sealed, if they need no load.
func (c *cache) recall(want piece) (excerpt, bool) {
	runs := c.home.Recall(Range{want.View, want.head, want.after, want.through})[0]
	for i, bytes := 0, 0; i < len(runs); i++ {
		if bytes += runs[i].Bytes(); bytes >= chain.RunBytes {
			runs = runs[:i+1]
		}
	}
	if len(runs) == 0 {
		return excerpt{}, false
	}
	run := chain.Concat(runs).Cut()
	return excerpt{follow.Sealed{Run: run, Seal: c.home.Seal(want.Channel, want.Epoch, run)}, &block{size: run.Bytes()}}, true
}

// get returns the first records of a piece, sealed.
func (c *cache) get(ctx context.Context, want piece) (excerpt, *wire.Problem) {
	p, problem := c.request(ctx, want, pageStart(want.after)).await(ctx)
	if problem != nil && want.after != pageStart(want.after) || problem == nil && p.Through() <= want.after {
		// Large payloads cut the aligned page short, or retention has removed its start.
		p, problem = c.request(ctx, want, want.after).await(ctx)
	}
	if problem != nil {
		return excerpt{}, problem
	}
	part := follow.Sealed{Run: p.Slice(want.after, want.through), Seal: p.Seal}
	if part.Through() != p.Through() {
		part.Seal = c.home.Seal(want.Channel, want.Epoch, part.Run)
	}
	return excerpt{part, &p.records}, nil
}

func (p *page) await(ctx context.Context) (*page, *wire.Problem) {
	select {
	case <-p.loaded:
		return p, p.problem
	case <-ctx.Done():
		return nil, errCancelled
	}
}
