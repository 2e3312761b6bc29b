package healsim

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/home/replica"
	"github.com/shardline/shardline/internal/proto/netmap"
)

func (w *world) serveBrowsers(places ...int) {
	w.publish(func(m *netmap.Map) {
		m.Bridges = slices.Clone(m.Bridges)
		for _, place := range places {
			m.Bridges[place].Web = "wss://" + m.Bridges[place].Name
		}
	})
}

func (w *world) wantTwoSeatsForBrowsers() {
	w.t.Helper()
	for _, s := range w.shards {
		reachable := slices.DeleteFunc(slices.Clone(w.netmap.Bridges), func(b netmap.Bridge) bool {
			return b.Web == "" || s.record.SeatOf(b.Key) == replica.Nobody
		})
		if len(reachable) < 2 {
			w.t.Fatalf("browsers reach shard %d only at %v", s.number, reachable)
		}
	}
}

// request is an operator's, which the simulated shard never carries out. A holder that is leaving does not lead.
func (w *world) request(from, to *bridge) {
	w.shards[0].leader = w.bridges[1]
	w.publish(func(m *netmap.Map) {
		seat := slices.Index(m.Shards[0].Seats[:], from.Name)
		m.Shards[0].Seats[seat], m.Shards[0].Since[seat] = to.Name, uint64(w.now)
	})
}

func TestEveningOutLeavesEachShardTwoSeatsForBrowsers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3, 4)
	w.serveBrowsers(0, 1, 2)
	w.settle()
	w.wantTwoSeatsForBrowsers()
	w.wantMoves(4)
}

func TestAShardWithOneSeatForBrowsersGetsASecond(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3, 1)
	w.serveBrowsers(0, 4)
	w.settle()
	w.checkWhole()
	w.wantTwoSeatsForBrowsers()
}

func TestANetworkThatBrowsersCannotReachGetsSeatsForThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 6, 3, 1)
	w.serveBrowsers(3, 4, 5)
	w.settle()
	w.checkWhole()
	w.wantTwoSeatsForBrowsers()
	w.wantMoves(2)
}

func TestAVacantSeatGoesWhereBrowsersNeedIt(t *testing.T) {
	t.Parallel()
	for _, spare := range []int{3, 6} {
		w := newWorld(t, 1, 7, 3, 1)
		w.serveBrowsers(0, 1, spare)
		w.kill(w.bridges[0])
		w.settle()
		w.wantTwoSeatsForBrowsers()
		w.wantMoves(1)
	}
}

func TestAnIdleCopyCountsAsRoomForItsShard(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 3, 1)
	s, spare := w.shards[0], w.bridges[3]
	spare.diskBytes, spare.idleBytes = s.bytes*7/4, map[uint32]uint64{0: s.bytes * 3 / 4}
	w.kill(w.bridges[0])
	w.settle()
	w.checkWhole()
}

func TestAVacantSeatGoesToTooSmallABridgeOnlyIfThereIsNoOther(t *testing.T) {
	t.Parallel()
	for _, place := range []int{3, 6} {
		w := newWorld(t, 1, 7, 3, 1)
		small, large := w.bridges[place], w.bridges[9-place]
		small.peerLinks = 100
		w.kill(w.bridges[0])
		if w.settle(); w.seatsOf(large) != 1 {
			t.Fatalf("%s has not got the seat", large.Name)
		}
		w.kill(large)
		w.settle()
		w.checkWhole()
	}
}

func TestEveningOutSparesABridgeThatCannotHoldThePeers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 4, 3, 2)
	w.bridges[3].peerLinks = 100
	w.settle()
	w.wantMoves(0)
}

func TestAFullHolderIsRelievedWhenTheSuccessorThatWasAskedForNeverComes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7, 3, 1)
	full, asked := w.bridges[0], w.bridges[3]
	w.run(healAfter)
	w.kill(asked)
	w.request(full, asked)
	full.diskBytes = 1
	w.settle()
	if w.checkWhole(); w.seatsOf(full) > 0 {
		t.Error("the full bridge still has its seat")
	}
}

func TestARunningSuccessorGetsAsLongToBeginAsHealingsOwn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, 7, 3, 1)
	w.publish(func(m *netmap.Map) { m.Limits.HealAfterSeconds = 10 })
	w.kill(w.bridges[0])
	w.run(5 * time.Second)
	w.request(w.bridges[0], w.bridges[3])
	if w.run(25 * time.Second); w.begun > 0 {
		t.Fatal("healing overrides the request")
	}
	w.settle()
	w.checkWhole()
}
