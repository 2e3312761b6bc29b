package history

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/bridge/crowd"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// answer gathers the frames that are ready into one write, since a crowd's cost is its packets.
type answer struct {
	*Server
	Request
	ranges plan
	place  crowd.Place
	// shed ends the read, and drops the frames that have gathered.
	shed context.CancelCauseFunc
	// inHand is the view of the piece that it has last taken from its ranges.
	inHand View
	// words has what the homes have said since they located the ranges.
	locatedAt time.Time
	words     map[View]word
	// heard is the last deletion that it has passed, and deleted has those since its start, by channel.
	heard   *deletion
	deleted map[string][]chain.ID
	// begun are the channels of which it has sent a page.
	begun map[string]bool

	frames []wire.Message
	// pages are those among the frames, and views and held are theirs.
	pages    []*gathered
	views    []View
	held     []*hold
	bytes    int
	priority crowd.Priority
}

// flush sends the frames that have gathered, and the end if there is one. After a problem it has not sent the end.
func (a *answer) flush(ctx context.Context, end *wire.ReadEnd) *wire.Problem {
	defer func() {
		a.holds.release(a.held...)
		a.frames, a.pages, a.views, a.held, a.bytes = nil, nil, nil, nil, 0
	}()
	if len(a.frames) == 0 {
		return a.write(end)
	}
	for len(a.frames) > 0 {
		if problem := a.inTurn(ctx, a.priority, func() *wire.Problem { return a.writeWhenAdmitted(ctx, end) }); problem != nil {
			return problem
		}
	}
	return nil
}

func (a *answer) writeWhenAdmitted(ctx context.Context, end *wire.ReadEnd) (problem *wire.Problem) {
	doubted := false
	cancelled := a.admit(ctx, a.To, min(a.bytes, a.room()), a.priority, func() {
		if doubted = len(a.pages) > 0 && slices.ContainsFunc(a.views, a.doubts); !doubted {
			problem = a.write(end)
		}
	})
	if doubted {
		if problem = a.confirm(ctx, a.views, a.pages); problem == nil {
			problem = a.write(end)
		}
	}
	return cmp.Or(cancelled, problem)
}

// room returns the bytes of pages that the next write may have.
func (a *answer) room() int {
	if a.TakesSlices {
		return a.Share.slicer.room()
	}
	return wire.MaxFrameBytes
}

// write sends as many of the frames as there is room for.
func (a *answer) write(end *wire.ReadEnd) *wire.Problem {
	if !a.stillAllowed() {
		// The peer asks again, and then hears which of its channels it was.
		return wire.Problemf(wire.Code_CODE_UNAVAILABLE, "a grant has ended")
	}
	if a.eraseHeard(a.pages); len(a.pages) > 0 && a.pages[0].spoilt {
		a.Share.slicer.noteSpoilt()
		return errDeleted
	}
	a.correctCharge()
	for _, view := range a.views {
		a.begun[view.Channel] = true
	}
	frames, rest, bytes := a.frames, []wire.Message(nil), a.bytes
	if a.TakesSlices {
		frames, rest, bytes = a.Share.slicer.cut(frames)
	}
	a.frames, a.bytes = rest, max(a.bytes-bytes, 1)
	a.dropSentPages()
	if end != nil && len(rest) == 0 {
		a.Over()
		frames = append(frames, end)
	}
	if len(frames) > 0 {
		a.To.Send(frames...)
	}
	return nil
}

func (a *answer) stillAllowed() bool {
	channels := make([]string, len(a.views))
	for i, view := range a.views {
		channels[i] = view.Channel
	}
	return len(channels) == 0 || cmp.Or(a.Allowed(channels...)...) == nil
}

// dropSentPages follows a write. If frames are left, the first is the rest of a page.
func (a *answer) dropSentPages() {
	for ; len(a.pages) > 0; a.pages = a.pages[1:] {
		if page := a.pages[0]; len(a.frames) > 0 && a.frames[0] == page.frame {
			page.begun = true
			return
		}
	}
}

// correctCharge allows for what has been erased in the pages since they were charged. A reader gives credit only
// for the bytes that it gets, so any others would be lost to its window for good.
func (a *answer) correctCharge() {
	for _, page := range a.pages {
		a.Credit.bytes.Add(int64(page.charged - page.run.Bytes()))
		page.charged = page.run.Bytes()
	}
}

// sendPiece sends a piece as one page, or as several if its payloads are large.
func (a *answer) sendPiece(ctx context.Context, next step, priority crowd.Priority) *wire.Problem {
	a.inHand = next.View
	for rest := next; rest.after < rest.through; {
		run, problem := a.take(ctx, rest)
		if problem != nil {
			return problem
		}
		inHand := a.holds.add(run.of, a.To, a.shed)
		if rest.after = run.Through(); a.Descending && rest.after < rest.through {
			problem, rest.through = a.sendBackward(ctx, rest, uint64(run.Len()), priority), rest.after
		}
		if problem == nil {
			problem = a.sendPage(ctx, next, run, priority)
		}
		if a.holds.release(inHand); problem != nil {
			return problem
		}
	}
	return nil
}

// sendBackward sends the rest of a piece from its end. A home gives a range from its start, so the first part has
// as many messages as filled a page. The next grow fast, in case those were unusually large.
func (a *answer) sendBackward(ctx context.Context, rest step, stride uint64, priority crowd.Priority) *wire.Problem {
	const growth = 8
	for part := rest; part.through > rest.after; part.through, stride = part.after, stride*growth {
		part.after = part.through - min(stride, part.through-rest.after)
		if problem := a.sendPiece(ctx, part, priority); problem != nil {
			return problem
		}
	}
	return nil
}

// take returns a piece's first records. What has gathered does not wait for a load.
func (a *answer) take(ctx context.Context, want step) (run excerpt, problem *wire.Problem) {
	if problem = a.awaitCredit(ctx); problem != nil {
		return run, problem
	}
	if want.recent {
		if run, held := a.cache.recall(want.piece); held {
			return run, nil
		}
	}
	if problem = a.flush(ctx, nil); problem != nil {
		return run, problem
	}
	return a.cache.get(ctx, want.piece)
}

func (a *answer) awaitCredit(ctx context.Context) *wire.Problem {
	if len(a.begun) > 0 && a.Credit.recalled.Load() {
		return errRecalled
	}
	if a.Credit.bytes.Load() > 0 {
		return nil
	}
	if problem := a.flush(ctx, nil); problem != nil {
		return problem
	}
	defer a.idle(&a.place)()
	return a.Credit.await(ctx)
}

func (a *answer) sendPage(ctx context.Context, of step, run excerpt, priority crowd.Priority) *wire.Problem {
	problem := a.awaitCredit(ctx)
	// A page waits only with pages of its own priority. A range's live end may go with the part before it.
	if problem == nil && (priority > a.priority || a.bytes+run.Bytes() > writeBytes) {
		problem = a.flush(ctx, nil)
	}
	if problem != nil {
		return problem
	}
	if len(a.frames) == 0 {
		a.priority = priority
	}
	a.Credit.bytes.Add(-int64(run.Bytes()))
	frame := &wire.Page{Id: a.Id, Query: uint32(of.query), Run: run.Frame(of.Channel, run.Seal)}
	if a.Inflates && !of.recent && (!a.TakesSlices || a.Share.slicer.mayDeflate()) {
		a.cache.deflate(of.View, run.Run, frame)
	}
	a.frames, a.pages = append(a.frames, frame), append(a.pages, &gathered{View: of.View, run: run.Run, frame: frame, charged: run.Bytes()})
	a.held = append(a.held, a.holds.add(run.of, a.To, a.shed))
	if !slices.Contains(a.views, of.View) {
		a.views = append(a.views, of.View)
	}
	if a.bytes += run.Bytes(); !of.recent && priority != crowd.Live {
		return a.flush(ctx, nil)
	}
	return nil
}
