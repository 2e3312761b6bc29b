package chain_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

func records(random *rand.Rand, after uint64, count int) (encoded []byte) {
	for i := range uint64(count) {
		encoded = chain.AppendRecord(encoded, chain.Fields{
			ID: chain.NewID(chain.Stamp(i), 3, 1, after+1+i), User: "ada", Key: "k", Payload: make([]byte, random.IntN(20_000)),
		})
	}
	return encoded
}

func sameRun(t *testing.T, got chain.Run, want chain.Run) {
	t.Helper()
	parsed, err := chain.ParseRun(got.Frame("c", nil))
	if err != nil || parsed.Hash() != got.Hash() || got.Hash() != want.Hash() || got.After() != want.After() || got.Bytes() != want.Bytes() {
		t.Fatalf("run %d..%d is not run %d..%d: %v", got.After(), got.Through(), want.After(), want.Through(), err)
	}
	for seq := got.After() + 1; seq <= got.Through(); seq++ {
		if !bytes.Equal(got.Record(seq), want.Record(seq)) || got.Record(seq).ID().Seq() != seq {
			t.Fatalf("record %d differs", seq)
		}
	}
}

func TestSlicesJoinUpAgain(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		after := random.Uint64N(1000)
		whole, err := chain.NewRun(after, chain.Hash{7}, records(random, after, random.IntN(60)))
		if err != nil {
			t.Fatal(err)
		}
		from := after + random.Uint64N(uint64(whole.Len())+1)
		pieces := []chain.Run{whole.Slice(0, from)}
		for rest := whole.Since(from); rest.Len() > 0; rest = rest.Since(pieces[len(pieces)-1].Through()) {
			piece := rest.Cut()
			if piece.Slice(0, piece.Through()-1).Bytes() >= chain.RunBytes {
				t.Fatalf("a cut of %d bytes has a record too many", piece.Bytes())
			}
			pieces = append(pieces, piece)
		}
		sameRun(t, chain.Concat(pieces), whole)
	}
}

func TestEveryByteOfARecordIsOnTheChain(t *testing.T) {
	original := chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(9, 0, 0, 1), User: "ada", Key: "k", Payload: []byte("hello")})
	honest, _ := chain.NewRun(0, chain.Hash{}, original)
	for i := range original {
		altered := bytes.Clone(original)
		altered[i] ^= 1
		if run, err := chain.NewRun(0, chain.Hash{}, altered); err == nil && run.Hash() == honest.Hash() {
			t.Errorf("byte %d can be changed unnoticed", i)
		}
	}
}

func TestTimeBoundsSplitIDsExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 10_000 {
		stamp := chain.Stamp(random.Uint64N(1 << 58))
		id := chain.NewID(stamp, chain.MaxShards-1, chain.MaxEpoch, 1)
		parsed, err := chain.ParseID(id.String())
		if err != nil || parsed != id || id.Epoch() != chain.MaxEpoch || id.Seq() != 1 || chain.StampAt(id.Time()) != stamp {
			t.Fatalf("%s does not come back whole: %v", id, err)
		}
		if chain.FirstIDAt(id.Time()).Compare(id) >= 0 || chain.FirstIDAt(id.Time().Add(time.Nanosecond)).Compare(id) <= 0 {
			t.Fatalf("the bounds round %s do not enclose it", id.Time())
		}
	}
}

func FuzzRun(f *testing.F) {
	f.Add(chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1), User: "ada", Key: "k", Payload: []byte("x")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		run, err := chain.NewRun(0, chain.Hash{}, data)
		if err != nil {
			return
		}
		var again []byte
		for seq := range uint64(run.Len()) {
			r := run.Record(seq + 1)
			if r.Erased() {
				again = chain.AppendErased(again, r)
				continue
			}
			again = chain.AppendRecord(again, chain.Fields{
				Kind: r.Kind(),
				ID:   r.ID(), Sender: r.Sender(), User: string(r.User()), Key: string(r.Key()), Salt: r.Salt(), Payload: r.Payload(),
			})
		}
		if !bytes.Equal(again, data) {
			t.Fatal("two encodings give the same records")
		}
	})
}
