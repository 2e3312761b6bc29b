package admit

import "time"

// gatherTime after one entry, patient writes get another of their own. The seat's tick can add 0.1 s to that.
const gatherTime = 150 * time.Millisecond

// gathering lets patient writes wait for company. An entry costs each seat a sync and several packets, which is most of what
// a read marker would cost. Nothing else waits for them: any other request takes them along at once.
type gathering struct {
	until time.Duration
	// hurried is set from any other request until the queue is empty.
	hurried bool
}

func (g *gathering) offer(request Request) { g.hurried = g.hurried || !request.Send.GetPatient() }

func (g *gathering) waits(now time.Duration) bool { return !g.hurried && now < g.until }

func (g *gathering) proposed(now time.Duration) { g.until = now + gatherTime }
