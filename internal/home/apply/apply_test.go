package apply

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

type emptyLedger struct{}

func (emptyLedger) Head(string) (Mark, error)            { return Mark{}, nil }
func (emptyLedger) Tombstones(Name) ([]Tombstone, error) { return nil, nil }

func (emptyLedger) Find(Name) (chain.Record, error) { return nil, nil }

func send(key, payload string, expiresMs int64, behind *wire.Behind) []byte {
	return savepb.Encode(&wire.Content{
		Channel: "club", User: "ada", Key: key, Payload: []byte(payload), ExpiresMs: expiresMs, Behind: behind,
		Sender: make([]byte, 32), Salt: make([]byte, 16),
	})
}

func batch(ms uint64, sends ...[]byte) []byte {
	return savepb.Encode(&savepb.Batch{Stamp: ms << 16, Sends: sends})
}

func applyAll(batches ...[]byte) (*Changes, error) {
	var entries []*raftpb.Entry
	for i, data := range batches {
		entries = append(entries, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(i + 1)), Data: data})
	}
	return Entries(emptyLedger{}, 3, 2, new(savepb.Progress), entries)
}

// The leader checks these before the log too, but only what is decided here binds.
func TestRulesBindWhenAnEntryIsApplied(t *testing.T) {
	salt := make([]byte, 16)
	changes, err := applyAll(
		batch(1000, send("a", "one", 1000, nil)),
		batch(2000),
		// A later leader's clock is behind, which must neither revive an attempt nor reorder IDs.
		batch(500,
			send("b", "late", 1999, nil),
			send("c", "behind b", 3000, &wire.Behind{Key: "b", Salt: salt, LapsesMs: 2000}),
			send("c", "behind b", 3000, &wire.Behind{Key: "b", Salt: salt, LapsesMs: 1999}),
			send("d", "behind c", 3000, &wire.Behind{Key: "c", Salt: salt}),
			send("d", "another", 3000, nil),
			send("a", "one", 1000, nil),
			send("e", "far", 32_001, nil),
		))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []struct {
		seq  uint64
		code wire.Code
	}{
		{0, wire.Code_CODE_EXPIRED}, {0, wire.Code_CODE_OUT_OF_ORDER}, {2, 0}, {3, 0},
		{0, wire.Code_CODE_KEY_REUSED}, {1, 0}, {0, wire.Code_CODE_EXPIRED},
	} {
		if got := changes.Outcomes[3][i]; got.ID.Seq() != want.seq || got.Problem.GetCode() != want.code {
			t.Errorf("send %d came to %v", i, got)
		}
	}
	if got, want := changes.Runs[0].Run.Record(3).ID(), chain.NewID(2000<<16+2, 3, 2, 3); got != want {
		t.Errorf("the last ID is %v, not %v", got, want)
	}
}

func FuzzEntries(f *testing.F) {
	f.Add(batch(1000, send("a", "one", 1000, nil), send("b", "two", 1000, &wire.Behind{Key: "a"})))
	f.Fuzz(func(t *testing.T, data []byte) {
		changes, err := applyAll(data)
		if err != nil {
			return
		}
		for _, outcome := range changes.Outcomes[1] {
			if !outcome.Decided() {
				t.Error("a send has no outcome")
			}
		}
	})
}
