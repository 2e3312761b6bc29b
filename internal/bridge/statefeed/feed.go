package statefeed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// Each follower adds paceEach to the wait of all, so a club hears at once, and a town square about once a beat.
	// longestPace leaves a tick and the round trips room within the 5 s.
	paceEach    = 8 * time.Millisecond
	longestPace = 2400 * time.Millisecond
)

// feed follows one subject while some request waits for it.
type feed struct {
	subject
	room *room
	stop context.CancelFunc
	// wanted is signalled when a request begins to wait.
	wanted chan struct{}

	mu sync.Mutex
	// window is nil once the feed has ended.
	window    *window
	followers payers
	usedAt    time.Time
	// grown is closed at the window's next change.
	grown chan struct{}
}

func newFeed(of subject, cursor chain.ID, room *room, stop context.CancelFunc) *feed {
	return &feed{
		subject: of, room: room, stop: stop, wanted: make(chan struct{}, 1),
		window: &window{room: room, after: cursor.Seq(), cursor: cursor}, grown: make(chan struct{}),
	}
}

// run ends at a failure, and when it has been behind for windowTime. The followers then ask the home themselves, and get its
// reason. The first of them to catch up begins another feed.
func (f *feed) run(ctx context.Context, home Home, cursor chain.ID) {
	changed, review := make(chan struct{}, 1), time.NewTicker(time.Second)
	defer review.Stop()
	defer home.WatchState(f.channel, changed)()
	for behind, since := false, time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
			if !behind {
				behind, since = true, time.Now()
			}
		case <-f.wanted:
		case <-review.C:
			if unused := f.review(); unused {
				return
			}
		}
		for payer, followed := f.payer(); behind && followed; payer, followed = f.payer() {
			if time.Since(since) > windowTime {
				return
			}
			page, problem := home.State(ctx, &wire.Fetch{State: f.after(cursor), Payer: payer, PageBytes: keyed.LargestPageBytes})
			switch {
			case problem.GetCode() == wire.Code_CODE_OVERLOADED && rest(ctx, problem.Retry()):
			case problem != nil || page.Lost || home.Era() != f.era:
				return
			default:
				cursor, behind = chain.IDFromBytes(page.Cursor), page.More
				f.take(stretchOf(page))
			}
		}
	}
}

func rest(ctx context.Context, pause time.Duration) (rested bool) {
	select {
	case <-time.After(pause):
		return true
	case <-ctx.Done():
		return false
	}
}

func (f *feed) take(s *stretch) {
	f.change(func() {
		f.window.expire(time.Now())
		f.window.add(time.Now(), s, len(f.followers.byUser))
	})
}

func (f *feed) end() {
	f.stop()
	f.change(func() {
		f.window.dropWhile(func() bool { return true })
		f.window = nil
	})
}

func (f *feed) change(apply func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.window != nil {
		apply()
		close(f.grown)
		f.grown = make(chan struct{})
	}
}

func (f *feed) review() (unused bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.window != nil {
		f.window.expire(time.Now())
	}
	return f.followers.requests == 0 && time.Since(f.usedAt) > windowTime
}

func (f *feed) payer() (account uint64, followed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.followers.account, f.followers.requests > 0
}

func (f *feed) add(user uint64) {
	f.count(func() { f.followers.add(user) })
	select {
	case f.wanted <- struct{}{}:
	default:
	}
}

func (f *feed) remove(user uint64) (last bool) {
	return f.count(func() { f.followers.remove(user) }) == 0
}

func (f *feed) count(change func()) (followers int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	users := len(f.followers.byUser)
	change()
	f.room.users.Add(int64(len(f.followers.byUser) - users))
	f.usedAt = time.Now()
	return f.followers.requests
}

// await returns the next changes that a query wants, none after wire.StateWait, or nil if the home must be asked.
// A query that is not to wait asks for the rest of the last answer.
func (f *feed) await(ctx context.Context, cursor chain.ID, query Request) (*wire.StatePage, cursorKind) {
	ctx, cancel := context.WithTimeout(ctx, wire.StateWait)
	defer cancel()
	for due := !query.Wait; ; {
		v, tells := f.look(cursor)
		var paced <-chan time.Time
		switch {
		case !tells:
			return nil, foreign
		case due || ctx.Err() != nil:
			return v.answer(cursor, query)
		case v.hasNews(cursor, query.StateQuery):
			// The spread keeps a crowd's answers from being written all at once.
			due, v.grown, paced = true, nil, time.After(v.pace/2+rand.N(v.pace/2))
		case len(v.newer) > 0:
			cursor = v.newer[len(v.newer)-1].cursor
		}
		v.newer = nil
		select {
		case <-v.grown:
		case <-paced:
		case <-ctx.Done():
		}
	}
}

// view is a feed at one moment, as seen from a cursor.
type view struct {
	newer []*stretch
	lags  bool
	grown <-chan struct{}
	pace  time.Duration
}

func (f *feed) look(cursor chain.ID) (v view, tells bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.window != nil {
		v.newer, tells = f.window.since(cursor)
		v.lags, v.grown, v.pace = f.window.lags, f.grown, min(time.Duration(f.followers.requests)*paceEach, longestPace)
	}
	return v, tells
}

func (v view) hasNews(cursor chain.ID, query *wire.StateQuery) bool {
	return slices.ContainsFunc(v.newer, func(s *stretch) bool {
		return slices.ContainsFunc(s.after(cursor.Seq()), func(c change) bool { return c.wantedBy(query) })
	})
}

func (v view) answer(cursor chain.ID, query Request) (*wire.StatePage, cursorKind) {
	page := &wire.StatePage{Cursor: cursor[:], KnowsAuthors: query.Author}
	if len(v.newer) > 0 {
		page = merge(query, cursor.Seq(), v.newer...)
	}
	switch {
	case page.More:
		return page, amidWindow
	case v.lags:
		return page, behind
	}
	return page, latest
}
