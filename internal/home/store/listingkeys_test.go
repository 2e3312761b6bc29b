package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/keyed"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestUsedKeysComeOnceEachInPagesOfAnySizeAndImportIntoASoundStore(t *testing.T) {
	old := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	var want []chain.ID
	for _, w := range []keyed.Write{{Name: "a"}, {Name: "b"}, {Name: "b", Clears: true}, {Name: "a"}} {
		want = append(want, old.write("ada", w).ID)
	}
	old.write("ada", keyed.Write{Name: "a"})

	var got []chain.ID
	order := &wire.Import{Shard: old.number, Step: wire.ImportStep_IMPORT_STEP_LOAD, File: []byte("file")}
	for place := (&wire.Listing{UsedKeys: true}); place != nil; {
		answer := must(old.ListEntries(t.Context(), &wire.Tail{State: new(wire.EntryFilter), Listing: place, Bytes: 1}))
		if log, record, rest, err := chain.NextNamed(answer.Messages); err == nil {
			if got = append(got, record.ID()); len(rest) > 0 || !record.Erased() {
				t.Errorf("a page has %q", answer.Messages)
			}
			earlier := chain.NewID(record.ID().Stamp()-3600_000<<16, old.number, 0, record.ID().Seq())
			order.Records = chain.AppendNamed(order.Records, string(log), chain.AppendWithID(nil, record, earlier))
		}
		place = answer.Listing
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the keys are those of %v, not %v", got, want)
	}

	next := open(t, vfs.NewMem(), "/data")
	next.importStep(wire.ImportStep_IMPORT_STEP_CLOSE, 0)
	next.applyImport(next.entryOfOrder(order))
	if next.importStep(wire.ImportStep_IMPORT_STEP_OPEN, uint64(len(want))); next.Import().Closed {
		t.Fatalf("the import stands at %v", next.Import())
	}
	ok(next.Audit(t.Context(), true))
}

func TestUsedKeysHaveTheEarlierIDsThatAHeldKeyMayName(t *testing.T) {
	s := open(t, vfs.NewMem(), "/data")
	now, former := chain.NewID(apply.EarliestImport, s.number, 0, 1), chain.NewID(apply.EarliestImport, 3, 1, 1)
	order := &wire.Import{Shard: s.number, Step: wire.ImportStep_IMPORT_STEP_LOAD, File: []byte("file")}
	for _, held := range []apply.Tombstone{apply.ExportedAlias("club", now, former), apply.HoldHashedKey("!key", now)} {
		order.Records = chain.AppendNamed(order.Records, "", held.Message)
	}
	s.importStep(wire.ImportStep_IMPORT_STEP_CLOSE, 0)
	s.applyImport(s.entryOfOrder(order))
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 2)
	trails := map[string]chain.ID{}
	for rest := must(s.ListEntries(t.Context(), &wire.Tail{State: new(wire.EntryFilter), Listing: &wire.Listing{UsedKeys: true}, Bytes: 1 << 20})).Messages; len(rest) > 0; {
		_, record, later, err := chain.NextNamed(rest)
		ok(err)
		// A peer refuses a page with another shard's ID.
		if of, id, isTrail := apply.ParseTrail(string(record.Key())); isTrail && record.ID().Shard() == s.number {
			trails[of] = id
		}
		rest = later
	}
	if len(trails) != 1 || trails[apply.TrailOf("club", now)] != former {
		t.Errorf("the trails are %v", trails)
	}
}

// lostOfAnImport has a copy erase an imported value, beside an ended key. It returns what then counts as lost, and the value.
func lostOfAnImport(t *testing.T, sender identity.Key) ([]Post, Post) {
	s := &stateSeat{seat: open(t, vfs.NewMem(), "/data")}
	order := &wire.Import{Shard: s.number, Step: wire.ImportStep_IMPORT_STEP_LOAD, File: []byte("file")}
	write := func(seq uint64, name string, sender identity.Key) chain.Record {
		send := keyed.Write{Name: name, Value: []byte("chess")}.Content(clubLog, "k")
		id := chain.NewID(apply.EarliestImport+chain.Stamp(seq), s.number, 0, seq)
		return chain.AppendRecord(nil, chain.Fields{Kind: send.Kind, ID: id, Sender: sender, User: "ada", Key: send.Key, Payload: send.Payload})
	}
	ended, value := chain.AppendErased(nil, write(1, "cleared", identity.Key{})), write(2, "n", sender)
	order.Records = chain.AppendNamed(chain.AppendNamed(nil, clubLog, ended), clubLog, value)
	s.importStep(wire.ImportStep_IMPORT_STEP_CLOSE, 0)
	s.applyImport(s.entryOfOrder(order))
	s.importStep(wire.ImportStep_IMPORT_STEP_OPEN, 2)
	s.harm(value.ID())
	return s.mendValues(t, noLender), Post{clubLog, value.ID()}
}

func TestAnImportedValueThatACopyHasErasedIsReportedAsLostAndAnEndedKeyIsNot(t *testing.T) {
	if lost, value := lostOfAnImport(t, identity.Key{1}); !slices.Equal(lost, []Post{value}) {
		t.Errorf("these count as lost: %v", lost)
	}
}

func TestKnownAnImportedValueWithoutASenderIsReportedAsLost(t *testing.T) {
	lost, _ := lostOfAnImport(t, identity.Key{})
	expectToFail(t, len(lost) == 0, "bugs/imported-value-passes-for-cleared")
}
