package stranded

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestADeletedRetryFromAnotherDeviceSettlesOnlyADoubtfulPost(t *testing.T) {
	t.Parallel()
	fields := chain.Fields{ID: chain.NewID(100, 0, 0, 1), User: "ada", Key: "k", Payload: []byte("text")}
	due := Post{Channel: "club", Record: chain.AppendRecord(nil, fields), Standing: Saved}
	fields.ID, fields.Sender[0], fields.Salt[0] = chain.NewID(200, 0, 0, 1), 1, 1
	deleted := chain.AppendErased(nil, chain.AppendRecord(nil, fields))
	holder := Holder{Find: func(apply.Name) (chain.Record, error) { return deleted, nil }}
	for _, post := range []Post{due, due.InDoubt()} {
		if held, _, err := holder.Has(post.Question()); err != nil || held == post.Due() {
			t.Errorf("a post with the standing %d is settled: %v, %v", post.Standing, held, err)
		}
	}
}
