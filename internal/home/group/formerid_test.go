package group

import (
	"bytes"
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestAnOlderClientsRepeatOfAnAcknowledgedPostSavesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	kept := c.save("club", "kept", []byte("kept"))
	repeat := func(text string) *wire.Ack {
		send := newSend("club", text, []byte(text))
		send.FormerId = kept[:]
		return c.send(send)
	}
	if ack := repeat("kept"); !bytes.Equal(ack.Id, kept[:]) {
		t.Errorf("the repeat of a post that the shard has got %v", ack)
	}
	if ack := repeat("erased or expired"); ack.Problem.GetCode() != wire.Code_CODE_INVALID {
		t.Errorf("the repeat of a post that the shard lacks got %v", ack)
	}
	c.wantHistory("club", []chain.ID{kept}, c.nodes...)
}
