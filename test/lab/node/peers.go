package node

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/test/lab/record"
)

// pollInterval is how often the end of a run looks for progress.
const pollInterval = 100 * time.Millisecond

// cast is the peers of one process.
type cast struct {
	*Process
	clock  atomic.Pointer[Stopwatch]
	actors []*actor
	// checks and webRoots are for its phones.
	checks   *access.SharedChecks
	webRoots *x509.CertPool
	sidebars sidebars
	// started is closed once clock is the run's own. Other processes may have posted by then.
	started chan struct{}
	// counts may be read once counted is closed.
	counts  [record.Moments]record.Counts
	counted chan struct{}
	// stopped is closed if the run ends early.
	stopped   chan struct{}
	reporting sync.Once
}

func (c *cast) newFigures() record.Figures {
	return record.NewFigures(c.DurationMS, c.Moments[record.CalmEnds])
}

func (p *Process) runPeers() error {
	roots, err := p.Site.WebRoots()
	if err != nil {
		return err
	}
	c := &cast{Process: p, checks: access.NewSharedChecks(), webRoots: roots, started: make(chan struct{}), counted: make(chan struct{}), stopped: make(chan struct{})}
	c.clock.Store(p.Clock.Start())
	for _, script := range p.Scripts {
		c.actors = append(c.actors, newActor(c, script))
	}
	p.Counters = c.counters
	return p.Serve(func(order Order) {
		switch order.Step {
		case StepJoinOffline, StepJoin:
			go c.join(order.Step == StepJoinOffline, order.Within)
		case StepPlay:
			c.clock.Store(order.Clock.Start())
			close(c.started)
			go c.takeCounts()
			for _, a := range c.actors {
				a.busy.Add(1)
				go a.play()
			}
		case StepSettle:
			go c.settle()
		case StepFinish:
			go c.finish(order.Heads)
		case StepStop:
			close(c.stopped)
			go c.reporting.Do(func() { c.report(min(c.clock.Load().Now(), record.Never-1)) })
		}
	})
}

func (c *cast) each(act func(*actor)) {
	var all sync.WaitGroup
	for _, a := range c.actors {
		all.Go(func() { act(a) })
	}
	all.Wait()
}

// join replies once the peers that start offline, or the others, have joined or run out of time.
func (c *cast) join(offline bool, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	joining := slices.DeleteFunc(slices.Clone(c.actors), func(a *actor) bool { return a.Offline != offline })
	for _, a := range joining {
		go a.enter()
	}
	var reply Reply
	for _, a := range joining {
		select {
		case <-a.entered:
		case <-ctx.Done():
		}
	}
	if stuck := slices.DeleteFunc(joining, (*actor).hasEntered); len(stuck) > 0 {
		dials, _ := c.Network.Dials()
		reply.Failures = []string{fmt.Sprintf("%s and %d others had not joined after %v, and their process had dialled bridges %d times: %s",
			stuck[0].node, len(stuck)-1, limit.Round(time.Second), dials, stuck[0].joining.explain())}
	}
	_ = c.Replies.Encode(reply)
}

func (c *cast) settle() {
	c.each((*actor).settle)
	_ = c.Replies.Encode(Reply{})
}

func (c *cast) finish(heads map[string]uint64) {
	c.each(func(a *actor) { a.waitUntil(func() bool { return a.reached(heads) }) })
	c.reporting.Do(func() { c.report(record.Never) })
}

// report takes the time after which the peers are owed nothing.
func (c *cast) report(until int64) {
	select {
	case <-c.started:
		<-c.counted
	default:
	}
	reply := Reply{Figures: c.newFigures(), Totals: c.counts[:]}
	for _, a := range c.actors {
		a.report(&reply)
	}
	reply.Sidebars = c.sidebars.take()
	for _, peer := range reply.Peers {
		for i, stream := range peer.Streams {
			peer.Streams[i].Until = min(stream.Until, until)
		}
	}
	for _, watched := range reply.Sidebars {
		for seq, held := range watched.Held {
			watched.Held[seq] = min(held, until)
		}
	}
	_ = c.Replies.Encode(reply)
}
