package sim

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/peer/reading"
	"github.com/shardline/shardline/internal/peer/uplink"
	"github.com/shardline/shardline/internal/proto/wire"
)

var errGivenUp = errors.New("the download was given up")

// download carries the reads of the product's ranges over simulated links, as package peer does over real ones.
type download struct {
	*reading.Ranges
	read
	end     func(error)
	tries   uplink.ReadTries
	resting bool
	// A search gives up on its stragglers at giveUpAt, and may leave its read open for a catch-up.
	searches, wantsEarly bool
	giveUpAt             time.Duration
}

// read is one attempt. It is zero between attempts.
type read struct {
	link    wire.LinkID
	id      uint64
	heard   time.Duration
	queries []*wire.Query
	spans   []*wire.Span
	setback *wire.Problem
}

func (p *peer) fetch(request reading.Request, end func(error)) *download {
	d := &download{Ranges: reading.NewRanges(request), end: end}
	p.downloads = append(p.downloads, d)
	return d
}

func (p *peer) tendDownloads() {
	for _, d := range p.downloads {
		switch {
		case len(d.Queries) == 0:
			p.finish(d, nil)
		case d.link == 0 && !d.resting:
			p.attempt(d)
		case d.link != 0 && p.ends.Get(d.link) == nil:
			p.retry(d, nil)
		}
	}
}

func (p *peer) finish(d *download, err error) {
	if at := slices.Index(p.downloads, d); at >= 0 {
		p.downloads = slices.Delete(slices.Clone(p.downloads), at, at+1)
		p.results = append(p.results, func() { d.end(err) })
	}
}

func (p *peer) stopDownload(d *download) {
	p.Send(d.link, &wire.ReadEnd{Id: d.id})
	d.read = read{}
	p.finish(d, errGivenUp)
}

func (p *peer) attempt(d *download) {
	via := p.core.Uplink.ReadLink(d.tries.Standby)
	if via == 0 {
		return
	}
	p.lastRead++
	request := d.Read()
	request.Id = p.lastRead
	if d.Run != nil || d.wantsEarly {
		request.Window = math.MaxUint32
	}
	d.read = read{link: via, id: request.Id, heard: p.clock(), queries: request.Queries}
	p.Send(via, request)
	p.watch(d, d.id)
}

func (p *peer) watch(d *download, id uint64) {
	limit := uplink.SpansTime
	if d.spans != nil {
		limit = uplink.PageTime
	}
	switch left := min(d.heard+limit+4*p.core.Uplink.RTT(), cmp.Or(d.giveUpAt, wire.Never)) - p.clock(); {
	case d.id != id || !slices.Contains(p.downloads, d):
	case left > 0:
		p.after(left, func() { p.watch(d, id) })
	default:
		p.Send(d.link, &wire.ReadEnd{Id: id})
		p.retry(d, nil)
	}
}

// retry plans the next attempt, or ends a download that is whole or out of time.
func (p *peer) retry(d *download, problem *wire.Problem) {
	d.read = read{}
	if whole := d.EndRead(); whole {
		p.finish(d, nil)
		return
	}
	if d.searches && d.Located && d.giveUpAt == 0 {
		d.giveUpAt = p.clock() + d.Electing + reading.StragglerTime + 4*p.core.Uplink.RTT()
	}
	spread := d.tries.Failed(problem.GetCode() == wire.Code_CODE_OVERLOADED)
	wait := problem.Retry() + time.Duration(p.region.random.Int64N(int64(spread)))
	if d.giveUpAt != 0 && p.clock()+wait >= d.giveUpAt {
		p.finish(d, errGivenUp)
		return
	}
	d.resting = true
	p.after(wait, func() { d.resting = false })
}

func (p *peer) answerRead(id uint64, frame *wire.Frame) {
	at := slices.IndexFunc(p.downloads, func(d *download) bool { return d.id == id })
	if at < 0 {
		return
	}
	d := p.downloads[at]
	d.heard = p.clock()
	switch kind := frame.Kind.(type) {
	case *wire.Frame_Spans:
		p.takeSpans(d, kind.Spans.Spans)
	case *wire.Frame_Page:
		d.tries.Progressed()
		p.takePage(d, kind.Page)
	case *wire.Frame_ReadEnd:
		p.retry(d, cmp.Or(kind.ReadEnd.Problem, d.setback))
	}
}

func (p *peer) takeSpans(d *download, spans []*wire.Span) {
	d.spans = spans
	d.setback = must(d.TakeSpans(spans, func(string, *wire.Problem) bool { return true }))
	switch {
	case d.Run != nil || d.link == 0:
	case d.wantsEarly && len(spans) == len(d.Queries) && reading.AreFew(spans):
		p.finish(d, nil)
	default:
		// Only a search's first read asks for pages.
		p.Send(d.link, &wire.ReadEnd{Id: d.id})
		d.wantsEarly = false
		p.retry(d, d.setback)
	}
}

// takePage fills in the records, which a simulated page only names.
func (p *peer) takePage(d *download, page *wire.Page) {
	c, epoch := p.world.channels[d.queries[page.Query].Channel], d.spans[page.Query].Epoch
	for _, run := range c.runs(epoch, page.Run.After, binary.BigEndian.Uint64(page.Run.Previous)) {
		p.region.count().FromHistory += uint64(run.Len())
		if err := d.TakePage(reading.Page{Query: int(page.Query), Channel: c.name, Epoch: epoch, Run: run}); err != nil {
			p.region.violate("%s refused a page of %s: %v", p.name, c.name, err)
		}
	}
}
