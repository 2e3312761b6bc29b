package mesh

import (
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const firstBridge, nextBridge, parent wire.LinkID = 1, 2, 3

// rig is a leaf with a parent in one channel, and a record of what it did.
type rig struct {
	*Node
	closed, pruned []wire.LinkID
	join           *wire.Join
	lag, startedAt time.Duration
	pings          int
}

func (r *rig) Send(link wire.LinkID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Join:
		r.join = m
	case *wire.Ping:
		r.pings++
	case *wire.Prune:
		r.pruned = append(r.pruned, link)
	}
}
func (r *rig) Close(link wire.LinkID, _ *wire.Problem) { r.closed = append(r.closed, link) }
func (r *rig) Dial(string, identity.Key) wire.LinkID   { return parent }
func (r *rig) Advanced(string)                         {}
func (r *rig) Denied(string, *wire.Problem)            {}
func (r *rig) NetworkMs(now time.Duration) int64       { return (r.startedAt + now).Milliseconds() }
func (r *rig) RTT() time.Duration                      { return 0 }
func (r *rig) Lag() time.Duration                      { return r.lag }
func (r *rig) BeatLateness() time.Duration             { return r.lag }
func (r *rig) DownloadingUntil() time.Duration         { return 0 }
func (r *rig) Suspect(time.Duration)                   { r.pings++ }

func newRig() *rig {
	r, other := &rig{}, identity.Key{1}
	r.Node = New(Config{Effects: r, Uplink: r, Rand: rand.New(rand.NewPCG(1, 0))})
	r.SetMap(0, &netmap.Map{
		Shards: make([]netmap.Shard, 1), Issuers: []identity.Key{{}}, DialRanges: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")},
	})
	r.SetBridge(0, firstBridge, 0)
	r.Join([]string{"club"})
	r.FromBridge(0, wire.Wrap(chain.At(0, chain.Hash{}).Frame("club", nil)))
	r.FromBridge(0, wire.Wrap(&wire.Introduce{
		Channel: "club", Ticket: &wire.Ticket{}, Contacts: []*wire.Contact{{Identity: other[:], Address: "192.0.2.1:7400"}},
	}))
	r.FromNeighbour(0, parent, wire.Wrap(&wire.Grafted{Channel: "club", Path: []uint64{other.Hop()}}))
	return r
}

func TestEdgesOutliveAFailoverButNotAnExile(t *testing.T) {
	const lastBeat = time.Minute
	for silence, kept := range map[time.Duration]bool{2 * time.Second: true, exileTime + time.Second: false} {
		r := newRig()
		// A bridge that reports a stale home has still been heard.
		r.FromBridge(lastBeat, wire.Wrap(&wire.Beat{Stale: []uint32{0}}))
		r.SetBridge(lastBeat+silence, nextBridge, 0)
		if fed := r.join.Wants[0].Eager; fed == kept || (len(r.closed) == 0) != kept {
			t.Errorf("after %v of silence: the bridge is asked to push: %v; closed %v", silence, fed, r.closed)
		}
	}
}

// trusting passes every seal and ticket.
type trusting struct{}

func (trusting) Seal(*netmap.Map, string, chain.Run, *wire.Seal) bool                { return true }
func (trusting) Ticket(*netmap.Map, string, uint32, identity.Key, *wire.Ticket) bool { return true }

func TestAParentsPaddingIsNotKeptToBePassedOn(t *testing.T) {
	r := newRig()
	r.Checker = trusting{}
	run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1)}))
	if err != nil {
		t.Fatal(err)
	}
	// The signature does not cover a seal's unknown fields.
	seal := &wire.Seal{}
	seal.ProtoReflect().SetUnknown(make([]byte, 1<<20))
	r.FromNeighbour(0, parent, wire.Wrap(run.Frame("club", seal)))
	window, _ := r.Window("club")
	kept := window.Since(0)
	if len(kept) != 1 {
		t.Fatalf("%d runs were kept", len(kept))
	}
	if bytes := kept[0].Seal.SizeVT(); bytes > 100 {
		t.Errorf("each child would be sent a seal of %d bytes", bytes)
	}
}

func TestABeatOfAnOldEpochSetsNoTarget(t *testing.T) {
	r := newRig()
	r.SetMap(0, &netmap.Map{Shards: []netmap.Shard{{Epoch: 1}}})
	// The beat left the bridge before the new Join reached it.
	r.FromBridge(0, wire.Wrap(&wire.Beat{Heads: []*wire.Head{{Channel: "club", Seq: 900}}}))
	r.FromBridge(0, wire.Wrap(chain.At(5, chain.Hash{}).Frame("club", &wire.Seal{Epoch: 1})))
	if deadline := r.Deadline(); deadline != wire.Never {
		t.Errorf("it has the head, but asks for a repair at %v", deadline)
	}
}

func TestAnEdgeThatOnlyTheAcceptorHasIsEnded(t *testing.T) {
	r := newRig()
	// The parent's Prune crosses a Graft that renews the ticket, which the parent then takes for a new edge.
	r.FromNeighbour(0, parent, wire.Wrap(&wire.Prune{Channel: "club"}))
	r.FromNeighbour(0, parent, wire.Wrap(&wire.Grafted{Channel: "club", Path: []uint64{9}}))
	if len(r.pruned) != 1 || r.pruned[0] != parent {
		t.Errorf("it pruned %v", r.pruned)
	}
}

// released reports whether the node lets go of a large frame once it has handled it.
func released(r *rig, frame []byte, message wire.Message) bool {
	r.FromNeighbour(0, parent, wire.Wrap(message))
	held := weak.Make(&frame[0])
	runtime.GC()
	defer runtime.KeepAlive(r)
	return held.Value() == nil
}

func TestRecordsThatAreSentAgainAreNotHeld(t *testing.T) {
	r := newRig()
	r.Checker = trusting{}
	var records []byte
	for seq, size := range []int{chain.MaxPayloadBytes, 1} {
		records = chain.AppendRecord(records, chain.Fields{ID: chain.NewID(1, 0, 0, uint64(seq+1)), Payload: make([]byte, size)})
	}
	run, err := chain.NewRun(0, chain.Hash{}, records)
	if err != nil {
		t.Fatal(err)
	}
	r.FromBridge(0, wire.Wrap(chain.At(1, run.HashAt(1)).Frame("club", nil)))
	head := run.Hash()
	if !released(r, records, run.Frame("club", &wire.Seal{Signature: records[:64]})) {
		t.Error("a window counts one small record, and holds the large one before it too")
	}
	window, _ := r.Window("club")
	if kept, _ := window.Next(1); kept.Len() != 1 || kept.Hash() != head || len(kept.Record(2).Payload()) != 1 {
		t.Errorf("it kept %d records", kept.Len())
	}
}
