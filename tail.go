package shardline

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// tailStallTime is longer than an election.
const tailStallTime = 1500 * time.Millisecond

// TailEvent is one step of a [Tail]. Its kinds are those of a subscription, for a shard in place of a channel:
// EventMessage, EventProgress, EventReset, EventExpired, EventStalled and EventResumed. EventCaughtUp comes once, when
// the tail has had all that was acknowledged before it began. A tail [WithState] also has EventState and EventStateExpired.
type TailEvent struct {
	Kind    EventKind
	Message Message
	Change  StateChange
	Shard   int
	// Through is set with EventReset and EventExpired. The shard goes on with the messages whose IDs sort after it.
	Through ID
	// GivenUp is set with EventExpired if the messages were lost to damage in a force, so that no tail can have them.
	GivenUp bool
	// OwnRetention is set with EventExpired if the messages were only of channels that have a shorter retention than the network.
	OwnRetention bool
	Progress     Progress
	// Err is the cause of EventStalled.
	Err error
}

// Tail is every message of every channel, for one goroutine. Each shard's come in the order of their IDs,
// and a shard that is down holds up no other.
type Tail struct {
	node    *peer.Peer
	network identity.Key
	ctx     context.Context
	stop    context.CancelCauseFunc
	answers chan tailAnswer
	// state is nil in a tail of messages alone.
	state     *wire.EntryFilter
	fromStart bool
	// places are each replaced whole, and never changed.
	places []*wire.TailPlace
	shards []tailedShard
	// queue has answers that have come, of which the first may be partly read. told has what goes before them.
	queue    []tailAnswer
	told     []TailEvent
	done     uint64
	caughtUp bool
}

type tailAnswer struct {
	*wire.Tailed
	shard int
	err   error
}

// onlyMovesCursor reports whether the answer's next step has no event.
func (a tailAnswer) onlyMovesCursor() bool {
	log, record, _, _ := chain.NextNamed(a.Messages)
	return !a.Undone && !a.Expired && (record == nil || !record.Shown() && !wire.IsStateLog(string(log)))
}

type tailedShard struct {
	failingSince                time.Time
	answered, caughtUp, stalled bool
	left                        uint64
	// goal is the shard's committed time at its first answer, or at its last reset. With state it is that of its last answer.
	goal uint64
	// trimmed is the stamp up to which the caller knows that clearings can be missing.
	trimmed uint64
}

// Tail follows all channels that there are or will be, if a grant has the right to. ctx bounds only the
// call. From [TailNow] it needs an answer from every shard, and nothing that is acknowledged afterwards is missed.
func (p *Peer) Tail(ctx context.Context, from TailCursor, options ...TailOption) (*Tail, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, readPatience, fmt.Errorf("%w for the tail's shards", ErrUnavailable))
	defer cancel()
	t := &Tail{node: p.node, network: p.network, answers: make(chan tailAnswer), fromStart: from == TailStart}
	for _, option := range options {
		option(t)
	}
	if err := keyed.CheckFilter(t.state); err != nil {
		return nil, invalid(err)
	}
	shards, err := p.shards(ctx)
	if err != nil {
		return nil, err
	}
	places, err := from.decode(p.network, shards)
	if err != nil {
		return nil, err
	}
	t.places, t.shards = places, make([]tailedShard, shards)
	t.ctx, t.stop = context.WithCancelCause(context.Background())
	go func() {
		select {
		case <-p.node.Done():
			t.stop(ErrClosed)
		case <-t.ctx.Done():
		}
	}()
	placed := make(chan tailAnswer, len(places))
	for shard, after := range places {
		if from == TailNow {
			after = nil
		}
		go t.follow(p, shard, after, placed)
	}
	if err := t.awaitPlaces(ctx, from, placed); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// shards waits for the peer's first map.
func (p *Peer) shards(ctx context.Context) (int, error) {
	if p.node.Shards() == 0 {
		if err := p.node.Connected(ctx); err != nil {
			return 0, publicError(err)
		}
	}
	return p.node.Shards(), nil
}

// follow also sends the shard's first answer to placed.
func (t *Tail) follow(p *Peer, shard int, after *wire.TailPlace, placed chan<- tailAnswer) {
	t.stop(publicError(p.node.Tail(t.ctx, uint32(shard), after, t.state, func(answer *wire.Tailed, err error) {
		if placed != nil && err == nil {
			placed <- tailAnswer{Tailed: answer, shard: shard}
			placed = nil
		}
		if placed == nil || after != nil {
			select {
			case t.answers <- tailAnswer{answer, shard, err}:
			case <-t.ctx.Done():
			}
		}
	})))
}

// awaitPlaces waits for every shard's place. A tail that has those needs one answer, to know that it has the right.
func (t *Tail) awaitPlaces(ctx context.Context, from TailCursor, placed <-chan tailAnswer) error {
	failures := t.answers
	if from == TailNow {
		failures = nil
	}
	for missing := len(t.places); missing > 0; {
		select {
		case answer := <-placed:
			if from != TailNow {
				return nil
			}
			t.places[answer.shard] = answer.Next
			missing--
		case answer := <-failures:
			t.take(answer)
		case <-t.ctx.Done():
			return context.Cause(t.ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Cursor returns the place just after the last event that has been yielded.
func (t *Tail) Cursor() TailCursor { return encodeTailCursor(t.network, t.places) }

// Buffered reports whether another event is at hand. When none is, it is a good time to commit.
func (t *Tail) Buffered() bool {
	for len(t.told) == 0 && len(t.queue) > 0 && t.queue[0].onlyMovesCursor() {
		t.step()
	}
	return len(t.told) > 0 || len(t.queue) > 0
}

// Close ends the tail. Any goroutine may call it.
func (t *Tail) Close() { t.stop(ErrClosed) }

// Events yields until ctx ends, the tail or its peer is closed, or the right is lost, and then that error.
// A later loop goes on where one has stopped.
func (t *Tail) Events(ctx context.Context) iter.Seq2[TailEvent, error] {
	return func(yield func(TailEvent, error) bool) {
		for {
			event, err := t.next(ctx)
			if !yield(event, err) || err != nil {
				return
			}
		}
	}
}

func (t *Tail) next(ctx context.Context) (event TailEvent, err error) {
	for {
		switch {
		case ctx.Err() != nil:
			return event, context.Cause(ctx)
		case t.ctx.Err() != nil:
			return event, context.Cause(t.ctx)
		case len(t.told) > 0:
			event, t.told = t.told[0], t.told[1:]
			return event, nil
		case len(t.queue) > 0:
			if event = t.step(); event.Kind != "" {
				return event, nil
			}
			continue
		}
		select {
		case answer := <-t.answers:
			t.take(answer)
		case <-ctx.Done():
		case <-t.ctx.Done():
		}
	}
}

func (t *Tail) take(answer tailAnswer) {
	shard := &t.shards[answer.shard]
	switch {
	case answer.err == nil:
		if shard.stalled {
			t.told = append(t.told, TailEvent{Kind: EventResumed, Shard: answer.shard})
		}
		// A tail from the start has had no value that a trimmed write could have cleared.
		if answer.TrimmedThrough > shard.trimmed && !t.fromStart {
			shard.trimmed = answer.TrimmedThrough
			t.told = append(t.told, TailEvent{Kind: EventStateExpired, Shard: answer.shard, Through: chain.NewID(chain.Stamp(shard.trimmed)+1, 0, 0, 0)})
		}
		shard.failingSince, shard.stalled = time.Time{}, false
		t.queue = append(t.queue, answer)
	case shard.failingSince.IsZero():
		shard.failingSince = time.Now()
	case !shard.stalled && time.Since(shard.failingSince) > tailStallTime:
		shard.stalled = true
		t.told = append(t.told, TailEvent{Kind: EventStalled, Shard: answer.shard, Err: fmt.Errorf("%w: %v", ErrUnavailable, answer.err)}) //nolint:errorlint // The cause is only for people to read.
	}
}

// step moves the cursor by one event of the first answer. One that only moves the cursor has no kind.
func (t *Tail) step() TailEvent {
	answer := &t.queue[0]
	event, next := TailEvent{Shard: answer.shard}, answer.Next
	switch through := chain.NewID(chain.Stamp(next.Stamp)+1, 0, 0, 0); {
	case answer.Undone:
		event.Kind, event.Through = EventReset, through
	case answer.Expired:
		event.Kind, event.Through, event.GivenUp, event.OwnRetention = EventExpired, through, answer.GivenUp, answer.OwnRetention
	case len(answer.Messages) > 0:
		channel, record, rest, _ := chain.NextNamed(answer.Messages)
		answer.Messages = rest
		t.done++
		if log := string(channel); wire.IsStateLog(log) {
			event.Kind, event.Change = EventState, changeOf(log, record)
		} else if record.Shown() {
			event.Kind, event.Message = EventMessage, messageOf(log, record, endsOf(answer.Next))
		}
		if len(rest) > 0 {
			t.places[answer.shard] = placeWithin(answer.Tailed, record.ID().Stamp())
			return event
		}
	}
	t.places[answer.shard] = next
	t.noteProgress(*answer)
	t.queue = slices.Delete(t.queue, 0, 1)
	return event
}

func (t *Tail) noteProgress(answer tailAnswer) {
	shard := &t.shards[answer.shard]
	// Any answer with state may have passed over a value, for the sake of a write that has come since.
	if !shard.answered || answer.Undone || answer.WithState {
		shard.goal = answer.Committed
	}
	// A reader that is slower than the posts never gets the last answer.
	reached := !answer.More && !answer.Next.IsBehindMerged() || answer.Next.Stamp >= shard.goal
	shard.answered, shard.left, shard.caughtUp = true, answer.Left, shard.caughtUp || reached
	if t.caughtUp || slices.ContainsFunc(t.shards, func(s tailedShard) bool { return !s.answered }) {
		return
	}
	progress := Progress{Done: t.done, Total: t.done}
	for _, s := range t.shards {
		progress.Total += s.left
	}
	if progress.Total > 0 {
		t.told = append(t.told, TailEvent{Kind: EventProgress, Progress: progress})
	}
	if t.caughtUp = !slices.ContainsFunc(t.shards, func(s tailedShard) bool { return !s.caughtUp }); t.caughtUp {
		t.told = append(t.told, TailEvent{Kind: EventCaughtUp})
	}
}
