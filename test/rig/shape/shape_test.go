package shape

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPathTakesItsDelayAndItsBytesTime(t *testing.T) {
	for name, wrap := range map[string]func(near, far net.Conn, path Path) (net.Conn, net.Conn){
		"outbound": func(near, far net.Conn, path Path) (net.Conn, net.Conn) { return Outbound(near, path), far },
		"inbound":  func(near, far net.Conn, path Path) (net.Conn, net.Conn) { return near, Inbound(far, path) },
	} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			near, far = wrap(near, far, Path{Delay: time.Second, Narrow: &Bottleneck{BytesPerS: 10 * chunkBytes}})
			defer far.Close()
			began := time.Now()
			go func() {
				_, _ = near.Write(make([]byte, 20*chunkBytes))
				_ = near.Close()
			}()
			if all, err := io.ReadAll(far); len(all) != 20*chunkBytes || err != nil || time.Since(began) != 3*time.Second {
				t.Errorf("%s: %d bytes and %v after %v", name, len(all), err, time.Since(began))
			}
		})
	}
}

func TestAFullWindowHoldsTheWriterUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		line, began := NewLine(Path{Delay: time.Second, WindowBytes: chunkBytes}), time.Now()
		go line.drainInto(io.Discard)
		_, _ = line.Write(make([]byte, 3*chunkBytes))
		if line.Abandon(); time.Since(began) != 2*time.Second {
			t.Errorf("three windows took %v", time.Since(began))
		}
	})
}

func TestACutHoldsOneWayUpUntilTheHealOrTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mute Setting[bool]
		near, far := net.Pipe()
		near = Gate(near, mute.Way(func(bool) bool { return false }), mute.Way(func(cut bool) bool { return cut }))
		mute.Set(true)
		began := time.Now()
		go func() { _, _ = far.Write([]byte{1}) }()
		if count, err := near.Read(make([]byte, 1)); count != 1 {
			t.Errorf("the open way gave %v", err)
		}
		time.AfterFunc(time.Second, func() { _ = near.SetDeadline(time.Now()) })
		if _, err := near.Write([]byte{2}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write across the cut gave %v", err)
		}
		_ = near.Close()
		time.AfterFunc(time.Second, func() { mute.Set(false) })
		if all, _ := io.ReadAll(far); len(all) > 0 || time.Since(began) != 2*time.Second {
			t.Errorf("%v and the close came after %v", all, time.Since(began))
		}
	})
}
