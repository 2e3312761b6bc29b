package mesh

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// dialler numbers a rig's further links by their dials. They lead nowhere.
type dialler struct {
	*rig
	now  time.Duration
	last wire.LinkID
}

func newDialler() *dialler {
	d := &dialler{rig: newRig(), last: parent}
	d.Effects, d.Checker = d, anyTicket{}
	return d
}

func (d *dialler) Dial(string, identity.Key) wire.LinkID {
	d.last++
	return d.last
}

type anyTicket struct{ Checker }

func (anyTicket) Ticket(*netmap.Map, string, uint32, identity.Key, *wire.Ticket) bool { return true }

func (d *dialler) introduce(key identity.Key) {
	contact := &wire.Contact{Identity: key[:], Address: "192.0.2.2:7400"}
	d.FromBridge(d.now, wire.Wrap(&wire.Introduce{Channel: "club", Ticket: &wire.Ticket{}, Contacts: []*wire.Contact{contact}}))
}

// takes answers a graft on the last link, and reports whether that gave the node a parent.
func (d *dialler) takes(path ...uint64) bool {
	d.FromNeighbour(d.now, d.last, wire.Wrap(&wire.Grafted{Channel: "club", Path: path}))
	return d.Channels()[0].Parent != ""
}

func (d *dialler) beat() {
	d.now += wire.BeatEvery
	d.FromBridge(d.now, wire.Wrap(&wire.Beat{}))
}

func TestALeafGoesBackToItsParent(t *testing.T) {
	d := newDialler()
	for d.LinkDown(0, parent); d.now < shunTime; d.beat() {
		if d.last != parent {
			t.Fatalf("it had dialled at %v", d.now)
		}
	}
	if !d.takes(9) || d.Channels()[0].Parent != (identity.Key{1}).String() {
		t.Errorf("it stands at %+v", d.Channels()[0])
	}
}

func TestALeafGivesUpOnAParentThatStaysAway(t *testing.T) {
	d := newDialler()
	for ; d.now < time.Hour; d.beat() {
		d.LinkDown(d.now, d.last)
	}
	if dials := d.last - parent; dials != maxReturns {
		t.Errorf("it dialled %d times", dials)
	}
}

// The simulation excuses each refusal by a resting parent, so only this test bounds their number.
func TestALeafGivesUpOnAParentThatKeepsRefusing(t *testing.T) {
	d, tries := newDialler(), 0
	refuse := func() { d.FromNeighbour(d.now, d.last, wire.Wrap(&wire.Prune{Channel: "club"})) }
	for refuse(); d.now < time.Hour; d.beat() {
		if d.channels.Get("club").grafting != nil {
			tries++
			refuse()
		}
	}
	if tries == 0 || tries > 4 {
		t.Errorf("it asked %d times", tries)
	}
}
