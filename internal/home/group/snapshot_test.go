package group

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/home/replica/savepb"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/proto/identity"
)

// narrow reads 8 KB a second until it has had its bytes, and then nothing.
type narrow struct {
	net.Conn
	ctx  context.Context
	left int
}

func (n *narrow) Read(p []byte) (int, error) {
	if n.left <= 0 {
		<-n.ctx.Done()
		return 0, net.ErrClosed
	}
	count, err := n.Conn.Read(p[:min(len(p), 1000)])
	n.left -= count
	time.Sleep(time.Duration(count) * time.Second / 8000)
	return count, err
}

// sendNarrowly transfers three pieces, each of which takes twice stallTime, and returns what the sender was told.
func sendNarrowly(t *testing.T, untilCut int) (pieces int, err error) {
	ctx, cut := context.WithCancel(t.Context())
	near, far := net.Pipe()
	key, s := identity.Generate(), &seat{ctx: ctx}
	received := make(chan struct{})
	go func() {
		defer close(received)
		l := must(must(link.NewEndpoint(key, nil)).Accept(ctx, &narrow{far, ctx, untilCut}))
		defer l.Close()
		if _, err := s.over(l).readTurn(func(*savepb.Packet) error { pieces++; return nil }, nil); err == nil {
			_ = s.over(l).endTurn(&savepb.Progress{})
		}
	}()
	dial := func(context.Context, string) (net.Conn, error) { return near, nil }
	sender, paced := s.over(must(must(link.NewEndpoint(identity.Generate(), dial)).Dial(ctx, "far", identity.Of(key)))), new(window)
	for i := 0; i < 3 && err == nil; i++ {
		err = sender.sendPaced(paced, &savepb.Packet{Kind: &savepb.Packet_Run{Run: make([]byte, 256<<10)}})
	}
	if err == nil {
		err = sender.endTurn(&savepb.Progress{})
		_, unread := sender.readTurn(nil, nil)
		err = errors.Join(err, unread)
	}
	sender.link.Close()
	cut()
	<-received
	return pieces, err
}

func TestATransferGoesOnForAsLongAsBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if pieces, err := sendNarrowly(t, 1<<30); pieces != 3 || err != nil {
			t.Errorf("%d of 3 pieces have come: %v", pieces, err)
		}
		began := time.Now()
		if _, err := sendNarrowly(t, 80_000); err == nil || time.Since(began) > 11*time.Second+stallTime {
			t.Errorf("a transfer that was cut after 10 s has ended after %v: %v", time.Since(began), err)
		}
	})
}
