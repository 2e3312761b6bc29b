package uplink

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// firstFrames keeps the first frame of each link.
type firstFrames struct {
	*webStage
	first map[wire.LinkID]*wire.Frame
}

func (f firstFrames) Send(id wire.LinkID, message wire.Message) {
	if f.first[id] == nil {
		f.first[id] = wire.Wrap(message)
	}
	f.webStage.Send(id, message)
}

func TestTheWebSocketThatIsAnsweredFirstAsksToBeThePrimaryWithTheNewestGrant(t *testing.T) {
	s := firstFrames{newWebStage(0), map[wire.LinkID]*wire.Frame{}}
	s.uplink.Effects = s
	s.follow(t, "map")
	s.follow(t, "frozen A")
	s.wait(returnStagger + stageRTT)
	s.uplink.SetGrants([]string{"newer"})
	events := s.follow(t, "wait 100")
	hello := s.first[2].GetHello()
	if hello.GetRole() != wire.Role_ROLE_PRIMARY || hello.Urgent || !slices.Equal(hello.Grants, []string{"newer"}) {
		t.Errorf("the second link began with %v", s.first[2])
	}
	if len(events) != 1 || events["links B -"] == nil {
		t.Errorf("got %v", events)
	}
}

func TestAPostDoesNotWaitBehindTheDialsOfACrowd(t *testing.T) {
	for _, waited := range []time.Duration{200 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
		s := newWebStage(0)
		s.follow(t, "map")
		s.uplink.Membership.SendersPort = true
		s.follow(t, "frozen A,B,C")
		s.wait(waited)
		dials := len(s.links)
		s.sending = true
		if s.wait(2 * stageRTT); len(s.links) == dials || !s.uplink.Stranded() {
			t.Errorf("a post after %v has no dial of its own", waited)
		}
	}
}

func TestAWebPeerAvoidsAShardWithoutURLs(t *testing.T) {
	for seed := range uint64(20) {
		s := newWebStage(seed)
		hidden := [netmap.Seats]string{"four", "five", "six"}
		for _, name := range hidden {
			s.netmap.Bridges = append(s.netmap.Bridges, netmap.Bridge{Name: name, Address: name})
		}
		s.netmap.Shards[0].Seats = hidden
		if s.follow(t, "map"); s.uplink.Membership.Shard != 1 {
			t.Errorf("seed %d: it chose shard %d", seed, s.uplink.Membership.Shard)
		}
	}
}

func TestAPeerThatDoorsHaveHungUpOnGetsInAfterOnePause(t *testing.T) {
	for seed := range uint64(100) {
		s := newWebStage(seed)
		s.follow(t, "map")
		s.follow(t, "swamped A,B,C")
		s.wait(time.Minute)
		s.follow(t, "well A,B,C")
		if s.wait(turnTime + longestPause + time.Second); !s.uplink.Answering() {
			t.Errorf("seed %d: it has no bridge", seed)
		}
	}
}

func TestANewPostEndsThePauseAfterADoorHasHungUp(t *testing.T) {
	for seed := range uint64(100) {
		s := newWebStage(seed)
		s.follow(t, "map")
		s.uplink.Membership.SendersPort = true
		s.follow(t, "swamped A,B,C")
		s.wait(time.Minute)
		s.follow(t, "well A,B,C")
		s.sending = true
		if s.wait(2 * time.Second); !s.uplink.Answering() {
			t.Errorf("seed %d: it has no bridge", seed)
		}
	}
}

func TestLookupsThatTimeOutPassForNoCrowd(t *testing.T) {
	for seed := range uint64(100) {
		s := newWebStage(seed)
		s.follow(t, "map")
		for _, letter := range []string{"A", "B", "C"} {
			s.follow(t, "unresolved "+letter)
		}
		if s.wait(time.Minute); s.uplink.turnaway != (turnaway{}) {
			t.Fatalf("seed %d: it makes one dial at a time", seed)
		}
	}
}
