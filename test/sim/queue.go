package sim

import "time"

// A shared link passes about a third more packets than its peers need on average. Each write is one
// packet to its reader, and its acknowledgment one to its writer.
const (
	sharedPacketsPerPeer = 17
	handshakePackets     = 6
	// hangUpPackets is what a link's end costs beyond a write.
	hangUpPackets = 1
)

// queue is the way in to all of a region's peers. It is free until it has a cost for a packet.
type queue struct{ perPacket, busyUntil time.Duration }

// shareLinks puts each region's peers behind one link.
func shareLinks(w *world) {
	peers := map[*region]time.Duration{}
	for _, p := range w.peers {
		peers[p.region]++
	}
	for r, count := range peers {
		r.queue.perPacket = time.Second / (count * sharedPacketsPerPeer)
	}
}

// charge adds packets for a host to its queue, and returns when the last of them is through.
func (h *host) charge(packets int) time.Duration {
	q, now := &h.region.queue, h.region.now
	if h.isBridge || q.perPacket == 0 {
		return now
	}
	q.busyUntil = max(q.busyUntil, now) + time.Duration(packets)*q.perPacket
	return q.busyUntil
}

// enter takes a frame through its reader's queue.
func (e *end) enter(event event) {
	r := e.host.region
	if r.queue.perPacket == 0 || e.host.isBridge {
		e.arrive(event.message)
		return
	}
	if event.message == nil {
		e.host.charge(hangUpPackets)
	}
	if e.enteredAt != r.now {
		e.enteredAt, e.throughAt = r.now, e.host.charge(1)
	}
	event.at, event.task = e.throughAt, func() { e.arrive(event.message) }
	r.frames.add(event)
}
