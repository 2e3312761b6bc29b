package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestAForceResetsNoReaderAfterAnIDThatItKept(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	s.saveInTerm()
	var busy chain.ID
	for _, key := range []string{"a", "b", "c"} {
		busy = s.commit(s.entry(1, s.last+1, "busy", key, nil)).ID
	}
	lost := chain.NewID(stampOf(s.last+1)+1, 7, 0, 2)
	for epoch := uint32(1); epoch <= 2; epoch++ {
		must(s.Rebuild(&replica.Write{
			Hard: &savepb.Hard{Epoch: epoch, BaseIndex: s.last + 1, BaseTerm: s.progress.Term + 1}, Rebuild: &replica.Rebuild{Found: true},
		}))
		s.saveInTerm()
		if got := s.locate(t, after(busy)); got != "1" {
			t.Errorf("in epoch %d, after another channel's message that was kept: got %s", epoch, got)
		}
		if got := s.locate(t, after(lost)); got != "reset to 1" {
			t.Errorf("in epoch %d, after a message that was lost: got %s", epoch, got)
		}
	}
}
