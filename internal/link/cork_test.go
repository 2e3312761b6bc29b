package link

import (
	"net"
	"testing"

	"github.com/shardline/shardline/internal/proto/wire"
)

type writeCounter struct {
	net.Conn
	writes int
}

func (w *writeCounter) Write(p []byte) (int, error) {
	w.writes++
	return len(p), nil
}

func TestACorkedLinkWritesOnce(t *testing.T) {
	for name, end := range map[string]func(*Link){
		"it is uncorked":  (*Link).Uncork,
		"it says goodbye": func(l *Link) { l.Goodbye(wire.Problemf(wire.Code_CODE_DRAINING, "bye")) },
		"much gathers":    func(l *Link) { l.Send(&wire.Run{Records: make([]byte, corkBytes)}) },
	} {
		conn, _ := net.Pipe()
		stream := &writeCounter{Conn: conn}
		l := newLink(stream, newSocket(conn))
		l.Cork()
		l.Send(&wire.Welcome{})
		l.Send(&wire.Run{})
		early := stream.writes
		if end(l); early != 0 || stream.writes != 1 {
			t.Errorf("%s: %d writes came before that, and %d in all", name, early, stream.writes)
		}
		l.Close()
	}
}
