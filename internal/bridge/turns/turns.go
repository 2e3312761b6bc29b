// Package turns shares a bridge's processors among those who read state at its seats. Whoever has lately cost least goes
// first. A request that cannot be served soon is refused before it has cost anything, so no work is done for a caller that has gone.
package turns

import (
	"container/heap"
	"container/list"
	"context"
	"maps"
	"runtime"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

const (
	// LongestWait leaves a quorum check and the way back their time, before the asking bridge gives up.
	LongestWait = time.Second
	// mostDebt puts a payer behind all who could be waiting, and is soon forgiven.
	mostDebt = 2 * LongestWait
	// For each turn, a lane has room for so many requests. The second half is for payers who have none waiting.
	roomPerTurn = 1024

	// These are a little over what a page takes to make and to send.
	pageCost, rowCost, byteCost = 200 * time.Microsecond, 10 * time.Microsecond, 20 * time.Nanosecond
)

// ErrBusy is the refusal of a turn.
var ErrBusy = wire.Problemf(wire.Code_CODE_OVERLOADED, "the channel's home is busy with other reads of state").WithRetry(LongestWait / 2)

// Lane is a kind of request. The two take turns, so that a crowd of readers does not hold up the followers, nor the reverse.
type Lane int

// The lanes.
const (
	Reads Lane = iota
	Changes
)

// Turns is ready as its zero value.
type Turns struct {
	mu      sync.Mutex
	running int
	lanes   [2]lane
	last    Lane
}

type lane struct {
	accounts map[uint64]*account
	sweptAt  time.Time
	due      byDebt
	waiting  int
}

type account struct {
	// paidAt is when its pages so far would have been made, if it had a processor to itself.
	paidAt time.Time
	// waiters has a channel for each, which is closed at its turn.
	waiters list.List
	running int
	// place is in the lane's due, while it has waiters.
	place int
}

// most leaves half the processors to saves and live delivery. Sixteen of the largest pages still fit in one link's queue.
func most() int { return min((runtime.GOMAXPROCS(0)+1)/2, 16) }

// Take waits for a turn until ctx ends, and then refuses with ErrBusy. The turn lasts until done is called with what the page took.
func (t *Turns) Take(ctx context.Context, of Lane, payer uint64) (done func(rows, bytes int), err error) {
	l, granted := &t.lanes[of], make(chan struct{})
	t.mu.Lock()
	defer t.mu.Unlock()
	a, room := l.account(payer), roomPerTurn*most()
	if ctx.Err() != nil || l.waiting >= room || l.waiting >= room/2 && a.waiters.Len() > 0 {
		return nil, ErrBusy
	}
	waiter := l.add(a, granted)
	t.grant()
	t.mu.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	t.mu.Lock()
	select {
	case <-granted:
	default:
		l.remove(a, waiter)
		return nil, ErrBusy
	}
	began := time.Now()
	return func(rows, bytes int) {
		t.mu.Lock()
		defer t.mu.Unlock()
		// The time covers what rows and bytes do not show, such as a cold disk.
		l.charge(a, max(time.Duration(rows)*rowCost+time.Duration(bytes)*byteCost, time.Since(began)))
		a.running--
		t.running--
		t.grant()
	}, nil
}

func (t *Turns) grant() {
	for t.running < most() && t.lanes[Reads].waiting+t.lanes[Changes].waiting > 0 {
		if other := Changes - t.last; t.lanes[other].waiting > 0 {
			t.last = other
		}
		l := &t.lanes[t.last]
		a := l.due[0]
		close(l.remove(a, a.waiters.Front()))
		l.charge(a, pageCost)
		a.running++
		t.running++
	}
}

func (l *lane) account(payer uint64) *account {
	if now := time.Now(); now.Sub(l.sweptAt) > mostDebt {
		l.sweptAt = now
		maps.DeleteFunc(l.accounts, func(_ uint64, a *account) bool { return a.running+a.waiters.Len() == 0 && a.paidAt.Before(now) })
	}
	if l.accounts == nil {
		l.accounts = map[uint64]*account{}
	}
	if l.accounts[payer] == nil {
		l.accounts[payer] = new(account)
	}
	return l.accounts[payer]
}

func (l *lane) add(a *account, granted chan struct{}) *list.Element {
	if l.waiting++; a.waiters.Len() == 0 {
		l.charge(a, 0)
		heap.Push(&l.due, a)
	}
	return a.waiters.PushBack(granted)
}

func (l *lane) remove(a *account, waiter *list.Element) (granted chan struct{}) {
	granted, _ = a.waiters.Remove(waiter).(chan struct{})
	if l.waiting--; a.waiters.Len() == 0 {
		heap.Remove(&l.due, a.place)
	}
	return granted
}

func (l *lane) charge(a *account, cost time.Duration) {
	now := time.Now()
	if a.paidAt = now.Add(min(max(a.paidAt.Sub(now), 0)+cost, mostDebt)); a.waiters.Len() > 0 {
		heap.Fix(&l.due, a.place)
	}
}

// byDebt is a heap of accounts.
type byDebt []*account

func (h byDebt) Len() int           { return len(h) }
func (h byDebt) Less(i, j int) bool { return h[i].paidAt.Before(h[j].paidAt) }

func (h byDebt) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *byDebt) Push(added any) {
	a, _ := added.(*account)
	a.place, *h = len(*h), append(*h, a)
}

func (h *byDebt) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return a
}
