// Package statefeed answers a bridge's reads of state. All who follow one prefix in a channel share one request to its home
// for each tick in which it has changed. The more they are, the longer each waits for an answer, in which the changes merge.
// Equal reads share their requests too, and so do followers that catch up.
package statefeed

import (
	"context"
	"math/bits"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/base/memory"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// Home is the way to every channel's home.
type Home interface {
	// State takes a request that has no ID, channel or epoch yet.
	State(context.Context, *wire.Fetch) (*wire.StatePage, *wire.Problem)
	// WatchState signals soon, and then whenever the channel's state may have changed, until stop is called.
	WatchState(channel string, signal chan<- struct{}) (stop func())
	// Era rises before State returns a page that may be of another history than those before it.
	Era() uint64
}

// Server serves one bridge.
type Server struct {
	ctx   context.Context
	home  Home
	calls calls
	given given
	room  room
	// Beyond mostFeeds, a feed ends with its last follower's request.
	mostFeeds int

	mu    sync.Mutex
	feeds map[subject]*feed
}

// subject has the era in which a request came, so that no cursor shares a feed or a page with those of another history.
type subject struct {
	channel, prefix string
	era             uint64
}

// Request is a query that has passed keyed.CheckQuery.
type Request struct {
	*wire.StateQuery
	User string
	// PageBytes is the size at which an answer with changes ends.
	PageBytes int
	// FromHome rules out an answer from the bridge's memory.
	FromHome bool
}

func (r Request) payer() uint64 { return xxhash.Sum64String(r.User) }

// NewServer returns a server whose feeds end with ctx.
func NewServer(ctx context.Context, home Home, budget memory.Budget) *Server {
	return &Server{
		ctx: ctx, home: home, calls: calls{ctx: ctx, home: home, lines: map[any]*line{}}, given: newGiven(budget.Reads()),
		room: room{most: int64(budget.Changes())}, mostFeeds: budget.Reads(), feeds: map[subject]*feed{},
	}
}

// Serve answers a request. Other requests may get the same page, so nobody may change it.
func (s *Server) Serve(ctx context.Context, request Request) (*wire.StatePage, *wire.Problem) {
	if len(request.After) == 0 {
		return s.read(ctx, request)
	}
	of, cursor := subject{request.Channel, request.Prefix, s.home.Era()}, chain.IDFromBytes(request.After)
	known := s.given.kindOf(of, cursor)
	if !request.FromHome && (request.Wait && known != foreign || known == amidWindow) {
		if f := s.join(of, cursor, known == latest, request.payer()); f != nil {
			page, kind := f.await(ctx, cursor, request)
			if s.leave(f, request.payer()); ctx.Err() != nil {
				return nil, errGivenUp
			} else if page != nil {
				s.given.note(of, page.Cursor, kind)
				return page, nil
			}
		}
	}
	return s.catchUp(ctx, of, request, known != foreign)
}

func (s *Server) read(ctx context.Context, request Request) (*wire.StatePage, *wire.Problem) {
	query := proto.CloneOf(request.StateQuery)
	query.Patient = false
	key, err := query.MarshalVT()
	if err != nil {
		return nil, wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	query.Patient = request.Patient
	answer := s.calls.share(ctx, string(key), &wire.Fetch{State: query}, request.payer())
	return answer.page, answer.problem
}

// catchUpKey is equal for the followers who can share a page. A cursor that is vouched for has no stamp here.
type catchUpKey struct {
	subject
	cursor    chain.ID
	vouched   bool
	pageBytes int
}

// catchUp asks the home for the changes after a follower's cursor. Only the home can tell whether a cursor is of its history,
// but those that it has just given share a request with all others at their place.
func (s *Server) catchUp(ctx context.Context, of subject, request Request, vouched bool) (*wire.StatePage, *wire.Problem) {
	cursor := chain.IDFromBytes(request.After)
	key := catchUpKey{of, cursor, vouched, request.PageBytes}
	if vouched {
		key.cursor = chain.NewID(0, cursor.Shard(), cursor.Epoch(), cursor.Seq())
	}
	if request.Count || request.Author || keyed.NamesOwner(request.StateQuery) {
		// Little of the page may be for this follower, who would never gain on large values.
		key.pageBytes = keyed.LargestPageBytes
	}
	answer := s.calls.share(ctx, key, &wire.Fetch{State: of.after(cursor), PageBytes: uint32(key.pageBytes)}, request.payer())
	if answer.page.GetLost() && vouched {
		return s.catchUp(ctx, of, request, false)
	} else if answer.changes == nil {
		return answer.page, answer.problem
	}
	changes, kind := answer.changes, latest
	if changes.more && changes.maySpan {
		changes = changes.through(meetingPlace(cursor.Seq(), changes.cursor.Seq()))
	}
	page := merge(request, cursor.Seq(), changes)
	if page.More = page.More || changes.more; page.More {
		kind = behind
	}
	s.given.note(of, page.Cursor, kind)
	return page, nil
}

// meetingPlace is a round seq in the last quarter of a range. Followers that stop there soon ask for the same pages, wherever they began.
func meetingPlace(after, through uint64) uint64 {
	step := uint64(1) << (bits.Len64((through-after)/4|1) - 1)
	return through / step * step
}

func (of subject) after(cursor chain.ID) *wire.StateQuery {
	return &wire.StateQuery{Channel: of.channel, Prefix: of.prefix, After: cursor[:]}
}

// join returns the subject's feed, or nil. One begins only at a cursor that was the latest just now, since it has to catch up from there.
func (s *Server) join(of subject, cursor chain.ID, mayBegin bool, user uint64) *feed {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeds[of]
	if f == nil {
		if !mayBegin {
			return nil
		}
		ctx, stop := context.WithCancel(s.ctx)
		f = newFeed(subject{strings.Clone(of.channel), strings.Clone(of.prefix), of.era}, cursor, &s.room, stop)
		s.feeds[f.subject] = f
		go func() {
			defer s.end(f)
			f.run(ctx, s.home, cursor)
		}()
	}
	f.add(user)
	return f
}

func (s *Server) leave(f *feed, user uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := f.remove(user); last && len(s.feeds) > s.mostFeeds {
		s.endLocked(f)
	}
}

func (s *Server) end(f *feed) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endLocked(f)
}

func (s *Server) endLocked(f *feed) {
	if s.feeds[f.subject] == f {
		delete(s.feeds, f.subject)
		f.end()
	}
}
