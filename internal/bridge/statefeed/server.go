// Package statefeed answers a bridge's reads of state. All who follow one prefix in a channel share one request to its home
// for each tick in which it has changed. The more they are, the longer each waits for an answer, in which the changes merge.
package statefeed

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// Each follower adds paceEach to the wait of all, so a club hears at once, and a town square about once a beat.
	// longestPace leaves a tick and the round trips room within the 5 s.
	paceEach    = 8 * time.Millisecond
	longestPace = 2400 * time.Millisecond
)

// Home is the way to every channel's home.
type Home interface {
	State(context.Context, *wire.StateQuery) (*wire.StatePage, *wire.Problem)
	// WatchState signals soon, and then whenever the channel's state may have changed, until stop is called.
	WatchState(channel string, signal chan<- struct{}) (stop func())
}

// Server serves one bridge.
type Server struct {
	ctx  context.Context
	home Home

	mu    sync.Mutex
	feeds map[subject]*feed
}

type subject struct{ channel, prefix string }

// feed follows one subject while some request waits for it.
type feed struct {
	subject
	// wanted is signalled when a request begins to wait.
	wanted chan struct{}

	mu sync.Mutex
	// window is nil once the feed has ended.
	window    *window
	followers int
	usedAt    time.Time
	// grown is closed at the window's next change.
	grown chan struct{}
}

// NewServer returns a server whose feeds end with ctx.
func NewServer(ctx context.Context, home Home) *Server {
	return &Server{ctx: ctx, home: home, feeds: map[subject]*feed{}}
}

// Serve answers a query that has passed keyed.CheckQuery.
func (s *Server) Serve(ctx context.Context, query *wire.StateQuery) (*wire.StatePage, *wire.Problem) {
	if len(query.After) == 0 {
		return s.home.State(ctx, query)
	}
	of, cursor := subject{strings.Clone(query.Channel), strings.Clone(query.Prefix)}, chain.IDFromBytes(query.After)
	s.mu.Lock()
	f := s.feeds[of]
	s.mu.Unlock()
	if f != nil && query.Wait {
		if page := f.await(ctx, cursor, query); page != nil {
			return page, nil
		}
	}
	page, problem := s.home.State(ctx, of.after(cursor))
	if problem != nil || page.Lost {
		return page, problem
	}
	if !page.More {
		s.vouch(of, chain.IDFromBytes(page.Cursor))
	}
	merged := merge(query, cursor.Seq(), page)
	merged.More = page.More
	return merged, nil
}

func (of subject) after(cursor chain.ID) *wire.StateQuery {
	return &wire.StateQuery{Channel: of.channel, Prefix: of.prefix, After: cursor[:]}
}

// vouch lets the next request from a cursor wait at a feed.
func (s *Server) vouch(of subject, cursor chain.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeds[of]
	if f == nil {
		f = &feed{subject: of, wanted: make(chan struct{}, 1), window: newWindow(cursor), grown: make(chan struct{})}
		s.feeds[of] = f
		go s.run(f, cursor)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.usedAt = time.Now()
	f.window.vouched[cursor] = f.usedAt
}

// run ends at the first failure. The followers then ask the home themselves, and get its reason.
func (s *Server) run(f *feed, cursor chain.ID) {
	changed, review := make(chan struct{}, 1), time.NewTicker(time.Second)
	defer review.Stop()
	defer s.home.WatchState(f.channel, changed)()
	defer s.end(f)
	for behind := false; ; {
		select {
		case <-s.ctx.Done():
			return
		case <-changed:
			behind = true
		case <-f.wanted:
		case <-review.C:
			if unused := f.review(); unused {
				return
			}
		}
		for behind && f.followed() {
			page, problem := s.home.State(s.ctx, f.after(cursor))
			if problem != nil || page.Lost {
				return
			}
			cursor, behind = chain.IDFromBytes(page.Cursor), page.More
			f.change(func() { f.window.add(time.Now(), page) })
		}
	}
}

func (s *Server) end(f *feed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.feeds, f.subject)
	f.change(func() { f.window = nil })
}

func (f *feed) change(apply func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	apply()
	close(f.grown)
	f.grown = make(chan struct{})
}

func (f *feed) review() (unused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.window.expire(time.Now())
	return f.followers == 0 && time.Since(f.usedAt) > windowTime
}

func (f *feed) followed() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.followers > 0
}

func (f *feed) countFollower(change int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followers, f.usedAt = f.followers+change, time.Now()
}

// await returns the next changes that a query wants, none after wire.StateWait, or nil if the home must be asked.
func (f *feed) await(ctx context.Context, cursor chain.ID, query *wire.StateQuery) *wire.StatePage {
	ctx, cancel := context.WithTimeout(ctx, wire.StateWait)
	defer cancel()
	f.countFollower(+1)
	defer f.countFollower(-1)
	select {
	case f.wanted <- struct{}{}:
	default:
	}
	for paced := false; ; {
		page, grown, pace := f.look(cursor, query)
		var due <-chan time.Time
		switch {
		case page == nil || paced || ctx.Err() != nil:
			return page
		case len(page.Entries)+len(page.Counts) > 0:
			// The spread keeps a crowd's answers from being written all at once.
			paced, grown, due = true, nil, time.After(pace/2+rand.N(pace/2))
		default:
			cursor = chain.IDFromBytes(page.Cursor)
		}
		select {
		case <-grown:
		case <-due:
		case <-ctx.Done():
		}
	}
}

func (f *feed) look(cursor chain.ID, query *wire.StateQuery) (page *wire.StatePage, grown <-chan struct{}, pace time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.window == nil {
		return nil, nil, 0
	}
	return f.window.since(cursor, query), f.grown, min(time.Duration(f.followers)*paceEach, longestPace)
}
