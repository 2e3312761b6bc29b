package shardline

import (
	"errors"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAHistoryThatResumesAcrossARollbackGivesNoMessageFromBeyondItsHead(t *testing.T) {
	idAt := func(stamp chain.Stamp, seq uint64) chain.ID { return chain.NewID(stamp, 0, 0, seq) }
	for name, c := range map[string]struct {
		before, after []chain.ID
		want          error
	}{
		"a power cut":            {[]chain.ID{idAt(10, 1)}, []chain.ID{idAt(20, 2)}, nil},
		"a rollback":             {[]chain.ID{idAt(10, 1)}, []chain.ID{idAt(90, 2)}, errRestored},
		"one before any message": {nil, []chain.ID{idAt(10, 1), idAt(90, 2)}, errOvertaken},
	} {
		yielded := 0
		r := historyRead{History: new(History), yield: func(Message, error) bool { yielded++; return true }}
		take := func(head chain.ID, ids []chain.ID) error {
			if err := r.takeSpan(0, &wire.Span{Through: 2, HeadId: head[:]}); err != nil || len(ids) == 0 {
				return err
			}
			var records []byte
			for _, id := range ids {
				records = chain.AppendRecord(records, chain.Fields{ID: id, User: "ada", Key: "k"})
			}
			run, err := chain.NewRun(ids[0].Seq()-1, chain.Hash{}, records)
			if err != nil {
				t.Fatal(err)
			}
			return r.takeRun(0, run)
		}
		err := errors.Join(take(idAt(20, 2), c.before), take(c.after[len(c.after)-1], c.after))
		if !errors.Is(err, c.want) || c.want != nil && yielded > len(c.before) {
			t.Errorf("%s: it gave %d messages, and %v", name, yielded, err)
		}
	}
}
