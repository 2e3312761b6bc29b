package uplink

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

const stageRTT = 20 * time.Millisecond

// stage is the scripted bridges that testdata/README.md describes, around one uplink.
type stage struct {
	uplink  *Uplink
	netmap  *netmap.Map
	servers []netmap.Bridge
	// gateways is nil if the servers are bridges.
	gateways *stagedGateways
	now      time.Duration
	timers   map[time.Duration][]func()
	letters  []string
	bridges  map[string]conduct
	links    []*stagedLink
	sending  bool
	// firstShard is the one that the peer asked for first.
	firstShard *uint32
	shown      string
	events     []timedEvent
}

// conduct is how a bridge behaves.
type conduct struct {
	is   string
	hint time.Duration
}

type stagedLink struct {
	id                     wire.LinkID
	bridge                 string
	welcomed, primary, cut bool
	hungUp, challenged     bool
	// quietMs is what its peer last asked for.
	quietMs uint32
}

func newStage(seed uint64) *stage {
	s := &stage{timers: map[time.Duration][]func(){}, bridges: map[string]conduct{}, shown: "links - -", netmap: &netmap.Map{Version: 1}}
	seats := [netmap.Seats]string{"one", "two", "three"}
	for i, name := range seats {
		s.netmap.Bridges = append(s.netmap.Bridges, netmap.Bridge{Name: name, Address: name, Key: identity.Key{byte(i + 1)}})
	}
	s.servers = s.netmap.Bridges
	s.netmap.Shards = []netmap.Shard{{Seats: seats}, {Seats: seats}}
	random := rand.New(rand.NewPCG(seed, 0))
	var self identity.Key
	for i := range self {
		self[i] = byte(random.Uint32())
	}
	s.uplink = New(Config{Self: self, Seeds: []string{"seed"}, Effects: s, Rand: random})
	s.uplink.SetGrants([]string{"grant"})
	return s
}

func (s *stage) note(event string) { s.events = append(s.events, timedEvent{s.now, event}) }

func (s *stage) after(wait time.Duration, task func()) {
	s.timers[s.now+wait] = append(s.timers[s.now+wait], task)
}

// letter names the bridges in the order in which they are first dialled.
func (s *stage) letter(name string) string {
	if name == "" || name == "seed" {
		return name
	}
	if strings.HasPrefix(name, "bridge-") {
		return "bridge"
	}
	if !slices.Contains(s.letters, name) {
		s.letters = append(s.letters, name)
	}
	return string(rune('A' + slices.Index(s.letters, name)))
}

func (s *stage) named(letter string) netmap.Bridge {
	return s.servers[slices.IndexFunc(s.servers, func(b netmap.Bridge) bool { return s.letter(b.Name) == letter })]
}

func (s *stage) wait(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += stageRTT / 2
		for _, task := range s.timers[s.now] {
			task()
			s.showLinks()
		}
		delete(s.timers, s.now)
		if s.now >= s.uplink.Deadline() {
			s.uplink.Tick(s.now)
			s.showLinks()
		}
	}
}

func (s *stage) showLinks() {
	primary, standby := s.uplink.Bridges()
	if links := fmt.Sprint("links ", cmp.Or(s.letter(primary), "-"), " ", cmp.Or(s.letter(standby), "-")); links != s.shown {
		s.shown = links
		s.note(links)
	}
}

func (s *stage) give(l *stagedLink, message wire.Message) {
	if !l.cut {
		s.after(stageRTT/2, func() { s.uplink.Receive(s.now, l.id, wire.Wrap(message)) })
	}
}

func (s *stage) hangUp(l *stagedLink, wait time.Duration) {
	l.cut, l.hungUp = true, true
	s.after(wait, func() { s.uplink.LinkDown(s.now, l.id) })
}

func (s *stage) beat(l *stagedLink, echo uint64) {
	is := s.bridges[l.bridge].is
	beat := &wire.Beat{TimeMs: s.now.Milliseconds(), DueMs: uint32(s.now.Milliseconds()), Echo: echo, Hold: is == "holding", StayMs: s.stayMs(l)}
	if is == "stale" || is == "electing" || is == "cutoff" {
		beat.Stale = []uint32{0}
	}
	if beat.QuietMs = s.quietMs(l); is == "electing" || is == "cutoff" {
		beat.Everywhere = beat.Stale
	}
	if is == "queueing" {
		beat.SlackMs = 1000
	}
	for letter, other := range s.bridges {
		if other.is == "light" {
			beat.Lighter = s.named(letter).Key.Signer()
		}
	}
	if s.give(l, beat); is == "cutoff" && echo == 0 {
		s.give(l, new(wire.Handover))
	}
}

func (s *stage) stayMs(l *stagedLink) uint32 {
	if s.bridges[l.bridge].is == "vouching" && !l.primary {
		return 2000
	}
	return 0
}

func (s *stage) quietMs(l *stagedLink) uint32 {
	if s.bridges[l.bridge].is == "quiet" {
		return l.quietMs
	}
	return 0
}

func (s *stage) keepBeating(l *stagedLink) {
	l.primary = true
	s.after(max(wire.BeatEvery, time.Duration(s.quietMs(l))*time.Millisecond).Truncate(stageRTT/2), func() {
		s.beat(l, 0)
		s.keepBeating(l)
	})
}

func (s *stage) change(bridge string, to conduct) {
	s.bridges[bridge] = to
	for _, l := range s.links {
		switch {
		case l.bridge != bridge || l.cut:
		case to.is == "dead":
			s.hangUp(l, stageRTT/2)
		case to.is == "draining":
			s.give(l, wire.Problemf(wire.Code_CODE_DRAINING, "no"))
			l.cut = true
		case to.is == "frozen" || to.is == "unreachable":
			l.cut = true
		case l.primary:
			s.beat(l, 0)
		}
	}
}

func (s *stage) tell(bridge string, message wire.Message) {
	for _, l := range s.links {
		if l.bridge == bridge && l.welcomed {
			s.give(l, message)
		}
	}
}

func (s *stage) greet(l *stagedLink, hello *wire.Hello) {
	if hello.Role == wire.Role_ROLE_GUEST {
		if hello.MapVersion == 0 {
			s.after(stageRTT/2, func() { s.uplink.SetMap(s.now, s.netmap) })
		}
		s.give(l, new(wire.Welcome))
		return
	}
	s.firstShard = cmp.Or(s.firstShard, &hello.Shard)
	bridge, primary, first := s.bridges[l.bridge], hello.Role == wire.Role_ROLE_PRIMARY, hello.Shard == *s.firstShard
	if primary {
		s.namePartners(l)
	}
	var code wire.Code
	switch {
	case bridge.is == "draining":
		code = wire.Code_CODE_DRAINING
	case bridge.is == "cutoff":
		code = wire.Code_CODE_UNAVAILABLE
	case bridge.is == "overloaded", bridge.is == "crowded" && !primary && !hello.Urgent:
		code = wire.Code_CODE_OVERLOADED
	case bridge.is == "incompatible":
		code = wire.Code_CODE_INCOMPATIBLE
	case bridge.is == "full" && first && (hello.Pass == nil || primary && !hello.Urgent):
		code = wire.Code_CODE_SHARD_FULL
	default:
		l.welcomed = true
		s.give(l, &wire.Welcome{TimeMs: s.now.Milliseconds(), Pass: new(wire.Ticket), StayMs: s.stayMs(l)})
		if primary {
			s.keepBeating(l)
		}
		return
	}
	s.note("refused by " + l.bridge)
	s.give(l, wire.Problemf(code, "no").WithRetry(bridge.hint))
	l.cut = true
}

func (s *stage) Dial(address string, _ identity.Key) wire.LinkID {
	s.showLinks()
	letter, text := s.route(address)
	l := &stagedLink{id: wire.LinkID(len(s.links) + 1), bridge: letter}
	s.links = append(s.links, l)
	s.note("dial " + text)
	switch s.bridges[l.bridge].is {
	case "dead":
		s.hangUp(l, stageRTT)
	case "unreachable":
		s.hangUp(l, connectTime)
	case "unresolved":
		s.after(8400*time.Millisecond, func() { s.uplink.DialUnconnected(l.id) })
		fallthrough
	case "swamped":
		s.hangUp(l, 8400*time.Millisecond+stageRTT)
	case "frozen":
		l.cut = true
	}
	return l.id
}

func (s *stage) Send(id wire.LinkID, message wire.Message) {
	l, delay := s.links[id-1], stageRTT/2
	if !l.welcomed && !l.challenged {
		delay += 2 * stageRTT
	}
	s.after(delay, func() {
		switch frame := wire.Wrap(message); {
		case l.cut:
		case frame.GetHello() != nil:
			s.greet(l, frame.GetHello())
		case frame.GetPromote() != nil:
			s.namePartners(l)
			s.keepBeating(l)
		case frame.GetPing().GetStamp() != 0:
			s.beat(l, frame.GetPing().Stamp)
		}
	})
}

func (s *stage) Close(id wire.LinkID, _ *wire.Problem)           { s.links[id-1].cut = true }
func (s *stage) Sending() bool                                   { return s.sending }
func (*stage) Follows(home uint32) bool                          { return home == 0 }
func (*stage) PrimaryChanged(time.Duration, wire.LinkID, uint32) {}
func (*stage) ShutOut(time.Duration, *wire.Problem)              {}
