package hub

import (
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardline/shardline/internal/link"
)

// acceptPause lets a shortage of file descriptors pass.
const acceptPause = 50 * time.Millisecond

// Door bounds the work that strangers can cause. Connections beyond it wait in the kernel's queue.
type Door struct {
	PerSecond, Burst int
	// Handshakes is the most that may be in progress.
	Handshakes int
}

// Accept serves a listener until the hub shuts down. Each link goes to serve, in its own task.
// It needs the lock.
func (h *Hub) Accept(listener net.Listener, endpoint *link.Endpoint, door Door, serve func(*link.Link)) {
	pace := rate.NewLimiter(rate.Limit(door.PerSecond), door.Burst)
	handshakes := make(chan struct{}, door.Handshakes)
	h.Go(func() {
		defer listener.Close()
		defer context.AfterFunc(h.ctx, func() { _ = listener.Close() })()
		for pace.Wait(h.ctx) == nil {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(acceptPause)
				continue
			}
			handshakes <- struct{}{}
			h.tasks.Go(func() {
				l, err := endpoint.Accept(h.ctx, conn)
				<-handshakes
				if err == nil {
					h.tasks.Go(func() {
						defer context.AfterFunc(h.ctx, l.Close)()
						serve(l)
					})
				}
			})
		}
	})
}
