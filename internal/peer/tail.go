package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/peer/renewal"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// tailPause is how long a tail that has caught up with a shard waits before it asks again.
	tailPause = 200 * time.Millisecond
	// startTime is how long "the oldest that is kept" may wait for an answer. What expires after that is a gap.
	startTime     = 5 * time.Second
	liveTailBytes = 64 << 10
	// An answer of over queuedBytes that takes queuedTime, besides round trips, has queued on the link.
	queuedBytes = 16 << 10
	queuedTime  = time.Second
)

// Shards returns the number of shards, once the peer has a map.
func (p *Peer) Shards() int {
	p.hub.Lock()
	defer p.hub.Unlock()
	if p.core.Map == nil {
		return 0
	}
	return len(p.core.Map.Shards)
}

// Tail follows a shard from a place, or from now if that is nil, with the state that a filter chooses. It hands each answer
// to take, and each failure that is worth a retry, until ctx ends or the failure is final. It asks for no more while take runs.
func (p *Peer) Tail(ctx context.Context, shard uint32, after *wire.TailPlace, state *wire.EntryFilter, take func(*wire.Tailed, error)) error {
	var wait uplink.ReadWait
	began, atStart := time.Now(), after != nil && after.Stamp == 0 && !after.Begun
	madeAt := p.Moment()
	var firstDeniedAt time.Duration
	shards, caughtUp := max(p.Shards(), 1), after == nil
	// cuts counts the answers in a row that left several messages. One is a burst, and more are a catch-up, which asks for ever more.
	for cuts, tries := 0, (tailTries{}); ; {
		size := min(uint32(liveTailBytes)<<min(max(cuts-1, 0), 8), wire.MaxTailBytes)
		if waited := time.Since(began); atStart && waited > startTime {
			after = &wire.TailPlace{Epoch: after.Epoch, Begun: true, WaitedMs: uint64(waited.Milliseconds())}
		}
		request := &wire.Tail{Shard: shard, After: after, Bytes: size, State: state}
		if caughtUp {
			keepToShare(request, shards)
		}
		answer, err := p.askTail(ctx, madeAt, request, &wait, tries.preferStandby(time.Since(began)))
		problem, _ := errors.AsType[*wire.Problem](err)
		pause := tailPause
		if cuts++; answer.GetLeft() <= 1 {
			cuts = 0
		}
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case p.isFinal(problem, mayTail, &firstDeniedAt):
			return problem
		case err != nil:
			pause = problem.Retry() + rand.N(tries.Failed(false))
		case answer.More:
			pause = 0
			fallthrough
		default:
			after, wait, atStart, caughtUp = placeAfter(after, answer), uplink.ReadWait{}, false, !answer.More
			firstDeniedAt = 0
			tries.progressed()
		}
		take(answer, err)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// placeAfter adds the tail's last places in earlier terms to where it goes on. A force's survivor may lack the latest.
func placeAfter(last *wire.TailPlace, answer *wire.Tailed) *wire.TailPlace {
	next, earlier := answer.Next, last.GetEarlier()
	if last.GetTerm() != 0 && last.Term != next.GetTerm() {
		earlier = append(slices.Clip(earlier[max(len(earlier)+1-wire.MaxEarlierTerms, 0):]), &wire.TailPlace{Stamp: last.Stamp, Term: last.Term})
	}
	if len(earlier) == 0 || answer.Undone || last.Epoch != next.GetEpoch() {
		return next
	}
	next = proto.CloneOf(next)
	next.Earlier = earlier
	return next
}

func mayTail(g *access.Grant, _ string) bool { return g.MayTail() }

func (p *Peer) askTail(ctx context.Context, madeAt renewal.Moment, request *wire.Tail, wait *uplink.ReadWait, standby bool) (answer *wire.Tailed, err error) {
	if denial := p.denialOfFollower(madeAt); denial != nil {
		return nil, denial
	}
	// Quiet shards' answers say nothing of the link's rate, so the requests that catch up have a room within the room.
	bytes, rooms := heldBy(request), []*tailRoom{p.tailRoom}
	if request.Bytes > liveTailBytes {
		rooms = []*tailRoom{p.catchUpRoom, p.tailRoom}
	}
	var askedAt time.Time
	for _, room := range rooms {
		if err := room.take(ctx, bytes); err != nil {
			return nil, err
		}
		defer func() {
			small := len(answer.GetMessages()) <= queuedBytes && (answer != nil || room == p.tailRoom)
			room.free(bytes, small || answer != nil && time.Since(askedAt) < queuedTime+3*p.roundTrip())
		}()
	}
	askedAt = time.Now()
	r, err := p.sendQuestion(standby, func(id uint64) wire.Message { request.Id = id; return request })
	if err != nil {
		return nil, err
	}
	defer p.stopRead(r, context.Canceled)
	limit := uplink.SpansTime
	if request.Bytes > liveTailBytes {
		limit = uplink.PageTime
	}
	if err := p.await(ctx, r, wait, limit, wire.Never, func() bool { answer = r.tailed; return answer != nil }); err != nil {
		return nil, err
	}
	return answer, checkTailed(request, answer)
}

// checkTailed makes sure that an answer goes on from the request's place, in order.
func checkTailed(request *wire.Tail, answer *wire.Tailed) error {
	if request.State != nil && !answer.WithState {
		return keyed.ErrNoTailing
	}
	var last chain.Stamp
	if request.Listing == nil {
		last = chain.Stamp(request.After.GetStamp())
	}
	for rest := answer.Messages; len(rest) > 0; {
		_, record, next, err := chain.NextNamed(rest)
		if err != nil || record.ID().Stamp() <= last || record.ID().Shard() != request.Shard {
			return reading.ErrBadPage
		}
		if rest = next; request.Listing == nil {
			last = record.ID().Stamp()
		}
	}
	if answer.Next == nil || chain.Stamp(answer.Next.Stamp) < last && !answer.Undone {
		return reading.ErrBadPage
	}
	return nil
}
