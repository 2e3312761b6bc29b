package statefeed

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

// logHome pages one log as a seat does, and counts its work. Every channel has that log.
type logHome struct {
	roundTrip time.Duration
	// processor, if set, has each request take its round trip in turn.
	processor chan struct{}

	mu      sync.Mutex
	log     []*wire.StateEntry
	latest  map[[2]string]*wire.StateEntry
	counts  map[string]uint64
	signals map[chan<- struct{}]bool
	// busy has it refuse every request.
	busy bool
	// old has it page as a shard below feature.SpanningCursors does, and refuse such a cursor.
	old         bool
	asked, rows int
	payers      map[uint64]bool
}

func newLogHome(roundTrip time.Duration) *logHome {
	return &logHome{
		roundTrip: roundTrip, latest: map[[2]string]*wire.StateEntry{}, counts: map[string]uint64{},
		signals: map[chan<- struct{}]bool{}, payers: map[uint64]bool{},
	}
}

func by(user string, query *wire.StateQuery) Request {
	return Request{StateQuery: query, User: user, PageBytes: keyed.PageBytes}
}

func (h *logHome) locked(use func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	use()
}

func (h *logHome) work() (asked, rows, feeds int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.asked, h.rows, len(h.signals)
}

func (h *logHome) write(name, user string, value []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	e, key := &wire.StateEntry{Name: name, User: user, Value: value, Seq: uint64(len(h.log) + 1)}, [2]string{name, user}
	if h.latest[key] == nil {
		h.counts[name]++
	}
	h.log, h.latest[key] = append(h.log, e), e
}

func (h *logHome) tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for signal := range h.signals {
		select {
		case signal <- struct{}{}:
		default:
		}
	}
}

func (*logHome) Era() uint64 { return 0 }

func (h *logHome) WatchState(_ string, signal chan<- struct{}) (stop func()) {
	h.locked(func() { h.signals[signal] = true })
	signal <- struct{}{}
	return func() { h.locked(func() { delete(h.signals, signal) }) }
}

func (h *logHome) State(_ context.Context, request *wire.Fetch) (*wire.StatePage, *wire.Problem) {
	if h.processor != nil {
		h.processor <- struct{}{}
		defer func() { <-h.processor }()
	}
	defer time.Sleep(h.roundTrip)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.asked, h.payers[request.Payer] = h.asked+1, true; h.busy {
		return nil, wire.Problemf(wire.Code_CODE_OVERLOADED, "busy").WithRetry(time.Second / 2)
	}
	head, after := uint64(len(h.log)), chain.IDFromBytes(request.State.After).Seq()
	page, counts, bytes := &wire.StatePage{Cursor: cursorAt(head), CursorsMaySpan: !h.old}, map[string]*wire.StateCount{}, 0
	if len(request.State.After) == 0 {
		return page, nil
	}
	if h.old && uint64(chain.IDFromBytes(request.State.After).Stamp()) != after {
		return &wire.StatePage{Lost: true}, nil
	}
	for i, e := range h.log[after:] {
		if page.More = i == 4096 || bytes >= keyed.PageBytes && (h.old || bytes >= int(request.PageBytes)); page.More {
			cursor := chain.NewID(chain.Stamp(head), 0, 0, e.Seq-1)
			if page.Cursor = cursor[:]; h.old {
				page.Cursor = cursorAt(e.Seq - 1)
			}
			break
		}
		if h.rows++; h.latest[[2]string{e.Name, e.User}] != e || !strings.HasPrefix(e.Name, request.State.Prefix) {
			continue
		}
		if counts[e.Name] == nil {
			counts[e.Name] = &wire.StateCount{Name: e.Name, Count: h.counts[e.Name]}
			page.Counts = append(page.Counts, counts[e.Name])
		}
		page.Entries, counts[e.Name].Seq, bytes = append(page.Entries, e), e.Seq, bytes+e.SizeVT()
	}
	return page, nil
}
