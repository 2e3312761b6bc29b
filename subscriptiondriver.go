package shardline

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/proto/wire"
)

// driver connects a subscription's core to the peer, and runs its downloads.
type driver struct {
	peer   *Peer
	ctx    context.Context
	cancel context.CancelFunc
	// wake is all that the reader waits on, since each further channel would cost it several cache misses a wait.
	// The flags say what for.
	wake             chan struct{}
	wantsPoll, ended atomic.Bool
	// polled is whether the reader has last taken from the live windows, and not from a catch-up.
	polled bool
	// results carries what the catch-ups bring to the reader, so that they go no faster than it does.
	results chan func()

	// mu guards the core, so that taking an event does not need the peer's lock. That lock is taken first.
	mu   sync.Mutex
	core *reading.Subscription
	live watchedLive
	// holdsBoth is set, under the peer's lock, while its holder has mu too. The peer may then call the watcher back.
	holdsBoth bool
}

func (d *driver) start(ctx context.Context, p *Peer) {
	d.peer, d.wake, d.results = p, make(chan struct{}, 1), make(chan func(), 4)
	d.ctx, d.cancel = context.WithCancel(ctx)
	d.core = reading.NewSubscription(d.askForPoll, d.fetchAfter(nil))
	forget := p.node.AfterClose(d.end)
	context.AfterFunc(d.ctx, func() {
		forget()
		d.end()
	})
	p.node.Locked(func(live *peer.Live) {
		d.live = watchedLive{live, watcher{d}}
		live.WatchState(watcher{d})
		watcher{d}.StateChanged(live.State())
	})
}

func (d *driver) askForPoll() {
	if !d.wantsPoll.Swap(true) {
		d.signal()
	}
}

func (d *driver) end() {
	d.ended.Store(true)
	d.signal()
}

func (d *driver) signal() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

func (d *driver) withLive(use func(reading.Live)) {
	d.peer.node.Locked(func(*peer.Live) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.holdsBoth = true
		d.live.OnlyChannels()
		use(&d.live)
		d.holdsBoth = false
	})
}

// next waits for an event. It gives the core more to do only when all that was ready has been taken.
// Its caller must have the end of ctx signalled.
func (d *driver) next(ctx context.Context) (Event, error) {
	for ctx.Err() == nil {
		d.mu.Lock()
		event, ok := d.core.Next(1)
		d.mu.Unlock()
		if ok {
			return eventOf(&event), nil
		}
		switch {
		case d.ended.Load():
			return Event{}, ErrClosed
		case len(d.results) > 0 && (d.polled || !d.wantsPoll.Load()):
			d.polled = false
			take := <-d.results
			d.mu.Lock()
			take()
			d.mu.Unlock()
		case d.wantsPoll.Swap(false):
			d.polled = true
			d.withLive(d.core.Poll)
		default:
			<-d.wake
		}
	}
	return Event{}, ctx.Err()
}

func (d *driver) join(channels []string, from map[string]reading.Position) (adding *reading.Adding, err error) {
	d.withLive(func(live reading.Live) {
		if d.ctx.Err() != nil {
			err = ErrClosed
			return
		}
		if adding, err = d.core.Add(live, channels, from); err != nil {
			err = invalid(err)
		}
	})
	return adding, err
}

func (d *driver) place(ctx context.Context, adding *reading.Adding) error {
	var early *peer.Early
	if adding.Early {
		early = new(peer.Early)
	}
	began := time.Now()
	if err := d.peer.locate(ctx, adding.Search, early); err != nil {
		d.withLive(func(live reading.Live) { d.core.Abandon(live, adding) })
		return err
	}
	var pages reading.Fetch
	if early.Begun() {
		pages = d.fetchAfter(early)
	}
	d.peer.node.Locked(func(live *peer.Live) { began = live.NetworkTime().Add(-time.Since(began)) })
	d.withLive(func(live reading.Live) {
		if stall := d.core.Place(live, adding, began, pages); stall != nil {
			go d.await(stall)
		}
	})
	return nil
}

// await asks for a stall's channels until each is placed or gone.
func (d *driver) await(stall *reading.Stall) {
	for wait, again := time.Duration(0), true; again; time.Sleep(wait) {
		ctx, interrupt := context.WithCancel(d.ctx)
		download := peer.Download{Patience: readPatience}
		d.withLive(func(live reading.Live) { download.Request = stall.Request(live, interrupt, d.withLive) })
		err := d.peer.node.Fetch(ctx, download)
		interrupt()
		if d.ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return
		}
		d.withLive(func(live reading.Live) { wait, again = stall.End(live, err) })
	}
}

// fetchAfter returns the way to download catch-ups, which begins with any pages that came early.
func (d *driver) fetchAfter(early *peer.Early) reading.Fetch {
	return func(catchUp *reading.CatchUp) func() {
		ctx, stop := context.WithCancel(d.ctx)
		download := peer.Download{Request: catchUp.Request(d.hand), Early: early}
		go func() {
			defer stop()
			err := d.peer.node.Fetch(ctx, download)
			_ = d.hand(func() { catchUp.End(err) })
		}()
		return stop
	}
}

func (d *driver) hand(result func()) error {
	select {
	case d.results <- result:
		d.signal()
		return nil
	case <-d.ctx.Done():
		return context.Cause(d.ctx)
	case <-d.peer.node.Done():
		return ErrClosed
	}
}

// watchedLive is the peer's channels, as one subscription sees them.
type watchedLive struct {
	*peer.Live
	by watcher
}

func (l watchedLive) Watch(channels []string) error { return l.Live.Watch(l.by, channels) }

func (l watchedLive) Unwatch(channel string) { l.Live.Unwatch(l.by, channel) }

// watcher takes the peer's callbacks, which come under its lock.
type watcher struct{ *driver }

func (w watcher) withCore(use func()) {
	if !w.holdsBoth {
		w.mu.Lock()
		defer w.mu.Unlock()
	}
	use()
}

func (w watcher) Advanced(channel string) { w.withCore(func() { w.core.Advanced(channel) }) }

func (w watcher) Denied(channel string, problem *wire.Problem) {
	w.withCore(func() { w.core.Denied(channel, problem) })
}

func (w watcher) StateChanged(state State) { w.withCore(func() { w.core.StateChanged(state) }) }
