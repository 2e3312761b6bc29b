package roster

import (
	"fmt"
	"testing"

	"github.com/shardline/shardline/internal/bridge/signals"
	"github.com/shardline/shardline/internal/proto/access"
	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

type noSummaries struct{}

func (noSummaries) Watches(string) bool  { return false }
func (noSummaries) WatchedChannels() int { return 0 }
func (noSummaries) LimitLingering(int)   {}

// leftSummaries has as many channels without a watcher as it may keep.
type leftSummaries struct {
	noSummaries
	channels int
}

func (s *leftSummaries) WatchedChannels() int        { return s.channels }
func (s *leftSummaries) LimitLingering(channels int) { s.channels = min(s.channels, channels) }

// joinOwn admits a peer to channels that nobody else has, and reports whether it may stay.
func (r *rig) joinOwn(t *testing.T, link wire.LinkID, channels int) bool {
	t.Helper()
	r.admit(link, true, true)
	all, join := grant("", 1000), new(wire.Join)
	all.Read = access.Everything()
	if err := r.Grant(r.now, link, all); err != nil {
		t.Fatal(err)
	}
	for i := range channels {
		join.Wants = append(join.Wants, &wire.Want{Channel: fmt.Sprint(link, "-", i)})
	}
	r.Receive(r.now, link, wire.Wrap(join))
	goodbye, closed := r.closed[link]
	if closed && (goodbye.GetCode() != wire.Code_CODE_OVERLOADED || goodbye.Retry() == 0) || len(r.denied) > 0 {
		t.Fatalf("peer %d got %v, and %d channels were denied", link, goodbye, len(r.denied))
	}
	return !closed
}

func TestJoinsThatDoNotFitSendThePeerAwayWithAHint(t *testing.T) {
	const room = 16 << 20
	r := newRig(netmap.DefaultLimits())
	r.LimitMemory(room, noSummaries{})
	for link := range wire.LinkID(10) {
		r.joinOwn(t, link+1, wire.MaxChannels)
	}
	if topics := len(r.followed); topics == 0 || topics*topicBytes > room {
		t.Fatalf("the bridge follows %d channels", topics)
	}
	if !r.joinOwn(t, 20, ordinaryChannels) {
		t.Error("an ordinary peer was kept out")
	}
	r.LinkDown(1)
	if r.wait(2 * lingerTime); !r.joinOwn(t, 21, wire.MaxChannels) {
		t.Error("the room of a peer that left was not given back")
	}
}

func TestWatchesThatDoNotFitSendThePeerAwayWithAHint(t *testing.T) {
	r, request := newRig(netmap.DefaultLimits()), new(wire.Watch)
	r.LimitMemory(1<<20, noSummaries{})
	r.admit(1, true, true)
	for i := range uint32(wire.MaxChannels) {
		request.Interests = append(request.Interests, &wire.Interest{Number: i, Channel: fmt.Sprint(i)})
	}
	if r.Receive(0, 1, wire.Wrap(request)); r.closed[1].Retry() == 0 {
		t.Errorf("the peer got %v", r.closed[1])
	}
}

func TestWatchesThatHaveEndedKeepNoPeerOut(t *testing.T) {
	const room = 16 << 20
	r := newRig(netmap.DefaultLimits())
	if r.LimitMemory(room, &leftSummaries{channels: room / summaryBytes}); !r.joinOwn(t, 1, wire.MaxChannels) {
		t.Error("the bridge's only peer was sent away")
	}
}

func TestListeningsThatDoNotFitSendThePeerAwayWithAHint(t *testing.T) {
	r := newRig(netmap.DefaultLimits())
	r.ServeSignals(signals.NewCourier(oneHome{}))
	r.LimitMemory(16<<20, noSummaries{})
	listen := func(link wire.LinkID) (stays bool) {
		r.admit(link, true, true)
		all, request := grant("", 1000), new(wire.Listen)
		all.Read = access.Everything()
		if err := r.Grant(r.now, link, all); err != nil {
			t.Fatal(err)
		}
		for i := range uint64(wire.MaxListenings) {
			request.Adds = append(request.Adds, &wire.Listening{Number: i, Channel: fmt.Sprint(link, "-", i), Signals: true})
		}
		r.Receive(r.now, link, wire.Wrap(request))
		return r.closed[link] == nil
	}
	link := wire.LinkID(1)
	for ; listen(link); link++ {
		if link == 20 {
			t.Fatal("there is no end to the listenings")
		}
	}
	if link == 1 || r.closed[link].Retry() == 0 {
		t.Fatalf("peer %d got %v", link, r.closed[link])
	}
	if r.LinkDown(1); !listen(100) {
		t.Error("the room of a peer that left was not given back")
	}
}

type oneHome struct{}

func (oneHome) Home(string) uint32         { return 0 }
func (oneHome) Route(uint32) signals.Route { return signals.Route{} }
func (oneHome) Tell(string, wire.Message)  {}
