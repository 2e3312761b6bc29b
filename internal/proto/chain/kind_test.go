package chain_test

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

const laterKind wire.Kind = 40

// laterKindRun has a post between two records of a kind that no release has yet.
func laterKindRun(t *testing.T) chain.Run {
	var records []byte
	for i, kind := range []wire.Kind{laterKind, wire.Kind_KIND_POST, laterKind} {
		id := chain.NewID(chain.Stamp(i+1)<<32, 0, 0, uint64(i+1))
		records = chain.AppendRecord(records, chain.Fields{Kind: kind, ID: id, User: "ada", Key: id.String(), Payload: []byte("text")})
	}
	run, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	return run
}

func laterKindVector(t *testing.T) object {
	run := laterKindRun(t)
	erased, hash := run.Erase([]chain.ID{run.Record(1).ID()}), run.Hash()
	return object{"records": run.Frame("", nil).Records, "first_erased": erased.Frame("", nil).Records, "hash": hash[:]}
}

func TestALaterKindKeepsItsHashWhenItIsErased(t *testing.T) {
	run := laterKindRun(t)
	erased, err := chain.ParseRun(run.Erase([]chain.ID{run.Record(1).ID()}).Frame("club", nil))
	if err != nil || erased.Hash() != run.Hash() {
		t.Fatalf("the chain has changed: %v", err)
	}
	if first := erased.Record(1); !first.Erased() || first.Kind() != laterKind || first.Shown() || erased.Accounted() {
		t.Errorf("the erased record is %x", first)
	}
}

// Otherwise a relay could hide a post, by calling it something that readers skip.
func TestNoOtherKindGivesARecordsHash(t *testing.T) {
	run := laterKindRun(t)
	for _, record := range []chain.Record{run.Record(1), run.Record(2), chain.AppendErased(nil, run.Record(1)), chain.AppendErased(nil, run.Record(2))} {
		for step := 1; step < 256; step++ {
			altered := slices.Clone(record)
			altered[4] += byte(step)
			if parsed, err := chain.NextRecord(altered); err == nil && parsed.Extend(chain.Hash{}) == record.Extend(chain.Hash{}) {
				t.Errorf("kind byte %d passes for %d", altered[4], record[4])
			}
		}
	}
}
