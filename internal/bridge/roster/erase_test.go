package roster

import (
	"bytes"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// secretAndDeletion returns a run of those two, and the deletion's ID.
func secretAndDeletion(t *testing.T) (chain.Run, chain.ID) {
	first, head := chain.NewID(stampAt(2*wire.BeatEvery), 0, 0, 1), chain.NewID(stampAt(2*wire.BeatEvery)+1, 0, 0, 2)
	records := chain.AppendRecord(nil, chain.Fields{ID: first, Payload: []byte("secret")})
	all, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(records, chain.Fields{ID: head, Payload: first[:], Kind: wire.Kind_KIND_DELETION}))
	if err != nil {
		t.Fatal(err)
	}
	return all, head
}

func TestADeletedPayloadIsNotRecalledBeforeOrAfterTheRound(t *testing.T) {
	all, head := secretAndDeletion(t)
	r := newRig(netmap.DefaultLimits())
	r.admit(1, true, false)
	r.join(1, "club")
	r.Deliver(r.now, "club", all.Slice(0, 1), false, 0)
	r.wait(time.Second)
	r.Deliver(r.now, "club", all.Since(1), true, 0)
	for range 2 {
		if runs := r.Recall("club", 0, head, 0, 1); len(runs) != 1 || !runs[0].Record(1).Erased() {
			t.Errorf("at %v it recalls %v", r.now, runs)
		}
		r.wait(time.Second)
	}
}

// pushLog keeps the records that a roster pushes.
type pushLog struct {
	*rig
	records []byte
	through uint64
}

func (p *pushLog) Send(_ wire.LinkID, message wire.Message) {
	if frame, ok := message.(*wire.Run); ok {
		run, _ := chain.ParseRun(frame)
		p.records, p.through = append(p.records, frame.Records...), run.Through()
	}
}

func TestAPushThatWaitsLosesItsPayloadToADeletion(t *testing.T) {
	all, _ := secretAndDeletion(t)
	want := all.Erase(all.Deleted()).Frame("club", nil).Records
	for name, c := range map[string]struct{ meshless, postponed bool }{
		"for a relay's round": {false, false},
		"for a phone's round": {true, false},
		"for a phone's turn":  {true, true},
	} {
		r := &pushLog{rig: newRig(netmap.DefaultLimits())}
		r.Effects = r
		rights, _ := access.Rights{}.With(grant("club", 1000), 0)
		r.Admit(r.now, 1, Arrival{Rights: rights, Meshless: c.meshless}, true)
		for link := wire.LinkID(2); c.postponed && link <= manyPhones; link++ {
			r.Admit(r.now, link, Arrival{Key: [32]byte{byte(link), byte(link >> 8)}, Rights: rights, Meshless: true}, true)
		}
		r.join(1, "club")
		r.Deliver(r.now, "club", chain.Run{}, false, 0)
		r.wait(2 * wire.BeatEvery)
		r.directory.byLink[1].spacedUntil = r.now + netmap.DefaultTick + slotTime
		r.Deliver(r.now, "club", all.Slice(0, 1), true, 0)
		if c.postponed {
			r.wait(netmap.DefaultTick + slotTime)
		}
		if r.through > 0 || len(r.fanout.cadence.postponed) > 0 != c.postponed {
			t.Fatalf("the push does not wait %s", name)
		}
		r.Deliver(r.now, "club", all.Since(1), true, 0)
		if r.wait(time.Second); !bytes.Equal(r.records, want) {
			t.Errorf("a push that waited %s has %d bytes, not %d", name, len(r.records), len(want))
		}
	}
}
