package reading

import (
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// EarlyMessages is the most that come with their spans: a screenful of twenty channels, or a short absence.
const EarlyMessages = 1000

// ErrBadPage ends a read whose answer does not fit its request.
var ErrBadPage = errors.New("the bridge sent a page that does not verify")

// StoppedError wraps a callback's error, which no retry can mend.
type StoppedError struct{ Cause error }

func (e StoppedError) Error() string { return e.Cause.Error() }

// Request asks for ranges of channels. Its callbacks get a query's index, and end the download by returning an error.
type Request struct {
	Queries    []*wire.Query
	Descending bool
	// OutlastsDenial has a denied query tried again, as one whose home did not answer is.
	OutlastsDenial bool
	// AwaitsGrant has it wait beyond the 5 s after a grant's end, as the channel of a new subscription does.
	AwaitsGrant bool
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
}

// Page is a run whose seal has been checked, and the index of its query in the present read.
type Page struct {
	Query   int
	Channel string
	Epoch   uint32
	Run     chain.Run
}

// Ranges is how far a request has got. Each read asks for what is left, so a download goes on at any bridge.
type Ranges struct {
	Request
	// Located is whether any query has got its range.
	Located bool
	// Electing is for how long, by the last spans, a home that gave none may only be electing.
	Electing time.Duration
	parts    []*part
}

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

func (t *part) goOnAfter(cursor *wire.Cursor) {
	t.query = &wire.Query{Channel: t.query.Channel, After: cursor, BeforeSeq: t.through + 1, Earlier: t.query.Earlier}
}

// NewRanges begins a request.
func NewRanges(request Request) *Ranges {
	r := &Ranges{Request: request}
	for i, query := range request.Queries {
		r.parts = append(r.parts, &part{index: i, query: query})
	}
	return r
}

// Read returns the next read, without its ID and window.
func (r *Ranges) Read() *wire.Read {
	read := &wire.Read{Descending: r.Descending}
	if r.Run == nil {
		// A longer download waits for its reader, and so goes behind any screenful.
		read.Most = EarlyMessages
	}
	for _, t := range r.parts {
		read.Queries = append(read.Queries, t.query)
	}
	return read
}

// EndRead follows each read, and reports whether all the ranges are finished.
func (r *Ranges) EndRead() (whole bool) {
	r.parts = slices.DeleteFunc(r.parts, func(t *part) bool { return t.finished })
	return len(r.parts) == 0
}

// TakeSpans takes a read's spans. It returns the problem of a query that is to be tried again, apart from any error.
func (r *Ranges) TakeSpans(spans []*wire.Span, denialIsFinal func(channel string, denial *wire.Problem) bool) (setback *wire.Problem, err error) {
	if len(spans) != len(r.parts) {
		return nil, ErrBadPage
	}
	setback, err = r.locate(spans, denialIsFinal)
	if err == nil && setback != nil && r.SetAside != nil {
		err = r.setAside(spans)
	}
	return setback, err
}

func (r *Ranges) locate(spans []*wire.Span, denialIsFinal func(channel string, denial *wire.Problem) bool) (setback *wire.Problem, err error) {
	r.Electing = 0
	for i, span := range spans {
		t := r.parts[i]
		if span.Problem.GetCode() == wire.Code_CODE_DENIED && (r.OutlastsDenial || !denialIsFinal(t.query.Channel, span.Problem)) {
			span.Problem = wire.Problemf(wire.Code_CODE_UNAVAILABLE, "%v, and the grant is being renewed", span.Problem)
			if r.Appealed != nil {
				r.Appealed(t.index)
			}
		}
		if span.Problem != nil && !span.Problem.Permanent() {
			setback, t.through = span.Problem, t.after
			r.Electing = max(r.Electing, time.Duration(setback.ElectingMs)*time.Millisecond)
			if r.Setback != nil {
				r.Setback(t.index, setback)
			}
			continue
		}
		if span.Epoch != t.epoch || span.ResetTo != nil || span.ExpiredThrough != 0 {
			t.seam = nil
		}
		t.epoch, t.ends, t.after, t.through = span.Epoch, span.Ends, span.After.GetSeq(), span.Through
		if t.goOnAfter(span.After); span.ResetTo != nil {
			t.query.Earlier = nil
		}
		if err := r.Span(t.index, span); err != nil {
			return nil, StoppedError{err}
		}
		r.Located = r.Located || span.Problem == nil
		if span.Problem != nil || r.Run == nil {
			t.through = t.after
		}
		if err := r.finishIfWhole(t); err != nil {
			return nil, err
		}
	}
	return setback, nil
}

func (r *Ranges) setAside(spans []*wire.Span) error {
	if !slices.ContainsFunc(r.parts, func(t *part) bool { return t.after < t.through }) {
		return nil
	}
	for i, t := range r.parts {
		if spans[i].Problem != nil && !t.finished {
			t.finished = true
			if err := r.SetAside(t.index); err != nil {
				return StoppedError{err}
			}
		}
	}
	return nil
}

// TakePage passes on a page, if it adjoins what its range has had.
func (r *Ranges) TakePage(page Page) error {
	if page.Query >= len(r.parts) {
		return ErrBadPage
	}
	t, run := r.parts[page.Query], page.Run
	adjoins, near, far := run.After() == t.after && run.Through() <= t.through, run.HashAt(run.After()), run.Hash()
	if r.Descending {
		adjoins, near, far = run.Through() == t.through && run.After() >= t.after, far, near
	}
	if !adjoins || run.Len() == 0 || page.Channel != t.query.Channel || page.Epoch != t.epoch || t.seam != nil && *t.seam != near {
		return ErrBadPage
	}
	if r.Descending {
		t.through = run.After()
		t.goOnAfter(t.query.After)
	} else {
		t.after = run.Through()
		t.goOnAfter(chain.WithEnds(chain.CursorAt(run.Record(t.after).ID()), t.ends))
	}
	t.seam = &far
	if err := r.Run(t.index, run); err != nil {
		return StoppedError{err}
	}
	return r.finishIfWhole(t)
}

func (r *Ranges) finishIfWhole(t *part) error {
	t.finished = t.after >= t.through
	if t.finished && r.Done != nil {
		if err := r.Done(t.index); err != nil {
			return StoppedError{err}
		}
	}
	return nil
}

// AreFew reports whether all the spans have a range, and an early read has brought pages for them.
func AreFew(spans []*wire.Span) bool {
	var messages uint64
	for _, span := range spans {
		if span.Problem != nil {
			return false
		}
		messages += span.Through - min(span.After.GetSeq(), span.Through)
	}
	return messages > 0 && messages <= EarlyMessages
}
