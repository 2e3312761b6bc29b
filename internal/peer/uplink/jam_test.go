package uplink

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// sharedWay is a queue of packets from some peers to their bridges, whose answers take no time. TCP repeats a lost SYN, and
// answers one that comes too late with a reset. No later packet is lost.
type sharedWay struct {
	now             time.Duration
	perStep, length int
	queue           []func()
	peers           []*wayPeer
	// cutUntil ends a time in which all is lost, but for the SYNs of a moment. dead never answers.
	cutUntil, blinkAt time.Duration
	dead              string
	// onlyReplies are lost in the cut, so an answer's repeats echo the time of the dial's first SYN.
	onlyReplies bool
}

type wayPeer struct {
	dialler
	way    *sharedWay
	uplink *Uplink
	dials  []*wayDial
}

type wayDial struct {
	id               wire.LinkID
	address          string
	opened           time.Duration
	connected, ended bool
}

func (p *wayPeer) Dial(address string, _ identity.Key) wire.LinkID {
	p.last++
	p.dials = append(p.dials, &wayDial{id: p.last, address: address, opened: p.way.now})
	return p.last
}

func (p *wayPeer) Close(id wire.LinkID, _ *wire.Problem) {
	for _, d := range p.dials {
		d.ended = d.ended || d.id == id
	}
}

func (w *sharedWay) join(peers int, web bool) {
	m := &netmap.Map{Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}}
	for _, name := range m.Shards[0].Seats {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: name, Address: name, Web: "wss://" + name})
	}
	for i := range peers {
		p := &wayPeer{way: w}
		p.uplink = New(Config{Effects: p, Web: web, Seeds: []string{"a", "b", "c"}, Self: identity.Key{byte(i)}, Rand: rand.New(rand.NewPCG(uint64(i), 0))})
		p.uplink.SetMap(0, m)
		p.uplink.SetGrants([]string{"grant"})
		w.peers = append(w.peers, p)
	}
}

// handshake sends what is left of one, a round trip at a time.
func (p *wayPeer) handshake(d *wayDial, steps ...func()) {
	p.way.queue = append(p.way.queue, func() {
		if len(steps) > 0 && !d.ended {
			steps[0]()
			p.handshake(d, steps[1:]...)
		}
	})
}

func (p *wayPeer) answered(d *wayDial, sentAt time.Duration) {
	give := func(message wire.Message) func() {
		return func() { p.uplink.Receive(p.way.now, d.id, wire.Wrap(message)) }
	}
	secured := func() { p.uplink.DialAdvanced(p.way.now, d.id) }
	if p.uplink.Web {
		secured = give(&wire.Challenge{})
	}
	if d.ended || d.connected {
		p.handshake(d)
		return
	}
	d.connected = true
	p.uplink.DialConnected(p.way.now, d.id, p.way.now-sentAt)
	if p.way.now >= p.way.cutUntil {
		p.handshake(d, secured, give(&wire.Welcome{}))
	} else {
		d.ended = true
		p.uplink.LinkDown(p.way.now, d.id)
	}
}

func (p *wayPeer) step() {
	w := p.way
	if w.now >= p.uplink.Deadline() {
		p.uplink.Tick(w.now)
	}
	p.dials = slices.DeleteFunc(p.dials, func(d *wayDial) bool { return d.ended })
	for _, d := range p.dials {
		switch waited := w.now - d.opened; {
		case d.connected || d.ended:
		case waited >= cmp.Or(p.uplink.ConnectTime(d.id), connectTime):
			d.ended = true
			defer p.uplink.LinkDown(w.now, d.id)
		case w.now < w.cutUntil && (w.now < w.blinkAt || w.now > w.blinkAt+300*time.Millisecond) || d.address == w.dead || len(w.queue) >= w.length:
		case waited%time.Second == step && slices.Contains([]int{0, 1, 2, 3, 4, 5, 7, 11}, int(waited/time.Second)):
			sentAt := w.now
			if w.onlyReplies {
				sentAt = d.opened
			}
			w.queue = append(w.queue, func() { p.answered(d, sentAt) })
		}
	}
}

// run returns how many peers have no bridge at the end.
func (w *sharedWay) run(until time.Duration) int {
	for ; w.now < until && len(w.peers) > 0; w.now += step {
		passed := w.queue[:min(w.perStep, len(w.queue))]
		w.queue = w.queue[len(passed):]
		for _, arrive := range passed {
			arrive()
		}
		w.peers = slices.DeleteFunc(w.peers, func(p *wayPeer) bool { return p.uplink.primary.welcomed })
		for _, p := range w.peers {
			p.step()
		}
	}
	return len(w.peers)
}

func TestPeersWhoseDialsKeepTheirOwnLinkFullGetIn(t *testing.T) {
	for _, web := range []bool{false, true} {
		w := &sharedWay{perStep: 5, length: 2000, queue: slices.Repeat([]func(){func() {}}, 2000)}
		if w.join(250, web); w.run(time.Minute) > 0 {
			t.Errorf("web %v: %d peers have no bridge", web, len(w.peers))
		}
	}
}

func TestTheEndOfACutIsNotTakenForAFullLink(t *testing.T) {
	for _, web := range []bool{false, true} {
		for ends := 5 * time.Second; ends < 35*time.Second; ends += 170 * time.Millisecond {
			w := &sharedWay{perStep: 1000, length: 1000, cutUntil: ends, blinkAt: ends - 4*time.Second, dead: "b"}
			if w.join(12, web); w.run(ends+3*time.Second) > 0 {
				t.Errorf("web %v: %d peers are not back 3 s after a cut of %v", web, len(w.peers), ends)
			}
		}
	}
}

// lateAfterLostReplies returns the cuts after which some peer is not back in 3 s.
func lateAfterLostReplies(web, blinks bool) (cuts []time.Duration) {
	for ends := 5 * time.Second; ends < 35*time.Second; ends += 170 * time.Millisecond {
		w := &sharedWay{perStep: 1000, length: 1000, cutUntil: ends, blinkAt: ends, dead: "b", onlyReplies: true}
		if blinks {
			w.blinkAt -= 4 * time.Second
		}
		if w.join(12, web); w.run(ends+3*time.Second) > 0 {
			cuts = append(cuts, ends)
		}
	}
	return cuts
}

func TestTheEndOfACutOfRepliesIsNotTakenForAFullLink(t *testing.T) {
	for _, web := range []bool{false, true} {
		if cuts := lateAfterLostReplies(web, false); len(cuts) > 0 {
			t.Errorf("web %v: peers are not back 3 s after cuts of %v", web, cuts)
		}
	}
}

func TestKnownACutOfRepliesThatLetsOnlyOneThroughIsNotTakenForAFullLink(t *testing.T) {
	if cuts := lateAfterLostReplies(false, true); len(cuts) > 0 {
		t.Skipf("expected to fail: peers are late after %d cuts (journal/bugs/one-way-cut-passes-for-jam.md)", len(cuts))
	}
	t.Error("the bug no longer shows, so make this an ordinary test")
}

func TestKnownPeersGetInThroughAQueueThatOutlastsAPatientDial(t *testing.T) {
	w := &sharedWay{perStep: 2, length: 3000, queue: slices.Repeat([]func(){func() {}}, 3000)}
	if w.join(100, false); w.run(3*time.Minute) > 0 {
		t.Skipf("expected to fail: %d peers have no bridge (journal/bugs/jammed-host-never-connects.md)", len(w.peers))
	}
	t.Error("the bug no longer shows, so make this an ordinary test")
}
