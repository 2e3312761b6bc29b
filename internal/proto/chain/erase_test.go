package chain_test

import (
	"bytes"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnErasedRecordKeepsTheChainAndLosesItsText(t *testing.T) {
	first, second, salt := chain.NewID(1, 0, 0, 1), chain.NewID(2, 0, 0, 2), [chain.SaltBytes]byte([]byte("a salt of 16 byt"))
	records := chain.AppendRecord(nil, chain.Fields{ID: first, User: "ada", Key: "a", Salt: salt, Payload: []byte("secret")})
	records = chain.AppendRecord(records, chain.Fields{ID: second, User: "ada", Key: "b", Payload: []byte("kept")})
	records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(3, 0, 0, 3), User: "ada", Key: "c", Payload: first[:], Kind: wire.Kind_KIND_DELETION})
	whole, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	erased := whole.Erase(whole.Deleted())
	sameRun(t, erased, erased)
	stored := erased.Frame("club", nil).Records
	if erased.Hash() != whole.Hash() || bytes.Contains(stored, []byte("secret")) || bytes.Contains(stored, salt[:]) || !bytes.Contains(stored, []byte("kept")) {
		t.Errorf("the erased run is %q", stored)
	}
	if r := erased.Record(1); !r.Erased() || r.Payload() != nil || !r.HasSalt(salt[:]) || r.HasSalt(make([]byte, chain.SaltBytes)) {
		t.Errorf("the erased record is %q", r)
	}
	if !whole.Accounted() || !erased.Accounted() || erased.Slice(0, 2).Accounted() || erased.Erase([]chain.ID{second}).Accounted() {
		t.Error("a run is accounted for only if it has the deletion of each erased record")
	}
}
