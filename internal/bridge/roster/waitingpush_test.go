package roster

import (
	"bytes"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// pushLog keeps the records that a roster pushes.
type pushLog struct {
	*rig
	records []byte
}

func (p *pushLog) Send(_ wire.LinkID, message wire.Message) {
	p.records = append(p.records, wire.Wrap(message).GetRun().GetRecords()...)
}

func TestAPushThatWaitsLosesItsPayloadToADeletion(t *testing.T) {
	post, deletion := chain.NewID(1, 0, 0, 1), chain.NewID(2, 0, 0, 2)
	records := chain.AppendRecord(nil, chain.Fields{ID: post, Payload: []byte("secret")})
	all, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(records, chain.Fields{ID: deletion, Payload: post[:], Kind: wire.Kind_KIND_DELETION}))
	if err != nil {
		t.Fatal(err)
	}
	r := &pushLog{rig: newRig(netmap.DefaultLimits())}
	r.Effects = r
	r.admit(1, true, false)
	r.join(1, "club")
	r.Deliver(r.now, "club", chain.Run{}, false)
	r.wait(2 * wire.BeatEvery)
	r.Deliver(r.now, "club", all.Slice(0, 1), true)
	r.Deliver(r.now, "club", all.Since(1), true)
	r.wait(time.Second)
	if want := all.Erase(all.Deleted()).Frame("club", nil).Records; !bytes.Equal(r.records, want) {
		t.Errorf("it pushed %q, not %q", r.records, want)
	}
}
