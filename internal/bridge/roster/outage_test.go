package roster

import (
	"testing"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestTheBeatAfterAnOutageNamesWhatWasWaitingForTheTick(t *testing.T) {
	r := newTape()
	r.admit(1, true, false)
	r.Receive(0, 1, wire.Wrap(&wire.Join{Wants: []*wire.Want{{Channel: "club", After: new(uint64(5))}}}))
	r.Deliver(0, "club", chain.At(5, chain.Hash{}), false, 0)
	r.wait(2 * slotTime)
	r.stale = []uint32{0}
	r.wait(r.netmap.NextTick(r.Name, r.now+3*slotTime) - r.now + slotTime)
	r.stale, r.freshAt = nil, r.now
	r.Deliver(r.now, "club", chain.At(9, chain.Hash{}), true, 0)
	if r.wait(3 * slotTime); r.head != 9 {
		t.Errorf("the last beat named %d", r.head)
	}
}
