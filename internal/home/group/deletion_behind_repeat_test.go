package group

import (
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/home/admit"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// See journal/bugs/first-deletion-after-force-republishes.md.
func TestADeletionBehindItsPostsRepeatFindsItInAQuietShard(t *testing.T) {
	t.Parallel()
	var id chain.ID
	c, _ := strand(t, func(c *cluster) { id = c.saveAs("ada", "regretted") })
	repeat, deletion := newSend("club", "regretted", []byte("regretted")), deletionOf(id)
	repeat.FormerId, deletion.Content.Behind = id[:], &wire.Behind{Key: repeat.Content.Key, Salt: repeat.Content.Salt}
	s := c.awaitLeader().host.Load().seat(0)
	offer := func(send *wire.Send) chan *wire.Ack {
		ack := make(chan *wire.Ack, 1)
		send.Content.User, send.Epoch = "ada", c.netmap.EpochOf("club")
		if !s.request(admit.Request{Send: send, Done: func(got *wire.Ack) { ack <- got }}) {
			close(ack)
		}
		return ack
	}
	repeated, deleted := offer(repeat), offer(deletion)
	<-repeated
	if problem := (<-deleted).GetProblem(); problem.GetCode() == wire.Code_CODE_INVALID {
		t.Fatalf("the deletion got %q, and the channel has %q", problem.Detail, c.texts())
	}
	c.resend("ada", "regretted", id)
	if ack := c.tryDeleting(id, "ada"); ack.Problem != nil || !slices.Equal(c.texts(), []string{"shared"}) {
		t.Errorf("the deletion's next attempt got %v, and the channel has %q", ack, c.texts())
	}
}
