package phone

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sdk/js/src/reading/reads.ts and window.ts give the reason for each of these.
const (
	maxReadsOfEachKind = 15
	leastWindow        = 256 << 10
	urgentWindow       = 4 << 20
	widestWindow       = 8 << 20
	windowSlack        = 200 * time.Millisecond
	catchUpYield       = time.Second
	stallTime          = 45 * time.Second
)

// readPings are the waits after which a read has its bridge pinged.
var readPings = [...]time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, never}

// reader takes the answer to a read.
type reader interface {
	takeSpan(query int, span *wire.Span)
	takePage(query int, run chain.Run)
	// end gets nil after a whole answer, or if the phone has cancelled the read.
	end(problem *wire.Problem)
}

// read is one request on one link.
type read struct {
	id      uint64
	link    *link
	reader  reader
	queries []*wire.Query
	// urgent is set if someone waits to see it, so that catch-ups yield the link.
	urgent bool
	// pings counts those since activeAt.
	activeAt time.Duration
	pings    int
	// credit is granted and not yet used. recent are the pages that size it.
	credit int
	recent []consumed
	// sliced is the start of the next page.
	sliced []byte
}

type consumed struct {
	at    time.Duration
	bytes int
}

// topUp returns the credit that lets as much be in flight as came in the last two round trips and a little more.
func (r *read) topUp(now time.Duration) int {
	r.recent = slices.DeleteFunc(r.recent, func(c consumed) bool { return now-c.at >= 2*r.link.rtt+windowSlack })
	window := leastWindow
	for _, c := range r.recent {
		window += c.bytes
	}
	more := min(window, widestWindow) - r.credit
	if more < leastWindow/2 {
		return 0
	}
	r.credit += more
	return more
}

func (r *read) afterSlices(end []byte) (whole []byte) {
	if r.sliced == nil {
		return end
	}
	whole, r.sliced = append(r.sliced, end...), nil //nolint:gocritic // The slices are given up.
	return whole
}

// reads holds the reads in progress.
type reads struct {
	phone                 *Phone
	open                  map[uint64]*read
	lastID                uint64
	unhinderedAt, pagedAt time.Duration
}

func (rs *reads) count(urgent bool) (count int) {
	for _, r := range rs.open {
		if r.urgent == urgent {
			count++
		}
	}
	return count
}

func (rs *reads) hasRoom(urgent bool) bool { return rs.count(urgent) < maxReadsOfEachKind }

// ignoredSince returns since when a link has left a ping unanswered while a read waits there, or never.
func (rs *reads) ignoredSince(l *link) time.Duration {
	for _, r := range rs.open {
		if r.link == l && r.pings > 0 {
			return max(l.askedAt, rs.pagedAt)
		}
	}
	return never
}

func (rs *reads) start(l *link, to reader, queries []*wire.Query, urgent bool) *read {
	rs.lastID++
	r := &read{id: rs.lastID, link: l, reader: to, queries: queries, urgent: urgent, activeAt: rs.phone.now, credit: leastWindow}
	if urgent {
		r.credit = urgentWindow
	}
	rs.open[r.id] = r
	l.send(&wire.Read{Id: r.id, Queries: queries, Window: uint32(r.credit), Inflates: true, TakesSlices: true})
	return r
}

func (rs *reads) cancel(r *read) {
	r.link.send(&wire.ReadEnd{Id: r.id})
	rs.finish(r.id, nil)
}

func (rs *reads) cancelAll() {
	for _, r := range rs.open {
		rs.cancel(r)
	}
}

func (rs *reads) finish(id uint64, problem *wire.Problem) {
	if r := rs.open[id]; r != nil {
		delete(rs.open, id)
		r.reader.end(problem)
	}
}

func (rs *reads) tick(now time.Duration) {
	hindered := rs.count(true) > 0
	if !hindered {
		rs.unhinderedAt = now
	}
	for _, r := range rs.open {
		if now-r.activeAt > readPings[r.pings]+rs.phone.uplink.watchdog.slack+3*r.link.rtt {
			r.pings++
			if r.link.askedAt == never {
				r.link.ping(now)
			}
		}
		if r.link.closed || now-max(r.activeAt, r.link.flowedAt) > stallTime {
			rs.cancel(r)
			continue
		}
		if hindered && !r.urgent && now-rs.unhinderedAt < catchUpYield {
			continue
		}
		more := r.topUp(now)
		if more > 0 {
			r.link.send(&wire.Credit{Id: r.id, Bytes: uint32(more)})
		}
	}
}

func (rs *reads) takeSpans(spans *wire.Spans) error {
	r := rs.open[spans.Id]
	if r == nil {
		return nil
	}
	if len(spans.Spans) != len(r.queries) {
		return errors.New("the spans do not match the queries")
	}
	r.activeAt, r.pings = rs.phone.now, 0
	for query, span := range spans.Spans {
		r.reader.takeSpan(query, span)
	}
	return nil
}

func (rs *reads) takePage(page *wire.Page) error {
	r, now := rs.open[page.Id], rs.phone.now
	if r == nil {
		return nil
	}
	if len(page.Slice) > 0 {
		r.sliced, r.activeAt, r.pings, rs.pagedAt = append(r.sliced, page.Slice...), now, 0, now
		return nil
	}
	if int(page.Query) >= len(r.queries) || page.Run.GetChannel() != r.queries[page.Query].Channel {
		return errors.New("a page fits no query")
	}
	if page.Deflated == nil {
		page.Run.Records = r.afterSlices(page.Run.Records)
	} else {
		page.Run.Records = make([]byte, min(page.RecordBytes, wire.MaxFrameBytes))
		if _, err := io.ReadFull(flate.NewReader(bytes.NewReader(r.afterSlices(page.Deflated))), page.Run.Records); err != nil {
			return err
		}
	}
	run, err := rs.phone.check(page.Run)
	if err != nil {
		return err
	}
	rs.phone.counters.FromHistory += uint64(run.Len())
	r.activeAt, r.pings, rs.pagedAt = now, 0, now
	r.credit, r.recent = r.credit-run.Bytes(), append(r.recent, consumed{now, run.Bytes()})
	r.reader.takePage(int(page.Query), run)
	rs.tick(now)
	return nil
}
