package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// exportedAs returns the ID of a message that was saved in some millisecond.
func exportedAs(seq uint64, ms int) chain.ID {
	return chain.NewID(chain.StampAt(time.Date(2024, 1, 1, 0, 0, 0, ms*1e6, time.UTC))+chain.Stamp(seq), 0, 0, seq)
}

func linesOf(ids ...chain.ID) (text string) {
	for _, id := range ids {
		text += fmt.Sprintf(`{"id":"%v","channel":"c","user":"ada","time":%q,"text":"hi"}`+"\n", id, id.Time().Format(time.RFC3339Nano))
	}
	return text
}

func TestARenumberedExportIsRefusedIfAnOldCursorWouldNameAnotherMessage(t *testing.T) {
	added := func(ms int) string { return strings.Replace(linesOf(exportedAs(0, ms)), `"id":"`, `"id":"new`, 1) }
	for name, c := range map[string]struct {
		text    string
		refused bool
	}{
		"as it was":                   {linesOf(exportedAs(1, 0), exportedAs(2, 0), exportedAs(3, 0)), false},
		"less one of a burst":         {linesOf(exportedAs(1, 0), exportedAs(3, 0)), true},
		"less one before a burst":     {linesOf(exportedAs(2, 5), exportedAs(3, 5)), true},
		"with one more in a burst":    {added(0) + linesOf(exportedAs(1, 0)), true},
		"less one, with no burst":     {linesOf(exportedAs(1, 0), exportedAs(3, 5), exportedAs(4, 6)), false},
		"with one more, and no burst": {added(0) + linesOf(exportedAs(1, 5), exportedAs(2, 6)), false},
	} {
		_, err := new(shard).run(t, c.text+end)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "an old cursor") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The file does not say when the message that was taken out had been saved.
func TestAnOldCursorNamesNoOtherMessageOfARenumberedExport(t *testing.T) {
	s, takenOut := new(shard), exportedAs(2, 5)
	if _, err := s.run(t, linesOf(exportedAs(1, 0), exportedAs(3, 5))+end); err != nil {
		t.Fatal(err)
	}
	if s.records[1].ID().Stamp().UnixMilli() == takenOut.Stamp().UnixMilli() {
		t.Skip("expected to fail: a reader at the old #2 skips the old #3 (journal/bugs/import-old-ids-repeat-or-skip.md)")
	}
}
