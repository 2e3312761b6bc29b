package store

import (
	"testing"

	"github.com/shardline/shardline/internal/home/apply"
	"github.com/shardline/shardline/internal/proto/chain"
)

func TestAChannelKeepsOnlyTheEndsOfItsEpochsAmongWhatIsGone(t *testing.T) {
	var c channel
	for seq := uint64(1); seq <= 100; seq++ {
		c.raiseGone(apply.Mark{ID: chain.NewID(stampOf(seq), 0, uint32(seq/40), seq)})
	}
	if ends := c.epochEnds; len(ends) != 2 || ends[0].Seq() != 39 || ends[1].Seq() != 79 {
		t.Errorf("it keeps %v", ends)
	}
}
