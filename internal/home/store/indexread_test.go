package store

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/feature"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func atOnce(context.Context) (func(rows, bytes int), error) { return func(int, int) {}, nil }

// State is ReadState for a reader who has the seat to itself.
func (s *Shard) State(ctx context.Context, query *wire.StateQuery) (*wire.StatePage, error) {
	return s.ReadState(ctx, &wire.Fetch{State: query}, atOnce)
}

func TestASeatWithMuchToIndexSaysSoToAPromptReadAndChargesOthersByRows(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	for user := range promptLag + 1 {
		s.write(fmt.Sprint(user), keyed.Write{Name: "like"})
	}
	var turns, rows int
	read := func(prompt bool) *wire.StatePage {
		return must(s.ReadState(t.Context(), &wire.Fetch{State: &wire.StateQuery{Channel: "club"}, Prompt: prompt}, func(context.Context) (func(int, int), error) {
			return func(visited, _ int) { turns, rows = turns+1, rows+visited }, nil
		}))
	}
	if page := read(true); !page.Unindexed || turns > 0 {
		t.Errorf("a prompt read took %d turns, and got %d entries", turns, len(page.Entries))
	}
	if page := read(false); len(page.Entries) != pageRows || turns != 1 || rows < pageRows {
		t.Errorf("a read that waits got %d entries, for %d turns and %d rows", len(page.Entries), turns, rows)
	}
	if page := read(true); len(page.Entries) != pageRows {
		t.Errorf("with the index built, a prompt read got %d entries", len(page.Entries))
	}
}

func TestABridgeMayAskForALargerPageThatStillFitsAFrame(t *testing.T) {
	t.Parallel()
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: feature.SpanningCursors}
	cursor := must(s.State(t.Context(), &wire.StateQuery{Channel: "club"})).Cursor
	for user := range 600 {
		s.write(fmt.Sprint(user), keyed.Write{Name: "profile", Value: make([]byte, keyed.MaxValueBytes)})
	}
	page := must(s.ReadState(t.Context(), &wire.Fetch{State: &wire.StateQuery{Channel: "club", After: cursor}, PageBytes: 1 << 30}, atOnce))
	if size := page.SizeVT(); !page.More || size < keyed.LargestPageBytes || size > wire.MaxFrameBytes {
		t.Errorf("the page has %d bytes", size)
	}
}

func TestChangesAboutPicturesEndAPageSoonerAndCostMore(t *testing.T) {
	t.Parallel()
	const pictures = 300
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: 2}
	query := &wire.StateQuery{Channel: "club", After: must(s.State(t.Context(), &wire.StateQuery{Channel: "club"})).Cursor}
	for i := range pictures {
		picture := s.send("ada", &wire.Content{Channel: "club", Key: fmt.Sprint(i), Payload: make([]byte, chain.MaxPayloadBytes)})
		s.write("bob", keyed.Write{Name: "like", About: picture.ID})
	}
	var charged, told, pages int
	for more := true; more; pages++ {
		page := must(s.ReadState(t.Context(), &wire.Fetch{State: query}, func(context.Context) (func(int, int), error) {
			return func(rows, _ int) { charged += rows }, nil
		}))
		more, query.After, told = page.More, page.Cursor, told+len(page.Counts)
	}
	if told != pictures || pages < 2 || charged < pictures*chain.MaxPayloadBytes/rowBytes {
		t.Errorf("%d counts came in %d pages, for %d rows", told, pages, charged)
	}
}

func TestACursorSpansOnlyOnceEverySeatKnowsSuchCursors(t *testing.T) {
	t.Parallel()
	for _, level := range []uint32{feature.State, feature.SpanningCursors} {
		s := &stateSeat{seat: open(t, vfs.NewMem(), "/data"), level: level}
		query := &wire.StateQuery{Channel: "club", After: must(s.State(t.Context(), &wire.StateQuery{Channel: "club"})).Cursor}
		var writes []chain.ID
		for user := range 40 {
			writes = append(writes, s.write(fmt.Sprint(user), keyed.Write{Name: "profile", Value: make([]byte, keyed.MaxValueBytes)}).ID)
		}
		page := must(s.State(t.Context(), query))
		cursor, want := chain.IDFromBytes(page.Cursor), level == feature.SpanningCursors
		if spans := cursor.Stamp() != writes[cursor.Seq()-1].Stamp(); !page.More || spans != want || page.CursorsMaySpan != want {
			t.Errorf("at level %d, whether the cursor spans is %v, and whether it may is %v", level, spans, page.CursorsMaySpan)
		}
	}
}
