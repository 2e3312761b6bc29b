package hub

import (
	"context"
	"net"
	"runtime"
	"time"

	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/link/schedule"
)

// Behind returns once all that waited for a processor or for the lock has had its turn.
func (h *Hub) Behind() {
	runtime.Gosched()
	h.Do(Behind, func(time.Duration) {})
}

// callBacksAtOnce is how many bridges may be dialling a peer back.
const callBacksAtOnce = 4

// Door is a peer's. It lets in Burst neighbours, and has room for Handshakes more who are yet to be told no.
type Door struct {
	PerSecond, Burst, Handshakes int
	// Shut, if set, says when to hang up without a handshake.
	Shut func() bool
}

// Accept is AcceptAt for a peer.
func (h *Hub) Accept(listener net.Listener, endpoint *link.Endpoint, door Door, serve func(*link.Link)) {
	h.AcceptAt(listener, endpoint, link.NewDoor(link.DoorLimits{
		Scheduler:   link.NewScheduler(schedule.Fixed(float64(door.PerSecond), float64(door.Burst)), func() {}),
		Connections: door.Burst + door.Handshakes, ForBridges: callBacksAtOnce, Shut: door.Shut,
	}), serve)
}

// AcceptAt serves a listener until the hub shuts down. Each link goes to serve, in its own task.
// It needs the lock.
func (h *Hub) AcceptAt(listener net.Listener, endpoint *link.Endpoint, door *link.Door, serve func(*link.Link)) {
	h.Go(func() {
		door.Serve(h.ctx, listener, func(conn net.Conn) {
			h.tasks.Go(func() {
				if l, err := endpoint.Accept(h.ctx, conn); err == nil {
					// The handshake has grown this goroutine's stack, so a fresh one serves the link.
					h.tasks.Go(func() {
						defer context.AfterFunc(h.ctx, l.Close)()
						serve(l)
					})
				}
			})
		})
	})
}
