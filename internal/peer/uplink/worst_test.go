package uplink

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/timing"
	"github.com/shardline/shardline/internal/proto/wire"
)

const farRTT, farStep = 70 * time.Millisecond, 5 * time.Millisecond

// load is all that a peer can be told, or can measure, of how busy its bridges are.
type load struct {
	// slack is the primary's, and othersSlack that of the other two.
	slack, othersSlack time.Duration
	// holds is whether the peer is kept from having a standby.
	holds bool
	// queue is how long the other bridges' frames wait once the primary is silent.
	queue time.Duration
}

// farShard is three scripted bridges, of which the first to be dialled falls silent.
type farShard struct {
	load
	uplink   *Uplink
	now      time.Duration
	timers   map[time.Duration][]func()
	welcomed map[wire.LinkID]bool
	silent   bool
}

func newFarShard(l load) *farShard {
	s := &farShard{load: l, timers: map[time.Duration][]func(){}, welcomed: map[wire.LinkID]bool{}}
	m := &netmap.Map{Version: 1, Shards: []netmap.Shard{{Seats: [netmap.Seats]string{"a", "b", "c"}}}}
	for i, name := range m.Shards[0].Seats {
		m.Bridges = append(m.Bridges, netmap.Bridge{Name: name, Address: name, Key: identity.Key{byte(i + 1)}})
	}
	s.uplink = New(Config{Effects: s, Rand: rand.New(rand.NewPCG(1, 0))})
	s.uplink.SetGrants([]string{"grant"})
	s.uplink.SetMap(0, m)
	return s
}

func (s *farShard) after(wait time.Duration, task func()) {
	s.timers[s.now+wait] = append(s.timers[s.now+wait], task)
}

func (s *farShard) step() {
	s.now += farStep
	for _, task := range s.timers[s.now] {
		task()
	}
	if s.now >= s.uplink.Deadline() {
		s.uplink.Tick(s.now)
	}
}

func (s *farShard) give(link wire.LinkID, message wire.Message) {
	way := farRTT / 2
	if s.silent {
		way += s.queue
	}
	if link != 1 || !s.silent {
		s.after(way, func() { s.uplink.Receive(s.now, link, wire.Wrap(message)) })
	}
}

func (s *farShard) beat(link wire.LinkID, echo uint64) *wire.Beat {
	beat := &wire.Beat{TimeMs: s.now.Milliseconds(), DueMs: uint32(s.now.Milliseconds()), Echo: echo, Hold: s.holds, SlackMs: uint32(s.slack.Milliseconds())}
	if link != 1 {
		beat.SlackMs = uint32(s.othersSlack.Milliseconds())
	}
	return beat
}

func (s *farShard) Dial(string, identity.Key) wire.LinkID {
	link := wire.LinkID(len(s.welcomed) + 1)
	s.welcomed[link] = false
	return link
}

func (s *farShard) Send(link wire.LinkID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Hello:
		s.after(5*farRTT/2, func() {
			s.give(link, &wire.Welcome{TimeMs: s.now.Milliseconds(), Pass: new(wire.Ticket)})
		})
	case *wire.Ping:
		if message.Stamp != 0 {
			s.after(farRTT/2, func() { s.give(link, s.beat(link, message.Stamp)) })
		}
	}
}

func (*farShard) Close(wire.LinkID, *wire.Problem)                  {}
func (*farShard) Sending() bool                                     { return false }
func (*farShard) Follows(uint32) bool                               { return true }
func (*farShard) PrimaryChanged(time.Duration, wire.LinkID, uint32) {}
func (*farShard) ShutOut(time.Duration, *wire.Problem)              {}

// cost returns the time from the primary's last beat until another bridge's first answer can have come.
func (s *farShard) cost(seatsNotice bool) time.Duration {
	for range 6 {
		for end := s.now + timing.Beat; s.now < end; {
			s.step()
		}
		s.give(1, s.beat(1, 0))
	}
	began := s.now
	s.silent = true
	if _, standby := s.uplink.Links(); seatsNotice && standby != 0 {
		// The seat's last count was on its way too.
		s.after(farRTT/2+timing.SeatSilence, func() {
			s.give(standby, &wire.Beat{TimeMs: s.now.Milliseconds(), Silent: s.uplink.primary.bridge.Key.Signer()})
		})
	}
	for s.uplink.primary.link == 1 || !s.uplink.primary.welcomed {
		s.step()
	}
	return s.now + farRTT - began
}

// A queue on the way from the sound bridges may add its own length, once.
func TestNoLoadLetsOneFaultCostMoreThanItsShare(t *testing.T) {
	const frozenBridge = 2 * time.Second
	for _, slack := range []time.Duration{0, timing.Slack / 2, timing.Slack} {
		for _, queue := range []time.Duration{0, time.Second, 2 * time.Second} {
			for _, l := range []load{{slack, 0, false, queue}, {slack, timing.Slack, false, queue}, {slack, 0, true, queue}, {slack, timing.Slack, true, queue}} {
				t.Run(fmt.Sprintf("%+v", l), func(t *testing.T) {
					if cost := newFarShard(l).cost(false); cost >= timing.Fault+queue {
						t.Errorf("a broken path costs %v", cost)
					}
					limit := frozenBridge
					if l.holds || queue >= timing.Beat {
						// It has no standby to tell it, or is told too late to believe it.
						limit = timing.Fault
					}
					if cost := newFarShard(l).cost(true); cost >= limit+queue {
						t.Errorf("a frozen bridge costs %v", cost)
					}
				})
			}
		}
	}
}
