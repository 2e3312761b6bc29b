package link

import (
	"bytes"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/chain"
	"github.com/shardline/shardline/internal/proto/wire"
)

// dripping carries 10 KB a second, and counts them.
type dripping struct {
	net.Conn
	carried int
}

func (d *dripping) Write(data []byte) (int, error) {
	for packet := range slices.Chunk(data, 1000) {
		time.Sleep(100 * time.Millisecond)
		d.carried += len(packet)
		if _, err := d.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestARepeatLeavesOutOnlyAPayloadThatTheOtherEndHasKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := net.Pipe()
		path := &dripping{Conn: a}
		up, down := newSocket(path), newSocket(b)
		near, far, outcomes := newLink(up, up), newLink(down, down), make(chan *wire.Frame)
		defer near.Close()
		far.WatchSlowFrames(func() {})
		for _, l := range []*Link{near, far} {
			serveAside(l, func(frame *wire.Frame) {
				if frame.GetProgress() == nil {
					outcomes <- frame
				}
			})
		}
		var attempt uint64
		send := func(mark byte, want string) {
			t.Helper()
			attempt++
			before, payload := path.carried, bytes.Repeat([]byte{mark}, 30_000)
			content := &wire.Content{Channel: "club", Key: "k", Salt: payload[:chain.SaltBytes], Payload: payload}
			near.Send(&wire.Send{Attempt: attempt, Content: content})
			frame, got := <-outcomes, "whole"
			switch synctest.Wait(); {
			case frame.GetAck().GetPayloadGone():
				got = "gone"
			case !bytes.Equal(frame.GetSend().Content.Payload, content.Payload) || far.FrameBytes() < len(payload):
				got = "wrong"
			case path.carried-before < len(payload):
				got = "short"
			}
			if got != want {
				t.Fatalf("attempt %d came %s, not %s", attempt, got, want)
			}
		}
		for mark := range byte(keptPayloads + 1) {
			send(mark, "whole")
		}
		send(0, "whole")
		send(2, "short")
		for range mostRepeats {
			send(0, "short")
		}
		send(0, "gone")
		send(0, "whole")
		send(0, "short")
		time.Sleep(keepTime)
		send(0, "whole")
	})
}
