package group

import (
	"testing"

	"github.com/shardline/shardline/internal/home/store"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestErasingAgainDeletesOnlyTheVeryPosts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	back, namesake := c.save("club", "back", []byte("secret")), c.save("club", "new", []byte("kept"))
	digest := store.DigestOf(c.history(c.awaitLeader(), "club")[0])
	absent := chain.NewID(back.Stamp()+1, 0, 0, 9)
	order := func(posts ...*wire.ErasedPost) (answer *wire.Erased) {
		c.await("a leader's answer", func() bool {
			answer = c.awaitLeader().host.Load().Erase(t.Context(), "operator", &wire.Erase{Again: posts})
			return answer.Problem == nil || answer.Problem.Permanent()
		})
		return answer
	}
	for range 2 {
		answer := order(&wire.ErasedPost{Channel: "club", Id: back[:], Digest: digest}, &wire.ErasedPost{Channel: "club", Id: namesake[:], Digest: digest},
			&wire.ErasedPost{Channel: "club", Id: absent[:], Digest: digest}, &wire.ErasedPost{Channel: "unused", Id: back[:], Digest: digest})
		if records := c.history(c.awaitLeader(), "club"); answer.Problem != nil || len(records) != 3 || !records[0].Erased() || records[1].Erased() {
			t.Fatalf("the answer is %v, and the channel has %q", answer, records)
		}
	}
	for _, bad := range []*wire.ErasedPost{{Channel: "club", Id: []byte("short")}, {Id: back[:]}} {
		if answer := order(bad); answer.Problem.GetCode() != wire.Code_CODE_INVALID {
			t.Errorf("%v got %v", bad, answer)
		}
	}
}
