package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// earlyMessages is the most that come with their spans: a screenful of twenty channels, or a short absence.
const earlyMessages = 1000

// ErrUnavailable ends a download that ran out of patience.
var ErrUnavailable = errors.New("no bridge could answer")

// Download is a request for ranges of channels. It outlives links and bridges, by going on from
// where each range had got to. Its callbacks get a query's index, and end it by returning an error.
type Download struct {
	Queries    []*wire.Query
	Descending bool
	// Patience is how long it may go without progress. Zero is for ever.
	Patience time.Duration
	// Stragglers, if set, is how long the other queries have once one has its range, besides elections and round trips.
	Stragglers time.Duration
	// OutlastsDenial has a denied query tried again, as one whose home did not answer is.
	OutlastsDenial bool
	// Span gets each query's range, and what is left of it whenever the download resumes. A span with
	// a problem ends its query.
	Span func(query int, span *wire.Span) error
	// Setback is optional, and gets each problem after which a query is tried again.
	Setback func(query int, problem *wire.Problem)
	// Appealed is optional, and is told of a denial that waits for a new grant, and so says nothing of the home.
	Appealed func(query int)
	// Run gets a range's records, a page at a time. If it is nil, only spans are asked for.
	Run func(query int, run chain.Run) error
	// Done is optional, and is told when a range is whole.
	Done func(query int) error
	// SetAside is optional, and takes back a query whose home did not answer while others have
	// pages to fetch. Without it the query is tried again after those.
	SetAside func(query int) error
	// Early is optional. A download without Run asks for pages all the same, if they are few, and may leave them here.
	// A download with Run, of the same ranges, begins with those.
	Early *Early
}

// Early is a read whose pages are on their way before anyone takes them, which saves a round trip.
type Early struct{ read *read }

// Begun reports whether it holds a read.
func (e *Early) Begun() bool { return e != nil && e.read != nil }

// part is a query that is not finished. Once its range is known, the query names what is left.
type part struct {
	index          int
	query          *wire.Query
	epoch          uint32
	ends           string
	after, through uint64
	// seam is the chain hash where the last page ended, if there has been one.
	seam     *chain.Hash
	finished bool
}

// stopped wraps a callback's error, which no retry can mend.
type stopped struct{ error }

type download struct {
	Download
	peer     *Peer
	parts    []*part
	deadline time.Time
	progress func()
	wait     uplink.ReadWait
	// located is whether any query has got its range.
	located bool
	// electing is for how long, by the last spans, a home that gave none may only be electing.
	electing time.Duration
	// setbacks counts the attempts in a row in which a home gave no range.
	setbacks int
}

// Fetch runs a download to its end.
func (p *Peer) Fetch(ctx context.Context, request Download) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.hub.Context(), func() { cancel(ErrClosed) })()
	d := &download{Download: request, peer: p}
	for i, query := range request.Queries {
		d.parts = append(d.parts, &part{index: i, query: query})
	}
	patience, tries := request.Patience, uplink.ReadTries{}
	if patience == 0 {
		patience = wire.Never / 2
	}
	d.deadline = time.Now().Add(patience)
	d.progress = func() {
		d.deadline, d.wait = time.Now().Add(patience), uplink.ReadWait{}
		tries.Progressed()
	}
	for len(d.parts) > 0 {
		if denial := p.denialOfReads(); denial != nil && !d.OutlastsDenial {
			return denial
		}
		err := d.attempt(ctx, tries.Standby)
		if stop, ok := errors.AsType[stopped](err); ok {
			return stop.error
		}
		if d.parts = slices.DeleteFunc(d.parts, func(t *part) bool { return t.finished }); len(d.parts) == 0 {
			break
		}
		if d.located && d.Stragglers > 0 {
			d.deadline, d.Stragglers = time.Now().Add(d.electing+d.Stragglers+4*p.roundTrip()), 0
		}
		if errors.Is(err, errUnread) {
			// It has only given up its turn.
			d.progress()
		}
		problem, _ := errors.AsType[*wire.Problem](err)
		overloaded := problem.GetCode() == wire.Code_CODE_OVERLOADED
		wait := problem.Retry() + rand.N(tries.Failed(overloaded))
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case problem.Permanent():
			return problem
		case time.Until(d.deadline) < wait && overloaded:
			return problem
		case time.Until(d.deadline) < wait:
			return p.whyUnavailable(err)
		}
		p.config.Logger.Debug("a read will be asked again", "cause", err, "hint", problem.Retry())
		if overloaded {
			// The bridge has answered, and the hint's time is no sign of a fault.
			d.wait = uplink.ReadWait{}
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return nil
}

func (p *Peer) roundTrip() time.Duration {
	p.hub.Lock()
	defer p.hub.Unlock()
	return p.core.Uplink.RTT()
}

// NetworkTime returns the bridges' time.
func (l *Live) NetworkTime() time.Time { return time.UnixMilli(l.peer.core.Uplink.NetworkMs(l.now)) }

// Home returns a channel's shard and its epoch. It needs a map, which any answer of a bridge brings.
func (l *Live) Home(channel string) (shard, epoch uint32) {
	m := l.peer.core.Map
	shard = m.Home(channel)
	return shard, m.Shards[shard].Epoch
}

func (p *Peer) whyUnavailable(last error) error {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	// A denial may be of a grant that the backend has replaced, or is about to.
	if refusal := p.core.Uplink.Refusal; refusal.Permanent() && (refusal.Code != wire.Code_CODE_DENIED || p.lockedOut(now) != nil) {
		return refusal
	}
	return fmt.Errorf("%w: %v", ErrUnavailable, last) //nolint:errorlint // The last cause is only for people to read.
}

func (d *download) attempt(ctx context.Context, standby bool) error {
	early := d.Early
	if d.Early = nil; d.Run == nil && len(d.peer.readSlots) > cap(d.peer.readSlots)/4 {
		// Nobody may take its pages, so it must not keep other reads waiting for a place.
		early = nil
	}
	r, err := d.start(ctx, early, standby)
	if err != nil {
		return err
	}
	defer func() {
		if !early.Begun() {
			d.peer.stopRead(r, context.Canceled)
		}
		// A wait behind pages is no silence, and must leave time to outlast a fault. But a home that stays
		// stalled must not hold a call for as long as other reads flow.
		if d.setbacks < 2 {
			d.deadline = d.deadline.Add(r.queued)
		}
	}()
	var spans []*wire.Span
	if err := d.peer.await(ctx, r, &d.wait, uplink.SpansTime, time.Until(d.deadline), func() bool { spans = r.spans; return spans != nil }); err != nil {
		return err
	}
	if len(spans) != len(d.parts) {
		return errBadPage
	}
	setback, err := d.takeSpans(spans)
	if d.setbacks++; setback == nil {
		d.setbacks = 0
	}
	if err == nil && setback != nil && d.SetAside != nil {
		err = d.setAside(spans)
	}
	if err == nil && d.Run == nil && early != nil && areFew(spans) {
		early.read = r
	}
	for err == nil && d.Run != nil {
		var g *page
		if g, err = d.peer.nextPage(ctx, r, &d.wait); err == nil {
			err = d.takePage(g)
		}
	}
	if setback != nil && (err == nil || errors.Is(err, io.EOF)) {
		return setback
	}
	return err
}

// areFew reports whether all the spans have a range, and an early read has brought pages for them.
func areFew(spans []*wire.Span) bool {
	var messages uint64
	for _, span := range spans {
		if span.Problem != nil {
			return false
		}
		messages += span.Through - min(span.After.GetSeq(), span.Through)
	}
	return messages > 0 && messages <= earlyMessages
}

func (d *download) start(ctx context.Context, early *Early, standby bool) (r *read, err error) {
	if early.Begun() {
		r, early.read = early.read, nil
		return r, nil
	}
	request := &wire.Read{Descending: d.Descending}
	if d.Run == nil {
		// A longer download waits for its reader, and so goes behind any screenful.
		request.Most = earlyMessages
	}
	for _, t := range d.parts {
		request.Queries = append(request.Queries, t.query)
	}
	if err := d.peer.takePlace(ctx, &d.deadline); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, d.deadline)
	defer cancel()
	return d.peer.startRead(ctx, request, d.Run != nil || early != nil, standby)
}

// takeSpans returns the problem of a query that is to be tried again, apart from any error.
func (d *download) takeSpans(spans []*wire.Span) (setback *wire.Problem, err error) {
	d.electing = 0
	for i, span := range spans {
		t := d.parts[i]
		if span.Problem.GetCode() == wire.Code_CODE_DENIED && !d.endsOnDenial(t.query.Channel) {
			span.Problem = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v, and the grant is being renewed", span.Problem)
			if d.Appealed != nil {
				d.Appealed(t.index)
			}
		}
		if span.Problem != nil && !span.Problem.Permanent() {
			setback, t.through = span.Problem, t.after
			d.electing = max(d.electing, time.Duration(setback.ElectingMs)*time.Millisecond)
			if d.Setback != nil {
				d.Setback(t.index, setback)
			}
			continue
		}
		if span.Epoch != t.epoch || span.ResetTo != nil || span.ExpiredThrough != 0 {
			t.seam = nil
		}
		t.epoch, t.ends, t.after, t.through = span.Epoch, span.Ends, span.After.GetSeq(), span.Through
		t.query = &wire.Query{Channel: t.query.Channel, After: span.After, BeforeSeq: t.through + 1}
		if err := d.Span(t.index, span); err != nil {
			return nil, stopped{err}
		}
		if d.located = d.located || span.Problem == nil; span.Problem != nil || d.Run == nil {
			t.through = t.after
		}
		if err := d.finishIfWhole(t); err != nil {
			return nil, err
		}
	}
	return setback, nil
}

func (d *download) endsOnDenial(channel string) bool {
	now := d.peer.hub.Lock()
	defer d.peer.hub.Unlock()
	return !d.OutlastsDenial && d.peer.renewal.ReadDenied(now, channel)
}

func (d *download) setAside(spans []*wire.Span) error {
	if !slices.ContainsFunc(d.parts, func(t *part) bool { return t.after < t.through }) {
		return nil
	}
	for i, t := range d.parts {
		if spans[i].Problem != nil && !t.finished {
			t.finished = true
			if err := d.SetAside(t.index); err != nil {
				return stopped{err}
			}
		}
	}
	return nil
}

func (d *download) takePage(g *page) error {
	if g.query >= len(d.parts) {
		return errBadPage
	}
	t, run := d.parts[g.query], g.run
	adjoins, near, far := run.After() == t.after && run.Through() <= t.through, run.HashAt(run.After()), run.Hash()
	if d.Descending {
		adjoins, near, far = run.Through() == t.through && run.After() >= t.after, far, near
	}
	if !adjoins || run.Len() == 0 || g.channel != t.query.Channel || g.epoch != t.epoch || t.seam != nil && *t.seam != near {
		return errBadPage
	}
	if d.Descending {
		t.through = run.After()
		t.query = &wire.Query{Channel: t.query.Channel, After: t.query.After, BeforeSeq: t.through + 1}
	} else {
		t.after = run.Through()
		t.query = &wire.Query{Channel: t.query.Channel, After: chain.WithEnds(chain.CursorAt(run.Record(t.after).ID()), t.ends), BeforeSeq: t.through + 1}
	}
	t.seam = &far
	if err := d.Run(t.index, run); err != nil {
		return stopped{err}
	}
	d.progress()
	return d.finishIfWhole(t)
}

func (d *download) finishIfWhole(t *part) error {
	if t.finished = t.after >= t.through; t.finished && d.Done != nil {
		if err := d.Done(t.index); err != nil {
			return stopped{err}
		}
	}
	return nil
}
