package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/wire"
)

// maxCatchUps is package shardline's.
const maxCatchUps = 4

// subscription stands for the public one: it takes what the live window has directly after its
// cursor, and asks for history when the window has jumped.
type subscription struct {
	// lanes come smallest channel first.
	lanes     []*lane
	wanting   []*lane
	downloads []*download
	lastRead  uint64
	// caughtUp is whether the download that every start begins with has ended.
	caughtUp bool
}

type lane struct {
	*channel
	cursor   uint64
	epoch    uint32
	fetching bool
	// aside is set for a query, and for a channel that has been left. Neither is timed.
	aside bool
	// joinedAt is when the peer asked to join. Later posts are owed on time.
	joinedAt time.Duration
}

type download struct {
	lanes []*lane
	spans []*wire.Span
	// link is zero between attempts.
	link    wire.LinkID
	id      uint64
	heard   time.Duration
	tries   uplink.ReadTries
	resting bool
}

func (p *peer) subscribe() {
	p.wanting, p.downloads, p.caughtUp = nil, nil, false
	for _, l := range p.lanes {
		l.fetching, p.wanting = true, append(p.wanting, l)
	}
}

// Advanced is the part of mesh.Effects that delivers.
func (p *peer) Advanced(name string) {
	for _, l := range p.lanes {
		if l.name == name && !l.fetching {
			p.poll(l)
		}
	}
}

func (p *peer) poll(l *lane) {
	window, epoch := p.core.Mesh.Window(l.name)
	for run, ok := window.Next(l.cursor); ok && epoch == l.epoch; run, ok = window.Next(l.cursor) {
		if run.After() != l.cursor || run.Through() > l.head(epoch) || run.Hash() != l.message(epoch, run.Through()).Hash {
			p.region.violate("%s got messages %d to %d of %s after %d, and they are not the saved ones", p.name, run.After()+1, run.Through(), l.name, l.cursor)
			return
		}
		p.deliver(l, run.Through())
	}
	if epoch > l.epoch || epoch == l.epoch && l.cursor < window.Head.Seq {
		l.fetching, p.wanting = true, append(p.wanting, l)
	}
}

func (p *peer) deliver(l *lane, through uint64) {
	now := p.region.now
	for seq := max(l.cursor, l.backlog) + 1; seq <= through; seq++ {
		switch m := l.message(l.epoch, seq); {
		case l.aside || m.from < l.joinedAt:
		case m.from >= p.liveFrom && !m.held:
			p.region.second(m.from).Live.Add((now - m.from).Microseconds(), 1)
			p.region.slowest.note(delivery{m, p, now - m.from})
		case m.from >= p.liveFrom:
			p.region.second(m.from).Held.Add((now - m.from).Microseconds(), 1)
			p.region.slowestHeld.note(delivery{m, p, now - m.from})
		case p.liveFrom != wire.Never:
			p.region.second(p.liveFrom).Missed.Add((now - p.liveFrom).Microseconds(), 1)
		}
	}
	l.cursor = through
}

func (p *peer) tendDownloads() {
	if len(p.wanting) > 0 {
		if len(p.downloads) == maxCatchUps {
			p.giveWay(slices.MinFunc(p.downloads, func(a, b *download) int { return cmp.Compare(a.left(), b.left()) }))
		}
		p.downloads, p.wanting = append(p.downloads, &download{lanes: p.wanting}), nil
	}
	for _, d := range p.downloads {
		if d.link == 0 && !d.resting {
			p.attempt(d)
		} else if d.link != 0 && p.ends.Get(d.link) == nil {
			p.retry(d, nil)
		}
	}
}

// left is how many messages it is known to have still to bring.
func (d *download) left() (messages uint64) {
	for i, span := range d.spans {
		if l := d.lanes[i]; l != nil && span.Problem == nil {
			messages += span.Through - l.cursor
		}
	}
	return messages
}

// giveWay stops a download, and leaves its lanes to the next.
func (p *peer) giveWay(d *download) {
	p.Send(d.link, &wire.ReadEnd{Id: d.id})
	p.wanting = append(p.wanting, d.unfinished()...)
	p.forget(d)
}

func (d *download) unfinished() []*lane {
	return slices.DeleteFunc(d.lanes, func(l *lane) bool { return l == nil })
}

func (p *peer) forget(d *download) {
	d.link, p.downloads = 0, slices.DeleteFunc(slices.Clone(p.downloads), func(other *download) bool { return other == d })
}

func (p *peer) attempt(d *download) {
	via := p.core.Uplink.ReadLink(d.tries.Standby)
	if via == 0 {
		return
	}
	p.lastRead++
	d.link, d.id, d.spans, d.heard = via, p.lastRead, nil, p.clock()
	request := &wire.Read{Id: d.id}
	for _, l := range d.lanes {
		request.Queries = append(request.Queries, &wire.Query{Channel: l.name, After: &wire.Cursor{Seq: l.cursor, Epoch: l.epoch}})
	}
	p.Send(via, request)
	p.watch(d, d.id)
}

func (p *peer) watch(d *download, id uint64) {
	limit := uplink.SpansTime
	if d.spans != nil {
		limit = uplink.PageTime
	}
	switch left := d.heard + limit + 4*p.core.Uplink.RTT() - p.clock(); {
	case d.id != id || d.link == 0:
	case left > 0:
		p.after(left, func() { p.watch(d, id) })
	default:
		p.Send(d.link, &wire.ReadEnd{Id: id})
		p.retry(d, nil)
	}
}

// retry plans the next attempt, or ends a download that is whole.
func (p *peer) retry(d *download, problem *wire.Problem) {
	if d.lanes, d.spans = d.unfinished(), nil; len(d.lanes) == 0 {
		p.forget(d)
		p.noteCaughtUp()
		return
	}
	spread := d.tries.Failed(problem.GetCode() == wire.Code_CODE_OVERLOADED)
	d.link, d.resting = 0, true
	p.after(problem.Retry()+time.Duration(p.region.random.Int64N(int64(spread))), func() { d.resting = false })
}

func (p *peer) answerRead(id uint64, frame *wire.Frame) {
	at := slices.IndexFunc(p.downloads, func(d *download) bool { return d.id == id && d.link != 0 })
	if at < 0 {
		return
	}
	d := p.downloads[at]
	d.heard = p.clock()
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Spans:
		d.spans = kind.Spans.Spans
		for i, span := range d.spans {
			if span.Problem == nil {
				d.lanes[i].cursor, d.lanes[i].epoch = span.After.Seq, span.Epoch
				p.reach(d, i, span.After.Seq)
			}
		}
	case *wire.Frame_Page:
		d.tries.Progressed()
		p.reach(d, int(kind.Page.Query), kind.Page.Run.After)
	case *wire.Frame_ReadEnd:
		p.retry(d, kind.ReadEnd.Problem)
	}
}

// reach moves a download's lane on, and hands it back to live delivery at the end of its span.
func (p *peer) reach(d *download, query int, seq uint64) {
	l := d.lanes[query]
	p.region.count().FromHistory += seq - l.cursor
	if p.deliver(l, seq); seq == d.spans[query].Through {
		if d.lanes[query], l.fetching = nil, false; !l.aside {
			p.poll(l)
		}
	}
}

func (p *peer) noteCaughtUp() {
	if p.caughtUp || len(p.downloads) > 0 || len(p.wanting) > 0 {
		return
	}
	if p.caughtUp = true; p.faults == 0 {
		p.liveFrom = p.region.now
		p.region.second(p.backAt).CatchUp.Add((p.region.now - p.backAt).Microseconds(), 1)
	}
}
