package mesh

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

// asker notes the links that a node pulls from.
type asker struct {
	*dialler
	asked []wire.LinkID
}

func (a *asker) Send(link wire.LinkID, m wire.Message) {
	if _, ok := m.(*wire.Pull); ok {
		a.asked = append(a.asked, link)
	}
	a.dialler.Send(link, m)
}

// fallBehind has the next beat name a head that the parent never sends, and the bridge then does.
func (a *asker) fallBehind(seq uint64) {
	a.now += wire.BeatEvery
	a.FromBridge(a.now, wire.Wrap(&wire.Beat{Heads: []*wire.Head{{Channel: "club", Seq: seq}}}))
	at := a.Deadline()
	a.Tick(at)
	a.FromBridge(at, wire.Wrap(chain.At(seq, chain.Hash{}).Frame("club", nil)))
}

func TestACongestedNodeAsksOnlyItsBridgeAndIsSlowToLeaveItsParent(t *testing.T) {
	a := &asker{dialler: newDialler()}
	a.Effects, a.lag = a, 200*time.Millisecond
	for seq := range uint64(patientStrikes - 1) {
		a.fallBehind(seq + 1)
	}
	if want := slices.Repeat([]wire.LinkID{firstBridge}, patientStrikes-1); !slices.Equal(a.asked, want) || len(a.pruned)+len(a.closed) > 0 {
		t.Errorf("it asked %v, pruned %v and closed %v", a.asked, a.pruned, a.closed)
	}
	if a.fallBehind(patientStrikes); !slices.Equal(a.pruned, []wire.LinkID{parent}) {
		t.Errorf("with a parent that never sends, it pruned %v", a.pruned)
	}
}

func TestACongestedOrphanDialsSeldomButDoesDial(t *testing.T) {
	d := newDialler()
	d.lag = 200 * time.Millisecond
	d.LinkDown(0, parent)
	const rounds = 10
	for key := byte(2); d.now < rounds*dialSpread; key++ {
		d.introduce(identity.Key{key})
		if d.now == 0 && d.last != parent {
			t.Error("it dialled at once")
		}
		d.LinkDown(d.now, d.last)
		d.beat()
	}
	if dials := d.last - parent; dials < rounds-1 || dials > 3*rounds {
		t.Errorf("it dialled %d times in %v", dials, d.now)
	}
}

func TestAContactThatHadToWaitIsDialledWithoutAnotherOffer(t *testing.T) {
	d := newDialler()
	d.lag = 200 * time.Millisecond
	d.LinkDown(0, parent)
	d.introduce(identity.Key{2})
	for d.lag = 0; d.now < dialSpread; {
		d.beat()
	}
	if !d.takes(7) {
		t.Error("it has no parent")
	}
}

func TestAChannelWhoseContactsFailDoesNotTakeEveryDial(t *testing.T) {
	for failing, sound := range map[string]string{"club": "square", "square": "club"} {
		d := newDialler()
		d.lag = 200 * time.Millisecond
		d.LinkDown(0, parent)
		d.Join([]string{"square"})
		d.FromBridge(0, wire.Wrap(chain.At(0, chain.Hash{}).Frame("square", nil)))
		offer := func(channel string, keys ...identity.Key) {
			frame := &wire.Introduce{Channel: channel, Ticket: &wire.Ticket{}}
			for _, key := range keys {
				frame.Contacts = append(frame.Contacts, &wire.Contact{Identity: key[:], Address: "192.0.2.2:7400"})
			}
			d.FromBridge(d.now, wire.Wrap(frame))
		}
		for ; d.channels.Get(sound).grafting == nil; d.beat() {
			if d.now > 10*dialSpread {
				t.Fatalf("all of its %d dials in %v were for %s", d.last-parent, d.now, failing)
			}
			// A bridge makes an orphan an offer every 6 s.
			if second := byte(d.now / time.Second); second%6 == 0 {
				offer(failing, identity.Key{3, second}, identity.Key{4, second}, identity.Key{5, second})
				offer(sound, identity.Key{2})
			}
			d.LinkDown(d.now, d.last)
		}
	}
}
