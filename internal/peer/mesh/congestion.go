package mesh

import "time"

// On a congested link every neighbour looks slow. Replacing them would cost more packets than the
// messages do, and deepen the queue until nothing arrived in time. So a congested node holds still:
// it fills its gaps from the bridge, keeps its edges, and seldom dials.

const (
	// congestedParentTime bounds the wait for a parent, since the beat has been delayed too.
	congestedParentTime = 300 * time.Millisecond
	// patientStrikes lets a dead parent go even if the queue stays.
	patientStrikes = 8
	// dialSpread is the longest that a congested node waits between two dials.
	dialSpread = 12 * time.Second
	// queuesCrossed is how many queues like the node's own a question and its answer may meet.
	queuesCrossed = 3
)

func (n *Node) congested() bool { return n.Uplink.Lag() > 0 }

// slack lengthens the wait for an answer.
func (n *Node) slack() time.Duration { return queuesCrossed * n.Uplink.Lag() }

// pullBehind asks the bridge, in one frame, for every channel that is waiting for its parent.
func (n *Node) pullBehind(now time.Duration, pulls *pulls) {
	for ch := range n.waiting.All {
		if ch.ladder.step == awaitingParent {
			n.strike(now, ch, patientStrikes)
			n.askBridge(now, ch, pulls)
		}
	}
}

// seekAll tries the contacts that have had to wait. While dials are scarce the order is drawn, or
// else a channel whose contacts all fail would take every one.
func (n *Node) seekAll(now time.Duration) {
	var seekers []*channel
	for ch := range n.channels.All {
		if ch.seeking() {
			seekers = append(seekers, ch)
		}
	}
	if n.dialAt != 0 {
		n.Rand.Shuffle(len(seekers), func(i, j int) { seekers[i], seekers[j] = seekers[j], seekers[i] })
	}
	for _, ch := range seekers {
		n.seek(now, ch)
	}
}

// takeDial reports whether the node may try a contact now. A wait that has begun is kept to its end,
// or else all the peers behind one queue would dial as it cleared.
func (n *Node) takeDial(now time.Duration) bool {
	if now < n.dialAt || n.rest.resting() {
		return false
	}
	waited := n.dialAt != 0
	if n.dialAt = 0; n.congested() {
		// The 1 keeps it from 0, which means that no wait has begun.
		n.dialAt = now + 1 + time.Duration(n.Rand.Int64N(int64(dialSpread)))
		return waited
	}
	return true
}
