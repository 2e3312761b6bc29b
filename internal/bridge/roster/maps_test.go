package roster

import (
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/netmap"
	"github.com/shardline/shardline/internal/proto/wire"
)

// mapRig counts the maps that a roster sends.
type mapRig struct {
	*rig
	maps  map[wire.LinkID]int
	bytes int
}

func (r *mapRig) Send(link wire.LinkID, m wire.Message) {
	if signed, ok := m.(wire.SignedMap); ok {
		r.maps[link]++
		r.bytes += len(signed)
	}
}

// newMapRig attaches peers with links from 1, of which the even ones are standbys.
func newMapRig(links int) *mapRig {
	r := &mapRig{rig: newRig(netmap.DefaultLimits()), maps: map[wire.LinkID]int{}}
	r.Effects = r
	for link := wire.LinkID(1); int(link) <= links; link++ {
		arrival := Arrival{Returning: true}
		arrival.Key[0], arrival.Key[1] = byte(link), byte(link>>8)
		arrival.Rights, _ = arrival.Rights.With(grant("club", 1000), 0)
		r.Admit(0, link, arrival, link%2 == 1)
	}
	return r
}

// setLargeMap gives the roster a map of the size that 192 bridges and 128 shards make.
func (r *mapRig) setLargeMap(epoch uint32) {
	next := *r.netmap
	next.Shards = []netmap.Shard{{Seats: next.Shards[0].Seats, Epoch: epoch}}
	next.Version, next.Signed = next.Version+1, strings.Repeat("m", 47_000)
	r.SetMap(&next)
}

func TestANewMapDoesNotStopAFullSizeBridge(t *testing.T) {
	const links = 2_000_000 / 192
	r := newMapRig(links)
	r.setLargeMap(0)
	for range 16 * beatSlots {
		if r.bytes > 1<<20 {
			t.Fatalf("%d MB of maps were queued at once, at %v", r.bytes>>20, r.now)
		}
		r.bytes = 0
		r.now = r.Deadline()
		r.Tick(r.now)
	}
	for link := wire.LinkID(1); link <= links; link++ {
		if r.maps[link] != int(link%2) {
			t.Fatalf("after %v, link %d has had %d maps", r.now, link, r.maps[link])
		}
	}
}

func TestAPeerOfAForcedChannelGetsTheMapFirst(t *testing.T) {
	r := newMapRig(2000)
	r.join(1001, "club")
	if r.setLargeMap(1); r.maps[1001] != 1 {
		t.Errorf("it had %d maps when %d others had one", r.maps[1001], len(r.maps))
	}
}

func TestAPeerThatFailsOverWithAnOldMapGetsTheNewOne(t *testing.T) {
	r := newMapRig(4)
	r.setLargeMap(0)
	for range 2 {
		r.Receive(r.now, 2, wire.Wrap(&wire.Promote{MapVersion: r.netmap.Version - 1}))
		r.Receive(r.now, 4, wire.Wrap(&wire.Promote{MapVersion: r.netmap.Version}))
		r.wait(time.Second)
	}
	if r.maps[2] != 1 || r.maps[4] != 0 {
		t.Errorf("the peer with the old map got %d, and the other %d", r.maps[2], r.maps[4])
	}
}
