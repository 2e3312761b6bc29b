package netem

import (
	"net"
	"sync"
	"sync/atomic"
)

// Withhold returns a relay's listener. Once withholding is set, the relay's children stay
// connected and are sent nothing more.
func Withhold(listener net.Listener, withholding *atomic.Bool) net.Listener {
	return &withholder{listener, withholding}
}

type withholder struct {
	net.Listener
	withholding *atomic.Bool
}

func (w *withholder) Accept() (net.Conn, error) {
	conn, err := w.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &withheld{Conn: conn, withholding: w.withholding, closed: make(chan struct{})}, nil
}

type withheld struct {
	net.Conn
	withholding *atomic.Bool
	closed      chan struct{}
	once        sync.Once
}

func (w *withheld) Write(p []byte) (int, error) {
	if w.withholding.Load() {
		<-w.closed
	}
	return w.Conn.Write(p)
}

func (w *withheld) Close() error {
	defer w.once.Do(func() { close(w.closed) })
	return w.Conn.Close()
}
