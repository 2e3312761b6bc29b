package sim

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/follow"
)

// subscription drives the product's core as package shardline does, for a reader that takes each event at once.
type subscription struct {
	reader *reading.Subscription
	woken  bool
	// added has the copy that each channel of the core feeds.
	added map[string]*localCopy
	// results wait for the core, in order.
	results   []func()
	downloads []*download
	lastRead  uint64
	// caughtUp is whether all the channels that the peer started with have caught up.
	caughtUp bool
}

func (p *peer) subscribe() {
	p.subscription = subscription{added: map[string]*localCopy{}, reader: reading.NewSubscription(func() { p.woken = true }, p.fetchAfter(nil))}
	p.add(p.copies...)
}

func (p *peer) add(copies ...*localCopy) {
	names, from := make([]string, len(copies)), map[string]reading.Position{}
	for i, c := range copies {
		names[i], from[c.name], c.caughtUp = c.name, reading.At(c.cursor), false
		p.added[c.name] = c
	}
	adding := must(p.reader.Add(live{p}, names, from))
	search := p.fetch(adding.Request(), nil)
	search.searches, search.wantsEarly = true, adding.Early
	search.end = func(err error) {
		must(0, adding.End(err))
		var pages reading.Fetch
		if search.link != 0 {
			pages = p.fetchAfter(search)
		}
		// Only a start from now needs the time of the call.
		if stall := p.reader.Place(live{p}, adding, time.Time{}, pages); stall != nil {
			p.await(stall)
		}
	}
}

func (p *peer) await(stall *reading.Stall) {
	var asking *download
	request := stall.Request(live{p}, func() { p.stopDownload(asking) }, func(use func(reading.Live)) { use(live{p}) })
	asking = p.fetch(request, func(err error) {
		if wait, again := stall.End(live{p}, err); again {
			p.after(wait, func() { p.await(stall) })
		}
	})
}

// fetchAfter returns the way to download catch-ups. With a search, it takes over the read whose pages are on their way.
func (p *peer) fetchAfter(search *download) reading.Fetch {
	return func(catchUp *reading.CatchUp) func() {
		hand := func(result func()) error {
			p.results = append(p.results, result)
			return nil
		}
		d := p.fetch(catchUp.Request(hand), catchUp.End)
		if search != nil {
			d.read = search.read
			p.watch(d, d.id)
			p.takeSpans(d, d.spans)
		}
		return func() { p.stopDownload(d) }
	}
}

// tendSubscription runs the core until it has nothing left to do.
func (p *peer) tendSubscription() {
	for {
		switch event, ready := p.reader.Next(math.MaxInt); {
		case ready:
			p.take(event)
		case len(p.results) > 0:
			result := p.results[0]
			p.results = p.results[1:]
			result()
		case p.woken:
			p.woken = false
			p.reader.Poll(live{p})
		default:
			p.tendDownloads()
			if len(p.results) == 0 {
				return
			}
		}
	}
}

// Advanced is the part of mesh.Effects that delivers.
func (p *peer) Advanced(name string) { p.reader.Advanced(name) }

// live is the peer's mesh, as its one subscription sees it.
type live struct{ peer *peer }

func (l live) Watch(channels []string) error {
	l.peer.core.Mesh.Join(channels)
	return nil
}

func (l live) Unwatch(channel string) { l.peer.core.Mesh.Leave(l.peer.clock(), []string{channel}) }

func (l live) Window(channel string) (*follow.Window, uint32) {
	return l.peer.core.Mesh.Window(channel)
}

func (l live) StartAfresh(channel string) {
	l.peer.region.violate("%s found its window of %s refuted, though no scenario rolls back", l.peer.name, channel)
	l.peer.core.Mesh.StartAfresh(l.peer.clock(), channel)
}

func (l live) Home(channel string) (shard, epoch uint32) {
	return l.peer.core.Map.Home(channel), l.peer.core.Map.EpochOf(channel)
}
