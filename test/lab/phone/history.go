package phone

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sdk/js/src/reading/history.ts gives the reason for each of these.
const (
	historyPatience = 12 * time.Second
	standbyPatience = time.Second
	lateRequest     = 1400 * time.Millisecond
)

// request is one call of History. After a setback it begins again.
type request struct {
	phone *Phone
	query *wire.Query
	// read is nil while it waits for its next try, and is given up at spansDue unless it has its span.
	read       *read
	spansDue   time.Duration
	progressAt time.Duration
	backoff    backoff
	tryStandby bool

	span     *wire.Span
	messages []shardline.Message
	ended    bool
	outcome  chan error
}

// History returns a range in ascending order. Of the query it heeds the channel, the times and the limit, which keeps
// the newest if it is descending.
func (p *Phone) History(ctx context.Context, query shardline.Query) ([]shardline.Message, shardline.End, error) {
	r := &request{phone: p, query: queryFrame(query), outcome: make(chan error, 1)}
	p.step(func() { r.progressAt, p.requests = p.now, append(p.requests, r) })
	defer context.AfterFunc(ctx, func() { p.step(func() { r.finish(ctx.Err()) }) })()
	if err := <-r.outcome; err != nil {
		return nil, shardline.End{}, err
	}
	return r.messages, shardline.End{More: r.span.More, CompleteUntil: time.UnixMilli(r.span.CompleteUntilMs)}, nil
}

func queryFrame(query shardline.Query) *wire.Query {
	frame := &wire.Query{Channel: query.Channel, Newest: query.Descending}
	if !query.Since.IsZero() {
		frame.AfterId = new(chain.FirstIDAt(query.Since))[:]
	}
	if !query.Until.IsZero() {
		frame.BeforeId = new(chain.FirstIDAt(query.Until))[:]
	}
	if query.Limit > 0 {
		frame.Limit = new(uint64(query.Limit))
	}
	return frame
}

func (p *Phone) tickRequests(now time.Duration) {
	for _, r := range p.requests {
		if now > r.progressAt+historyPatience {
			r.finish(fmt.Errorf("%w: no history for %v", shardline.ErrUnavailable, historyPatience))
		}
		if r.read != nil && now > r.spansDue {
			p.reads.cancel(r.read)
		}
		if r.ended || r.read != nil || now < r.backoff.notBefore || p.uplink.primary == nil || !p.reads.hasRoom(true) {
			continue
		}
		via := p.uplink.primary
		r.span, r.messages, r.spansDue = nil, nil, never
		if standby := p.uplink.standby; r.tryStandby && standby.isWelcomed() {
			via, r.spansDue = standby, now+standbyPatience+3*standby.rtt
		}
		r.read = p.reads.start(via, r, []*wire.Query{r.query}, true)
	}
	p.requests = slices.DeleteFunc(p.requests, func(r *request) bool { return r.ended })
}

// awaitsHome reports whether a request has waited for a home for longer than an election takes.
func (p *Phone) awaitsHome(home uint32) bool {
	return slices.ContainsFunc(p.requests, func(r *request) bool {
		return p.now-r.progressAt > lateRequest && p.uplink.netmap.Home(r.query.Channel) == home
	})
}

func (r *request) takeSpan(_ int, span *wire.Span) { r.span, r.spansDue = span, never }

// through returns the last seq that the request has.
func (r *request) through() uint64 { return r.span.GetAfter().GetSeq() + uint64(len(r.messages)) }

func (r *request) takePage(_ int, run chain.Run) {
	if run.After() <= r.through() {
		r.messages = slices.AppendSeq(r.messages, messagesOf(r.query.Channel, run.Slice(r.through(), r.span.GetThrough())))
	}
	r.progressAt, r.backoff.failures = r.phone.now, 0
}

func (r *request) end(problem *wire.Problem) {
	r.read = nil
	if problem == nil {
		problem = r.span.GetProblem()
	}
	switch {
	case r.span != nil && r.span.Problem == nil && r.through() >= r.span.Through:
		r.finish(nil)
	case problem.Permanent():
		r.finish(problem)
	default:
		r.tryStandby = !r.tryStandby && (r.backoff.failures > 0 || problem.GetCode() == wire.Code_CODE_OVERLOADED)
		r.backoff.fail(r.phone.now, problem.Retry())
	}
}

func (r *request) finish(err error) {
	if r.ended {
		return
	}
	r.ended = true
	if r.read != nil {
		r.phone.reads.cancel(r.read)
	}
	r.outcome <- err
}
