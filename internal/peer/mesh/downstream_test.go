package mesh

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

const firstChild wire.LinkID = 50

// relay is a rig that takes children, and notes the runs that they get.
type relay struct {
	*rig
	runs []string
	room uint32
}

func (r *relay) Send(link wire.LinkID, m wire.Message) {
	switch m := m.(type) {
	case *wire.Run:
		r.runs = append(r.runs, fmt.Sprint(link, " ", m.More))
	case *wire.Banned:
		r.runs = append(r.runs, fmt.Sprint(link, " ban in ", cmp.Or(m.Channel, "all")))
	case *wire.Standing:
		r.room = m.Room
	}
	r.rig.Send(link, m)
}

func newRelay() *relay {
	r := &relay{rig: newRig()}
	r.Effects, r.Checker, r.ListenPort = r, trusting{}, 7400
	r.Join([]string{"square"})
	r.FromBridge(0, wire.Wrap(chain.At(0, chain.Hash{}).Frame("square", nil)))
	return r
}

// adopts reports whether the relay takes a child in a channel.
func (r *relay) adopts(child wire.LinkID, channel string) bool {
	if !r.Owns(child) {
		r.Accept(0, child, identity.Key{byte(child)}, netip.MustParseAddr("192.0.2.3"))
	}
	r.FromNeighbour(0, child, wire.Wrap(&wire.Graft{Channel: channel, Ticket: &wire.Ticket{ExpiresMs: math.MaxInt64}}))
	return !slices.Contains(r.pruned, child)
}

func (r *relay) take(t *testing.T, channel string, more bool) {
	run, err := chain.NewRun(0, chain.Hash{}, chain.AppendRecord(nil, chain.Fields{ID: chain.NewID(1, 0, 0, 1)}))
	if err != nil {
		t.Fatal(err)
	}
	frame := run.Frame(channel, &wire.Seal{})
	frame.More = more
	r.FromNeighbour(0, parent, wire.Wrap(frame))
}

func TestWhatComesInOneWriteIsPassedOnInOne(t *testing.T) {
	r := newRelay()
	r.adopts(firstChild, "club")
	r.adopts(firstChild, "square")
	if r.take(t, "club", true); len(r.runs) > 0 {
		t.Errorf("before the write had ended it sent %v", r.runs)
	}
	if r.take(t, "square", false); !slices.Equal(r.runs, []string{"50 true", "50 false"}) {
		t.Errorf("it sent %v", r.runs)
	}
}

func TestAParentThatPromisesMoreHoldsNothingUpPastABeat(t *testing.T) {
	r := newRelay()
	r.adopts(firstChild, "club")
	r.take(t, "club", true)
	if r.FromBridge(wire.BeatEvery, wire.Wrap(&wire.Beat{})); !slices.Equal(r.runs, []string{"50 false"}) {
		t.Errorf("it sent %v", r.runs)
	}
}

func TestALaggingRelayOffersNoRoomUntilItHasRecovered(t *testing.T) {
	r := newRelay()
	r.lag = lateTime
	if r.beatFor(0, 2*time.Second, &wire.Beat{SlackMs: 1000}); r.room != 0 || r.adopts(firstChild, "club") {
		t.Errorf("it offers %d places, and pruned %v", r.room, r.pruned)
	}
	r.lag = lateTime / 2
	if r.FromBridge(2*time.Second, wire.Wrap(&wire.Beat{})); r.room != wire.FanOut || !r.adopts(firstChild+1, "club") {
		t.Errorf("it offers %d places, and pruned %v", r.room, r.pruned)
	}
}

func TestTheAppsCapCountsChildrenOverAllChannels(t *testing.T) {
	r := newRelay()
	r.MaxChildren = 2
	if !r.adopts(firstChild, "club") || !r.adopts(firstChild+1, "square") || r.adopts(firstChild+2, "club") {
		t.Errorf("it pruned %v", r.pruned)
	}
}
