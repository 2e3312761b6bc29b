package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/keyed"
)

func (s *stateSeat) writeSalted(w keyed.Write) chain.ID {
	send := w.Content(clubLog, fmt.Sprint(s.last))
	entry := s.entryOf("ada", send)
	send.Salt = []byte(rand.Text()[:chain.SaltBytes])
	entry.Data = savepb.Encode(&savepb.Batch{Stamp: uint64(s.now()), Level: s.level, Sends: [][]byte{savepb.Encode(send)}})
	return s.commit(entry).ID
}

func (s *stateSeat) compareMood(seq uint64, value string) apply.Likeness {
	record := must(s.Page(clubLog, seq-1, seq)).Record(seq)
	return must(s.CompareReplaced(clubLog, record, keyed.Write{Name: "mood", Value: []byte(value)}.Content("", "").Payload))
}

func TestAReplacedValueCanBeComparedOnlyWhileItsEntryLasts(t *testing.T) {
	for name, end := range map[string]func(s *stateSeat, current chain.ID){
		"cleared": func(s *stateSeat, _ chain.ID) { s.writeSalted(keyed.Write{Name: "mood", Clears: true}) },
		"erased":  func(s *stateSeat, current chain.ID) { s.deleteIn(clubLog, current) },
	} {
		s := &stateSeat{seat: open(t, vfs.NewMem(), "db"), level: 2}
		want := func(same, other apply.Likeness) {
			t.Helper()
			ok(s.TendIndex(t.Context()))
			for seq := uint64(1); seq <= 3; seq++ {
				if own, another := s.compareMood(seq, fmt.Sprint(seq)), s.compareMood(seq, "other"); own != same || another != other {
					t.Errorf("%s: write %d gives %d for its value and %d for another, not %d and %d", name, seq, own, another, same, other)
				}
			}
		}
		var current chain.ID
		for value := 1; value <= 4; value++ {
			current = s.writeSalted(keyed.Write{Name: "mood", Value: fmt.Append(nil, value)})
		}
		want(apply.SameValue, apply.OtherValue)
		end(s, current)
		want(apply.Incomparable, apply.Incomparable)
		for range 2 {
			s.writeSalted(keyed.Write{Name: "mood", Value: []byte("4")})
			want(apply.Incomparable, apply.Incomparable)
		}
	}
}

func TestEveryFormatsReplacedValueCanBeCompared(t *testing.T) {
	for format := 12; format <= Format; format++ {
		first := open(t, vfs.Default, copyOf(t, fixture(format)))
		shard, _, err := first.store.Load(first.number - 3)
		s := &stateSeat{seat: &seat{Shard: must(shard, err)}}
		if s.compareMood(1, "replaced") != apply.SameValue || s.compareMood(1, "other") != apply.OtherValue {
			t.Errorf("format %d has lost the print of a replaced value", format)
		}
	}
}
