package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnIDThatNoChannelHasIsResetThoughTheClocksHavePassedItAgain(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	var others []chain.ID
	for i := range 6 {
		others = append(others, s.commit(s.entry(s.progress.Term, s.last+1, "busy", fmt.Sprint(i), nil)).ID)
	}
	wantOthersKept := func(when string) {
		for _, id := range others {
			s.plausible.ids = nil
			if got := s.locate(t, after(id)); got != "5" {
				t.Errorf("%s, after #%d of another channel: got %s", when, id.Seq(), got)
			}
		}
	}
	for epoch := range uint32(2) {
		for _, seq := range []uint64{4, 5, 9} {
			if got := s.locate(t, after(chain.NewID(stampOf(5)+9, 7, 0, seq))); got != "reset to 0" {
				t.Errorf("in epoch %d, after the lost #%d: got %s", epoch, seq, got)
			}
		}
		wantOthersKept(fmt.Sprint("in epoch ", epoch))
		s.force(epoch + 1)
	}
	s.cutoff = others[3].Stamp()
	s.commit(s.entry(s.progress.Term, s.last+1, "busy", "last", nil))
	s.sweep()
	wantOthersKept("once retention has removed some")
}

func TestALostIDIsNeverTrustedInAShardOfManyChannels(t *testing.T) {
	s := rolledBack(t, vfs.NewMem())
	for i := range searchSteps/recordSteps + 1 {
		s.commit(s.entry(s.progress.Term, s.last+1, fmt.Sprint("channel-", i), "key", nil))
	}
	query := after(chain.NewID(stampOf(5)+9, 7, 0, 1))
	query.Channel = "empty"
	view := must(s.View())
	defer view.Close()
	s.store.longSearch.Lock()
	if span := must(view.Spans([]*wire.Query{query}))[0]; span.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Errorf("beside another long search: got %v", span)
	}
	s.store.longSearch.Unlock()
	if span := must(view.Spans([]*wire.Query{query}))[0]; span.Problem != nil || span.ResetTo == nil {
		t.Errorf("got %v", span)
	}
}

func BenchmarkSearchForAnID(b *testing.B) {
	for _, channels := range []int{100, 10_000, 100_000} {
		b.Run(fmt.Sprint(channels), func(b *testing.B) {
			s := open(b, vfs.NewMem(), "/data")
			for i := range 2 * channels {
				s.save(fmt.Sprint("channel-", i%channels), fmt.Sprint(i), nil)
			}
			ok(s.store.db.Flush())
			view, query := must(s.View()), after(chain.NewID(stampOf(5)+9, 7, 0, 1))
			defer view.Close()
			query.Channel = "club"
			for b.Loop() {
				s.plausible.ids = nil
				must(view.Spans([]*wire.Query{query}))
			}
		})
	}
}
