package store

// If a rollback took the clocks back too, a lost ID lies in no gap and looks like another channel's. Only a search of
// the shard's channels tells the two apart. See journal/bugs/K6.md.

import (
	"errors"
	"sync"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// searchSteps bounds all the searches of one request, since any reader can make up IDs. Passing a channel is one
	// step, and reading one of its records is recordSteps. Only one search at a time goes on past that.
	searchSteps = 200_000
	recordSteps = 20

	maxPlausibleIDs = 1024
)

var errSearchOver = errors.New("the search is over")

// plausibleIDs are those that a recent search has not shown to be lost. A reader brings one ID for many channels.
type plausibleIDs struct {
	mu  sync.Mutex
	ids map[chain.ID]bool
}

func (p *plausibleIDs) has(id chain.ID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ids[id]
}

func (p *plausibleIDs) add(id chain.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ids == nil || len(p.ids) >= maxPlausibleIDs {
		p.ids = map[chain.ID]bool{}
	}
	p.ids[id] = true
}

// idSearch looks for the IDs of one request.
type idSearch struct {
	queries []*wire.Query
	steps   int
	lost    map[chain.ID]bool
	// wentLong is whether one of its searches has outrun the allowance.
	wentLong bool
}

// inNoChannel reports whether the shard is shown to lack one of its own IDs, whose time it has passed.
func (f *finder) inNoChannel(id chain.ID) bool {
	shard, search, cutoff := f.view.shard, f.search, apply.CutoffOf(f.view.Progress)
	if id.Stamp() < cutoff.All || id.Stamp() < cutoff.Latest() && !f.view.predatesImport(id) || f.has(id) || shard.plausible.has(id) {
		return false
	}
	if lost, searched := search.lost[id]; searched {
		return lost
	}
	long := false
	defer func() {
		if long {
			search.steps, search.wentLong = 0, true
			shard.store.longSearch.Unlock()
		}
	}()
	visit := func(name string, c channel) error {
		other := finder{channel: c, name: name, epoch: f.epoch, view: f.view, iterator: f.iterator}
		found, steps := other.mayHaveSaved(id)
		search.steps += steps
		if !found && !long && search.steps > searchSteps {
			long = !search.wentLong && shard.store.longSearch.TryLock()
			f.undecided = !long
		}
		if found || f.undecided {
			return errSearchOver
		}
		return other.err
	}
	// One of the request's own channels usually has the ID.
	err := f.view.eachQueriedAfter(id, search.queries, visit)
	if err == nil {
		err = shard.eachChannel(f.view.moment, visit)
	}
	if !errors.Is(err, errSearchOver) {
		f.err = errors.Join(f.err, err)
	} else if !f.undecided {
		shard.plausible.add(id)
	}
	if !f.undecided {
		search.lost[id] = err == nil
	}
	return err == nil
}

func (v *View) eachQueriedAfter(id chain.ID, queries []*wire.Query, visit func(name string, c channel) error) error {
	for _, query := range queries {
		if chain.IDFromBytes(query.AfterId) != id {
			continue
		}
		c, err := v.shard.channel(v.moment, query.Channel)
		if err == nil {
			err = visit(query.Channel, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// mayHaveSaved reports whether an ID can be that of one of the channel's messages, even a removed or lost one.
func (f *finder) mayHaveSaved(id chain.ID) (_ bool, steps int) {
	switch {
	case id.Seq() <= f.gone.ID.Seq():
		// The exported network's IDs get no benefit of the doubt, or any channel with a short retention would vouch for them all.
		return id == f.gone.ID || id.Stamp() <= f.gone.ID.Stamp() && !f.view.predatesImport(id), 1
	// A lost record, which only a force makes, can have an earlier time than its message had.
	case id.Seq() > f.head.ID.Seq() || id.Stamp() > f.head.ID.Stamp() && id.Epoch() == f.epoch:
		return false, 1
	}
	return f.has(id) || id.Epoch() < f.epoch && f.isLost(id.Seq()), recordSteps
}
