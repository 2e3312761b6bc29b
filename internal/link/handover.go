package link

import (
	"context"
	"net"
)

// handover is a listener whose connections another has accepted.
type handover struct {
	address     net.Addr
	ctx         context.Context
	cancel      context.CancelFunc
	closeSource func() error
	admitted    chan net.Conn
}

func newHandover(ctx context.Context, address net.Addr, closeSource func() error) *handover {
	ctx, cancel := context.WithCancel(ctx)
	return &handover{address, ctx, cancel, closeSource, make(chan net.Conn)}
}

// pass waits for an Accept, and closes the connection if the listener closes first.
func (h *handover) pass(conn net.Conn) {
	select {
	case h.admitted <- conn:
	case <-h.ctx.Done():
		_ = conn.Close()
	}
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case conn := <-h.admitted:
		return conn, nil
	case <-h.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h *handover) Addr() net.Addr { return h.address }

func (h *handover) Close() error {
	defer h.cancel()
	return h.closeSource()
}
