package group

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
)

// sharedLink is one queue, which live traffic fills at a steady share of its rate.
type sharedLink struct {
	mbit, liveShare float64
	roundTrip       time.Duration
}

// carry runs transfers over the link. It returns the longest queue, the longest time in which that never stayed
// empty for a moment, and how much the transfers took of what live traffic left.
func (link sharedLink) carry(transfers int) (longest, standing time.Duration, used float64) {
	const lasts, moment = 2 * time.Minute, 50 * time.Millisecond
	windows, due := make([]window, transfers), make([][]time.Duration, transfers)
	var queued, busyAt, clearAt time.Duration
	pieceTime, pieces := time.Duration(chain.RunBytes*8/link.mbit*1e3), 0
	for now := time.Duration(0); now < lasts; now += time.Millisecond {
		at := time.Unix(0, 0).Add(now)
		for i := range windows {
			w := &windows[i]
			for ; len(due[i]) > 0 && due[i][0] <= now; due[i] = due[i][1:] {
				w.stored(at)
			}
			for ; !w.full(at) && w.rest(at) == 0; pieces++ {
				w.sent(at, chain.RunBytes)
				queued += pieceTime
				due[i] = append(due[i], now+queued+link.roundTrip)
			}
		}
		if queued > 0 {
			busyAt = now
		} else if now-busyAt >= moment {
			clearAt = now
		}
		longest, standing = max(longest, queued), max(standing, now-clearAt)
		queued = max(queued-time.Duration((1-link.liveShare)*1e6), 0)
	}
	return longest, standing, float64(pieces) * pieceTime.Seconds() / lasts.Seconds() / (1 - link.liveShare)
}

func TestARefillTakesWhatLiveTrafficLeaves(t *testing.T) {
	for _, link := range []sharedLink{{30, 0, 2 * time.Millisecond}, {30, 0.6, 20 * time.Millisecond}, {1000, 0.1, time.Millisecond}, {1000, 0.1, 100 * time.Millisecond}} {
		longest, _, used := link.carry(1)
		if longest > 250*time.Millisecond || used < 0.8 {
			t.Errorf("%+v: live traffic waited up to %v, and the refill used %.0f%% of the rest", link, longest, 100*used)
		}
	}
}

func TestRefillsLetANarrowLinksQueueEmpty(t *testing.T) {
	for transfers := 1; transfers <= 3; transfers++ {
		if _, standing, _ := (sharedLink{30, 0.3, 2 * time.Millisecond}).carry(transfers); standing > 2*time.Second {
			t.Errorf("behind %d transfers a queue stood for %v", transfers, standing)
		}
	}
}

func TestSmallPiecesShareARoundTripBehindAQueueThatIsNotTheirs(t *testing.T) {
	const pieces, pieceBytes, distance, queue = 8000, 250, 70 * time.Millisecond, 200 * time.Millisecond
	var w window
	var due []time.Time
	began := time.Unix(0, 0)
	now, roundTrip := began, distance
	for sent := 0; sent < pieces; now = now.Add(time.Millisecond) {
		for ; len(due) > 0 && !due[0].After(now); due = due[1:] {
			w.stored(now)
		}
		for ; !w.full(now) && w.rest(now) == 0; sent++ {
			w.sent(now, pieceBytes)
			due, roundTrip = append(due, now.Add(roundTrip)), distance+queue
		}
	}
	if took := now.Sub(began); took > 15*time.Second {
		t.Errorf("the read markers of %d users took %v", pieces, took)
	}
}
