package stranded

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestADeletedRetryFromAnotherDeviceSettlesOnlyADoubtfulPost(t *testing.T) {
	t.Parallel()
	fields := chain.Fields{ID: chain.NewID(100, 0, 0, 1), User: "ada", Key: "k", Payload: []byte("text")}
	due := Post{Channel: "club", Record: chain.AppendRecord(nil, fields), Standing: Saved}
	fields.ID, fields.Sender[0], fields.Salt[0] = chain.NewID(200, 0, 0, 1), 1, 1
	deleted := chain.AppendErased(nil, chain.AppendRecord(nil, fields))
	holder := Holder{
		Find:   func(apply.Name) (chain.Record, error) { return deleted, nil },
		Erased: func(chain.Record) (bool, error) { return false, nil },
	}
	for _, post := range []Post{due, due.InDoubt()} {
		if held, _, err := holder.Has(post.Question()); err != nil || held == post.Due() {
			t.Errorf("a post with the standing %d is settled: %v, %v", post.Standing, held, err)
		}
	}
}

func TestAWriteIsSettledByAnEarlierAttemptOfItsOwn(t *testing.T) {
	t.Parallel()
	fields := chain.Fields{ID: chain.NewID(200, 0, 0, 1), Kind: wire.Kind_KIND_STATE, User: "ada", Key: "k", Payload: []byte("value")}
	repeat := Post{Channel: wire.StateLog("club"), Record: chain.AppendRecord(nil, fields), Standing: Saved}
	fields.ID = chain.NewID(100, 0, 1, 1)
	first := chain.Record(chain.AppendRecord(nil, fields))
	fields.Payload = []byte("other")
	for name, c := range map[string]struct {
		own  chain.Record
		want bool
	}{
		"that attempt":           {first, true},
		"that attempt, replaced": {chain.AppendErased(nil, first), true},
		"another value":          {chain.AppendRecord(nil, fields), false},
		"nothing":                {nil, false},
	} {
		holder := Holder{
			Find:     func(apply.Name) (chain.Record, error) { return c.own, nil },
			Outdates: func(string, chain.Record, bool) (bool, error) { return false, nil },
			Misses:   func(string, chain.ID) (bool, error) { return false, nil },
		}
		if held, _, err := holder.Has(repeat.Question()); err != nil || held != c.want {
			t.Errorf("with %s under its key, it is settled: %v, %v", name, held, err)
		}
	}
}
