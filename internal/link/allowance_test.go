package link

import (
	"encoding/binary"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardline/shardline/internal/proto/identity"
	"github.com/shardline/shardline/internal/proto/wire"
)

func TestStrangersThatStopInAFrameKeepNobodyOut(t *testing.T) {
	for _, sent := range []int{0, wire.MaxFrameBytes - 1} {
		synctest.Test(t, func(t *testing.T) {
			allowance := NewAllowance(2 * wire.MaxFrameBytes)
			open := func() (near, far *Link) {
				near, far = Pipe(identity.Key{})
				t.Cleanup(near.Close)
				t.Cleanup(far.Close)
				far.Restrict(allowance)
				go func() { _, _ = io.Copy(io.Discard, near.stream) }()
				return near, far
			}
			for range 8 {
				near, far := open()
				go func() { _ = far.Serve(func(*wire.Frame) error { return nil }) }()
				go func() {
					_, _ = near.stream.Write(append(binary.BigEndian.AppendUint32(nil, wire.MaxFrameBytes), make([]byte, sent)...))
				}()
			}
			synctest.Wait()
			near, far := open()
			go near.Send(wire.Report(make([]byte, 1<<20)))
			if frame, err := far.ReadWithin(2 * time.Second); len(frame.GetReport()) != 1<<20 {
				t.Errorf("beside strangers that had sent %d bytes: %v", sent, err)
			}
			time.Sleep(HandshakeTime)
		})
	}
}
