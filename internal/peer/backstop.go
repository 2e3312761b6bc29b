package peer

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/peer/outbox"
	"github.com/shardline/shardline/internal/proto/wire"
)

// backstopEvery is how often overdue sends are looked for. One ends at the second look that finds it so, which leaves
// a peer that was paused the time to read the acks that have come.
const backstopEvery = 400 * time.Millisecond

// backstop answers the sends that the outbox has not answered in time. The outbox needs the peer's lock, and in a starved
// process that can stay for many seconds with a goroutine which is not running. The zero value has no sends.
type backstop struct {
	mu sync.Mutex
	// open are in the order of their calls, and the first is unanswered. A look is due while looking is set.
	open    []*awaited
	looking bool
}

type awaited struct {
	lane    outbox.LaneKey
	madeAt  time.Time
	overdue bool
	// done is nil once it has been called.
	done func(*wire.Ack)
}

// guard returns what the outbox is to call in place of done.
func (b *backstop) guard(content *wire.Content, done func(*wire.Ack)) func(*wire.Ack) {
	send := &awaited{lane: outbox.LaneKeyOf(content), madeAt: time.Now(), done: done}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open = append(b.open, send); !b.looking {
		b.lookLater()
	}
	return func(ack *wire.Ack) {
		b.mu.Lock()
		defer b.mu.Unlock()
		for send.answer(ack); len(b.open) > 0 && b.open[0].done == nil; {
			b.open[0], b.open = nil, b.open[1:]
		}
	}
}

func (a *awaited) answer(ack *wire.Ack) {
	if a.done != nil {
		a.done(ack)
		a.done = nil
	}
}

func (b *backstop) lookLater() {
	if b.looking = len(b.open) > 0; b.looking {
		time.AfterFunc(max(outbox.Patience-time.Since(b.open[0].madeAt), backstopEvery), b.look)
	}
}

// look ends an overdue send together with those behind it, as the outbox will.
func (b *backstop) look() {
	b.mu.Lock()
	defer b.mu.Unlock()
	ended := map[outbox.LaneKey]bool{}
	for _, send := range b.open {
		if send.done != nil && (send.overdue || ended[send.lane]) {
			ended[send.lane] = true
			send.answer(&wire.Ack{Problem: wire.Problemf(wire.Code_CODE_UNKNOWN, "the peer has had no time to settle the send").WithRetry(time.Second)})
		}
		send.overdue = time.Since(send.madeAt) >= outbox.Patience
	}
	b.open = slices.DeleteFunc(b.open, func(send *awaited) bool { return send.done == nil })
	b.lookLater()
}
