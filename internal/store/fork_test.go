package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/wire"
)

func TestACursorThatARollbackLeftBehindIsResetToNoMoreThanItShares(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	// Entry 4 stands for the time in which the lost messages were saved.
	for i, channel := range []string{"club", "club", "club", "other", "club", "club"} {
		s.save(channel, fmt.Sprint(i), nil)
	}
	view := must(s.View())
	defer view.Close()
	lostMs := stampOf(4).UnixMilli()
	for name, c := range map[string]struct {
		cursor *wire.Cursor
		want   string
	}{
		"on the chain":                {&wire.Cursor{Seq: 4, TimeMs: stampOf(5).UnixMilli()}, "4"},
		"ahead":                       {&wire.Cursor{Seq: 9, TimeMs: lostMs}, "reset to 3"},
		"level":                       {&wire.Cursor{Seq: 5, TimeMs: lostMs}, "reset to 3"},
		"overtaken":                   {&wire.Cursor{Seq: 4, TimeMs: lostMs}, "reset to 3"},
		"ahead, with no time":         {&wire.Cursor{Seq: 9}, "reset to 0"},
		"with clocks that went back":  {&wire.Cursor{Seq: 5, TimeMs: stampOf(99).UnixMilli()}, "reset to 0"},
		"with no time, it must stand": {&wire.Cursor{Seq: 4}, "4"},
	} {
		span := must(view.Spans([]*wire.Query{{Channel: "club", After: c.cursor}}))[0]
		got := fmt.Sprint(span.After.Seq)
		if span.ResetTo != nil {
			got = fmt.Sprint("reset to ", span.ResetTo.Seq)
		}
		if got != c.want || span.After.Seq > 0 && span.After.TimeMs == 0 {
			t.Errorf("%s: got %v, want %s", name, span, c.want)
		}
	}
}
