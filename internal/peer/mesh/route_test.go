package mesh

import (
	"reflect"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

func TestARouteNamesTheRelaysThatDelayedAMessage(t *testing.T) {
	const saved, ms = time.Minute, time.Millisecond
	r := newRig()
	r.Checker = trusting{}
	push := twoSavedAt(t, saved).Frame("club", nil)
	push.Trail = uint64(trail(0).then(0).then(1200 * ms))
	r.FromNeighbour(saved+2000*ms, parent, wire.Wrap(push))
	want := Route{Source: ParentPush, Depth: 2, Arrived: 100 * ms, Relays: []time.Duration{0, 1200 * ms}, Age: 2000 * ms}
	if got, _ := r.Route(saved+2100*ms, "club", 1); !reflect.DeepEqual(got, want) {
		t.Errorf("the route is %+v, not %+v", got, want)
	}
	if got := r.channels.Get("club").trail.ages(); len(got) != 3 || got[2] != 2000*ms {
		t.Errorf("its children would be told %v", got)
	}
	if got, known := r.Route(saved+2100*ms, "club", 3); known {
		t.Errorf("a message that has not come has the route %+v", got)
	}
}

func TestARouteTellsOfARepair(t *testing.T) {
	const saved = time.Minute
	r := newRig()
	r.FromBridge(saved+time.Second, wire.Wrap(&wire.Beat{Heads: []*wire.Head{{Channel: "club", Seq: 2}}}))
	r.Tick(saved + 3*time.Second)
	r.FromBridge(saved+4*time.Second, wire.Wrap(twoSavedAt(t, saved).Frame("club", nil)))
	want := Route{Source: Repair, Depth: 2, Missed: 3 * time.Second, Pulled: time.Second, Age: 4 * time.Second}
	if got, _ := r.Route(saved+4*time.Second, "club", 2); !reflect.DeepEqual(got, want) {
		t.Errorf("the route is %+v, not %+v", got, want)
	}
}
