package statefeed

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// A call waits for the end of an equal one, but no longer than this. Followers can wait longer, and their pages cost more.
const readsGather, changesGather = 100 * time.Millisecond, 300 * time.Millisecond

var errGivenUp = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "the read was given up")

// calls lets equal queries share a request to their home. None joins one that has been sent, which may lack a write that
// was acknowledged meanwhile. So the slower a home is, the more queries share each request.
type calls struct {
	ctx  context.Context
	home Home

	mu    sync.Mutex
	lines map[any]*line
}

// line has the calls for one query.
type line struct {
	key  any
	sent int
	// next is yet to be sent.
	next *call
}

type call struct {
	request *wire.Fetch
	// waiting is who pays for it. Once that is nobody, it is dropped.
	waiting payers
	drop    func()

	done chan struct{}
	answer
}

type answer struct {
	page    *wire.StatePage
	problem *wire.Problem
	// changes is set if the page has those.
	changes *stretch
}

// share has a request answered, or another with the same key.
func (cs *calls) share(ctx context.Context, key any, request *wire.Fetch, user uint64) answer {
	c := cs.join(key, request, user)
	select {
	case <-c.done:
		return c.answer
	case <-ctx.Done():
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if c.waiting.remove(user); c.waiting.requests == 0 {
			c.drop()
		}
		return answer{problem: errGivenUp}
	}
}

func (cs *calls) join(key any, request *wire.Fetch, user uint64) *call {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	l := cs.lines[key]
	if l == nil {
		l = &line{key: key, next: &call{request: request, done: make(chan struct{})}}
		cs.lines[key] = l
		defer cs.send(l)
	} else if l.next == nil {
		cs.gather(l, request)
	}
	l.next.waiting.add(user)
	return l.next
}

// gather needs the lock.
func (cs *calls) gather(l *line, request *wire.Fetch) {
	c, longest := &call{request: request, done: make(chan struct{})}, readsGather
	if request.State.Patient = false; len(request.State.After) > 0 {
		longest = changesGather
	}
	l.next, c.drop = c, func() { l.next = nil }
	time.AfterFunc(longest, func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if l.next == c {
			cs.send(l)
		}
	})
}

// send needs the lock.
func (cs *calls) send(l *line) {
	ctx, cancel := context.WithCancel(cs.ctx)
	c := l.next
	c.request.Payer = c.waiting.account
	l.next, l.sent, c.drop = nil, l.sent+1, cancel
	go func() {
		defer cancel()
		if c.page, c.problem = cs.home.State(ctx, c.request); c.problem == nil && !c.page.Lost && len(c.request.State.After) > 0 {
			c.page, c.changes = nil, stretchOf(c.page)
		}
		cs.mu.Lock()
		defer cs.mu.Unlock()
		close(c.done)
		if l.sent--; l.next != nil {
			cs.send(l)
		} else if l.sent == 0 {
			delete(cs.lines, l.key)
		}
	}()
}

// payers are the users who wait for some work. A home charges each set of users as one more user, so
// a heavy one gains nothing by asking in many ways, and slows nothing that she shares with others.
type payers struct {
	byUser   map[uint64]int
	requests int
	account  uint64
}

func (p *payers) add(user uint64) {
	if p.byUser == nil {
		p.byUser = map[uint64]int{}
	}
	p.requests++
	if p.byUser[user]++; p.byUser[user] == 1 {
		p.account += user
	}
}

func (p *payers) remove(user uint64) {
	p.requests--
	if p.byUser[user]--; p.byUser[user] == 0 {
		delete(p.byUser, user)
		p.account -= user
	}
}
