package link

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"

	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/heap"
)

// slowToClose stands for a connection on a busy bridge, whose writer learns late that it has been closed.
type slowToClose struct {
	net.Conn
	noticed chan struct{}
}

func (slowToClose) Close() error { return nil }

func (c slowToClose) Write(p []byte) (int, error) {
	<-c.noticed
	return copy(p, p), net.ErrClosed
}

func TestLinksThatHaveBeenCutOffCountUntilTheirBytesAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 8 << 20
		backlogs, conn := NewBacklogs(room), slowToClose{noticed: make(chan struct{})}
		before, picture := heap.LiveBytes(), &wire.Run{Records: make([]byte, 100_000)}
		sendPicture := func() error {
			s := newSocket(conn)
			l := newLink(s, s)
			l.CountAgainst(backlogs)
			l.Send(picture)
			synctest.Wait()
			return s.cause(nil)
		}
		for range 500 {
			if err := sendPicture(); err != nil && !errors.Is(err, ErrTooSlow) {
				t.Errorf("a link ended with %v", err)
			}
		}
		if held := heap.LiveBytes() - before; held > room*3/2 {
			t.Errorf("the links hold %d KiB", held>>10)
		}
		close(conn.noticed)
		synctest.Wait()
		conn.noticed = make(chan struct{})
		defer close(conn.noticed)
		if err := sendPicture(); err != nil {
			t.Errorf("once the room was free again, a link ended with %v", err)
		}
	})
}
