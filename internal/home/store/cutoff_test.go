package store

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestWhatHasLostItsKeyIsNotReadBeforeItIsSwept(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	var ids []chain.ID
	for key := range 5 {
		ids = append(ids, s.save("club", fmt.Sprint(key), nil))
	}
	s.cutoff = ids[3].Stamp()
	ids = append(ids, s.save("club", "0", nil))
	queries := []*wire.Query{
		{}, {After: chain.CursorAt(ids[0])}, {After: chain.CursorAt(ids[3])}, {BeforeSeq: 3},
		{Limit: new(uint64(1))}, {Limit: new(uint64(4)), Newest: true},
	}
	for _, query := range queries {
		query.Channel = "club"
	}
	locate := func() []*wire.Span {
		view := must(s.View())
		defer view.Close()
		return must(view.Spans(queries))
	}
	unswept, tailed := locate(), tailFrom(0).catchUp(s).ids
	s.sweep()
	for i, want := range locate() {
		if unswept[i].String() != want.String() {
			t.Errorf("%v comes to %v, and after the sweep to %v", queries[i], unswept[i], want)
		}
	}
	if !slices.Equal(tailed, ids[3:]) {
		t.Errorf("a tail from the start has %v", tailed)
	}
}
