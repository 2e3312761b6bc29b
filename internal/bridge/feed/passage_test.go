package feed

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// jammed is a driver whose frames never arrive.
type jammed struct {
	links    wire.LinkID
	lastPing *wire.Ping
	leader   string
	answers  []*wire.Ack
}

func (j *jammed) Send(_ wire.LinkID, message wire.Message) {
	if ping, is := message.(*wire.Ping); is {
		j.lastPing = ping
	}
}

func (j *jammed) DialTrunk(*Trunk) wire.LinkID {
	j.links++
	return j.links
}

func (*jammed) Close(wire.LinkID, *wire.Problem)          {}
func (*jammed) TrunkEnded(time.Duration, *Trunk, error)   {}
func (j *jammed) LeaderOf(uint32) string                  { return j.leader }
func (j *jammed) AnswerPeer(_ wire.LinkID, ack *wire.Ack) { j.answers = append(j.answers, ack) }

func TestATrunkThatIsJammedOneWayStaysLateUntilALargePingCrosses(t *testing.T) {
	driver, feeds := &jammed{leader: "deaf"}, newNetwork(3, 1, time.Millisecond).nodes["b0"].Reader
	trunks := NewTrunks("b0", driver)
	trunks.Now = time.Second
	trunk := trunks.To("deaf", wire.Role_ROLE_FEED)
	wantDelayAfter := func(span, want time.Duration) {
		t.Helper()
		for end := trunks.Now + span; trunks.Now < end; {
			trunks.Now += watchEvery
			trunk.Heard(trunks.Now)
			trunks.Watch(trunks.Now, feeds)
		}
		if got := trunks.SendDelay("deaf"); got != want {
			t.Fatalf("at %v the delay is %v, and not %v", trunks.Now, got, want)
		}
	}
	trunk.Echoed(trunks.Now)
	trunks.PassOn(7, Destination{Leader: "deaf"}, &wire.Send{Content: &wire.Content{}})
	wantDelayAfter(2*time.Second, 2*time.Second)
	driver.leader = "b1"
	wantDelayAfter(time.Second, 3*time.Second)
	if trunk.alive(trunks.Now) || trunk.open.Len() > 0 {
		t.Error("sends still wait on the trunk")
	}

	trunks.End(trunks.Now, trunk, errSilent)
	wantDelayAfter(time.Second, 4*time.Second)
	trunk = trunks.To("deaf", wire.Role_ROLE_FEED)
	if len(driver.lastPing.Padding) < 9000 {
		t.Error("the new link is tested with a small ping")
	}
	trunk.Echoed(trunks.Now)
	wantDelayAfter(watchEvery, 0)
}
