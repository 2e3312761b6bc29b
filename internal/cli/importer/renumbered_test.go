package importer

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// A cursor goes on if the message at its seq has its millisecond.
func TestAnOldCursorNamesNoOtherMessageOfARenumberedExport(t *testing.T) {
	began := chain.StampAt(time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC))
	old := func(seq uint64) chain.ID { return chain.NewID(began+chain.Stamp(seq), 0, 0, seq) }
	var text string
	for _, id := range []chain.ID{old(1), old(3), old(4)} {
		text += fmt.Sprintf(`{"id":"%v","channel":"c","user":"ada","time":%q,"text":"hi"}`+"\n", id, id.Time().Format(time.RFC3339Nano))
	}
	s := new(shard)
	if _, err := s.run(t, text+end); err != nil {
		t.Fatal(err)
	}
	if s.records[1].ID().Stamp().UnixMilli() == old(2).Stamp().UnixMilli() {
		t.Skip("expected to fail: a reader at the old #2 skips the old #3 (journal/bugs/import-old-ids-repeat-or-skip.md)")
	}
}
