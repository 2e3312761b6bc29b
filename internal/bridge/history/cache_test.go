package history

import (
	"context"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// evenHome has any page, of messages of 1 KiB.
type evenHome struct{}

func (evenHome) Locate(_ context.Context, queries []*wire.Query) (spans []Located) {
	for _, query := range queries {
		spans = append(spans, Located{Span: &wire.Span{Through: query.GetLimit()}})
	}
	return spans
}

func (evenHome) Recall(ranges ...Range) [][]chain.Run { return make([][]chain.Run, len(ranges)) }

func (evenHome) Seal(string, uint32, chain.Run) *wire.Seal { return nil }

func (evenHome) Fetch(view View, after, through uint64) (chain.Run, *wire.Problem) {
	var records []byte
	for seq := after + 1; seq <= through; seq++ {
		records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(1, 0, view.Epoch, seq), Payload: make([]byte, 1024)})
	}
	run, err := chain.NewRun(after, chain.Hash{}, records)
	if err != nil {
		return run, wire.Problemf(wire.Code_CODE_INVALID, "%v", err)
	}
	return run, nil
}

func TestTheCacheGrowsOnlyForSeveralReads(t *testing.T) {
	const pages = 5 * loneBytes / 4 / (pageMessages * 1024)
	c := newCache(evenHome{})
	read := func(readers int32, channel string) (bytes int, fetched uint64) {
		c.readers.Store(readers)
		for after := uint64(0); after < pages*pageMessages; after += pageMessages {
			run, problem := c.get(t.Context(), piece{View: View{Channel: channel}, after: after, through: after + pageMessages})
			if problem != nil || run.After() != after || run.Len() != pageMessages {
				t.Fatalf("after %d: got %d messages after %d, and %v", after, run.Len(), run.After(), problem)
			}
		}
		return c.bytes, c.fetched
	}
	if bytes, _ := read(1, "lone"); bytes > loneBytes {
		t.Fatalf("a lone read left %d bytes", bytes)
	}
	grown, fetched := read(2, "shared")
	if _, again := read(1, "shared"); again != fetched {
		t.Fatalf("%d shared pages were fetched twice", again-fetched)
	}
	if bytes, _ := read(1, "another"); bytes > grown || bytes <= loneBytes {
		t.Fatalf("a lone read took the cache from %d to %d bytes", grown, bytes)
	}
}

// cuttingHome ends every page after 100 messages at most, and says where each began.
type cuttingHome struct {
	evenHome
	asked chan uint64
}

func (h cuttingHome) Fetch(view View, after, through uint64) (chain.Run, *wire.Problem) {
	h.asked <- after
	return h.evenHome.Fetch(view, after, min(through, after+100))
}

func TestTheRestOfAShortPageIsLoadedBeforeItIsDue(t *testing.T) {
	home := cuttingHome{asked: make(chan uint64, 3)}
	c := newCache(home)
	<-c.request(t.Context(), piece{View: View{Channel: "club"}, through: pageMessages}, 0).loaded
	if c.fetched != 2 || <-home.asked != 0 || <-home.asked != 100 {
		t.Fatalf("%d pages were asked for", c.fetched)
	}
	if run, problem := c.get(t.Context(), piece{View: View{Channel: "club"}, after: 100, through: pageMessages}); problem != nil || run.Len() != 28 || c.fetched != 2 {
		t.Errorf("the rest has %d messages, %v, after %d loads", run.Len(), problem, c.fetched)
	}
}
