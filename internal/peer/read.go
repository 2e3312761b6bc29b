package peer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// unreadTime is how long a read holds its places, here and at the bridge, for a reader that
	// has stopped. The download goes on from its cursor when the reader does.
	unreadTime = 5 * time.Second
	// placeTime is how long a read waits for a place before it takes a slow reader's or a long download's.
	placeTime = time.Second
	// headroomBytes is what a fast download holds unused. Every page is garbage a moment after it
	// came, and a program with a small heap would otherwise collect hundreds of times a second.
	headroomBytes = 24 << 20
)

var (
	errLinkLost = errors.New("the link to the bridge was lost")
	errStalled  = errors.New("the bridge stopped answering")
	errUnread   = errors.New("the reader paused")
)

// read is one Read or Tail request on one link. The peer's lock guards it.
type read struct {
	id      uint64
	link    wire.LinkID
	queries []*wire.Query
	arrived chan struct{}
	unread  *time.Timer
	credit  credit
	// queued is how long it has waited, since its last page, while its link was busy.
	queued time.Duration
	// placed is whether it holds one of the places for reads of history.
	placed bool
	// headroom is atomic so that it is not allocated under the lock.
	headroom atomic.Pointer[[headroomBytes]byte]

	spans []*wire.Span
	pages []*page
	// sliced is the start of the next page.
	sliced  []byte
	tailed  *wire.Tailed
	state   *wire.StatePage
	present *wire.Present
	// ended is io.EOF after a whole answer.
	ended error
}

// page is checked in a goroutine of its own, so that hashing runs beside decryption.
type page struct {
	reading.Page
	bytes   int
	err     error
	checked chan struct{}
}

func (g *page) check(checker access.Checker, m *netmap.Map, whole *wire.Page) {
	defer close(g.checked)
	frame := whole.Run
	if len(whole.Deflated) > 0 {
		if frame.Records, g.err = inflate(whole.Deflated, whole.RecordBytes); g.err != nil {
			return
		}
	}
	g.Channel, g.Epoch = frame.GetChannel(), frame.GetSeal().GetEpoch()
	if g.Run, g.err = chain.ParseRun(frame); g.err == nil && !checker.Seal(m, g.Channel, g.Run, frame.Seal) {
		g.err = reading.ErrBadPage
	}
}

// takePlace waits for a place until a deadline. It puts that off by the time in which the places' reads got answers.
func (p *Peer) takePlace(ctx context.Context, deadline *time.Time) error {
	for {
		select {
		case p.readSlots <- struct{}{}:
			return nil
		case <-time.After(placeTime):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		r, busy := p.readToShelve()
		if r != nil {
			p.shelve(r)
		}
		if busy {
			*deadline = deadline.Add(placeTime)
		} else if time.Now().After(*deadline) {
			return errStalled
		}
	}
}

// readToShelve returns the read with the most pages that wait for its reader, or else the oldest download that has
// had a turn, if there is one.
func (p *Peer) readToShelve() (chosen *read, busy bool) {
	now := p.hub.Lock()
	defer p.hub.Unlock()
	busy = now < p.answeringUntil
	for _, r := range p.reads {
		busy = busy || now < p.core.Uplink.BusyUntil(r.link)
		if (len(r.pages) > 0 || r.credit.flowing) &&
			(chosen == nil || cmp.Or(cmp.Compare(len(r.pages), len(chosen.pages)), cmp.Compare(chosen.id, r.id)) > 0) {
			chosen = r
		}
	}
	return chosen, busy
}

func (p *Peer) sendRead(request *wire.Read, paged, preferStandby bool) (*read, <-chan struct{}) {
	p.hub.Lock()
	defer p.hub.Unlock()
	via := p.core.Uplink.LinkToHomes(request.Queries, preferStandby)
	if !p.hub.Has(via) {
		return nil, p.changed
	}
	r := p.newRead(via)
	r.queries, r.placed = request.Queries, true
	if request.Id = r.id; paged {
		request.Window, request.TakesSlices, request.Inflates = uint32(r.credit.window), true, p.web != nil
	}
	p.hub.Send(via, request)
	return r, nil
}

func (p *Peer) newRead(via wire.LinkID) *read {
	p.lastRead++
	r := &read{id: p.lastRead, link: via, arrived: make(chan struct{}, 1), credit: newCredit()}
	r.unread = time.AfterFunc(wire.Never, func() { p.shelve(r) })
	p.reads[r.id] = r
	return r
}

func (p *Peer) answerRead(now time.Duration, from wire.LinkID, frame *wire.Frame) {
	if len(frame.GetPage().GetSlice()) > 0 {
		p.hub.Send(from, &wire.Credit{})
	}
	r := p.reads[frame.AnswerTo()]
	if r == nil || r.link != from {
		return
	}
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Spans:
		r.spans = kind.Spans.Spans
		if slices.ContainsFunc(r.spans, func(span *wire.Span) bool { return span.Problem == nil }) {
			p.answeringUntil = now + uplink.SpansTime
		}
	case *wire.Frame_Page:
		p.takePage(r, kind.Page)
	case *wire.Frame_Tailed:
		r.tailed = kind.Tailed
		p.endRead(r, io.EOF)
	case *wire.Frame_Present:
		r.present = kind.Present
		p.endRead(r, io.EOF)
	case *wire.Frame_StatePage:
		r.state = kind.StatePage
		p.endRead(r, io.EOF)
	case *wire.Frame_ReadEnd:
		if problem := kind.ReadEnd.Problem; problem != nil {
			p.endRead(r, problem)
		} else {
			p.endRead(r, io.EOF)
		}
	}
	r.notify()
}

func (p *Peer) takePage(r *read, frame *wire.Page) {
	if frame.Run == nil {
		if r.sliced = append(r.sliced, frame.Slice...); len(frame.Slice) == 0 || len(r.sliced) > wire.MaxFrameBytes {
			p.endRead(r, reading.ErrBadPage)
		}
		return
	}
	body, bytes := &frame.Run.Records, len(r.sliced)+len(frame.Run.Records)
	if len(frame.Deflated) > 0 {
		body, bytes = &frame.Deflated, int(frame.RecordBytes)
	}
	if r.sliced != nil {
		*body, r.sliced = append(r.sliced, *body...), nil
	}
	g := &page{Page: reading.Page{Query: int(frame.Query)}, bytes: bytes, checked: make(chan struct{})}
	r.pages = append(r.pages, g)
	go g.check(p.checker, p.core.Map, frame)
}

func (r *read) notify() {
	select {
	case r.arrived <- struct{}{}:
	default:
	}
}

func (p *Peer) endRead(r *read, reason error) {
	if r.ended == nil {
		r.ended = reason
		delete(p.reads, r.id)
		if r.placed {
			<-p.readSlots
		}
		r.notify()
	}
}

// stopRead cancels a read, unless it has ended.
func (p *Peer) stopRead(r *read, reason error) {
	p.hub.Lock()
	defer p.hub.Unlock()
	if r.unread.Stop(); r.ended == nil {
		p.hub.Send(r.link, &wire.ReadEnd{Id: r.id})
		p.endRead(r, reason)
	}
}

// shelve stops a read for a while, and frees most of its memory. It keeps a first window of
// pages, since the next request brings as much: a reader that is always slow then wastes none.
func (p *Peer) shelve(r *read) {
	p.stopRead(r, errUnread)
	r.headroom.Store(nil)
	p.hub.Lock()
	defer p.hub.Unlock()
	kept := 0
	for bytes := 0; kept < len(r.pages) && bytes < firstWindow; kept++ {
		bytes += r.pages[kept].bytes
	}
	if kept < len(r.pages) {
		r.pages, r.ended = slices.Delete(r.pages, kept, len(r.pages)), errUnread
	}
}

// await waits until take, which runs under the lock, gets what it wants, or the read ends. While its link brings no
// pages, it waits for a limit and some round trips, but no longer than its caller has left.
func (p *Peer) await(ctx context.Context, r *read, wait *uplink.ReadWait, limit, left time.Duration, take func() bool) error {
	defer r.unread.Reset(unreadTime)
	r.unread.Stop()
	began, dialling := time.Now(), false
	for stallAt, lookedAt, busyUntil := wire.Never, wire.Never, time.Duration(0); ; {
		now := p.hub.Lock()
		if still := p.core.Uplink.Dialling(r.link); still || dialling {
			// The request has yet to leave, and a second would only be answered too.
			stallAt, dialling = wire.Never, still
		}
		// A link that is lost no longer says how long it was busy.
		busyUntil = max(busyUntil, p.core.Uplink.BusyUntil(r.link))
		r.queued, lookedAt = r.queued+max(min(now, busyUntil)-lookedAt, 0), now
		taken, ended, checkAt := take(), r.ended, wire.Never
		if !taken && ended == nil {
			checkAt = p.core.Uplink.Await(now, wait, r.queries)
		}
		stallAt = max(min(stallAt, now+min(limit+4*p.core.Uplink.RTT(), left-time.Since(began))), busyUntil)
		p.hub.Unlock()
		switch {
		case taken:
			return nil
		case ended != nil:
			return ended
		case now >= stallAt:
			return errStalled
		}
		select {
		case <-r.arrived:
		case <-time.After(min(checkAt, stallAt) - now):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// nextPage returns the next verified page, or io.EOF, and gives the bridge credit for it.
func (p *Peer) nextPage(ctx context.Context, r *read, wait *uplink.ReadWait) (*page, error) {
	// For a slow reader a page is always waiting, so await would never look at ctx.
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	var g *page
	err := p.await(ctx, r, wait, uplink.PageTime, wire.Never, func() bool {
		if len(r.pages) > 0 {
			g, r.pages[0], r.pages, r.queued = r.pages[0], nil, r.pages[1:], 0
		}
		return g != nil
	})
	if err != nil {
		return nil, err
	}
	if r.headroom.Load() == nil && r.credit.fast() {
		r.headroom.Store(new([headroomBytes]byte))
	}
	<-g.checked
	now := p.hub.Lock()
	defer p.hub.Unlock()
	p.core.Mesh.Counters.FromHistory += uint64(g.Run.Len())
	if more := r.credit.consumed(now, g.Run.Bytes(), p.core.Uplink.RTT()); more > 0 && r.ended == nil {
		p.hub.Send(r.link, &wire.Credit{Id: r.id, Bytes: uint32(more)})
	}
	return g, g.err
}
