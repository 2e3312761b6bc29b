package link

import (
	"errors"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"

	"github.com/shardline/shardline/internal/proto/wire"
)

// withSleepers gives a test a poller that puts even a few links to sleep.
func withSleepers(t *testing.T) *poller {
	p, err := openPoller(1)
	if err != nil {
		t.Fatal(err)
	}
	usual := thePoller.Swap(p)
	t.Cleanup(func() { thePoller.Store(usual) })
	return p
}

func (s *pollSet) waiting() (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.waiters {
		if w.call != nil {
			count++
		}
	}
	return count
}

func echoAside(l *Link) (ended chan error) {
	return serveAside(l, func(frame *wire.Frame) { l.Send(&wire.Beat{Echo: frame.GetPing().GetStamp()}) })
}

func TestASleeperWithHalfAFrameHoldsUpNoOther(t *testing.T) {
	const count = 40
	p, open := withSleepers(t), serveSecurely(t)
	browsers, links, ends := make([]browser, count), make([]*Link, count), make([]chan error, count)
	for i := range links {
		browsers[i], links[i] = open()
		ends[i] = echoAside(links[i])
	}
	for p.sleepers.waiting() < count {
		runtime.Gosched()
	}
	for i, b := range browsers {
		if ping := fromClient(ws.OpBinary, true, Share(&wire.Ping{Stamp: uint64(i)}).encoded); i%2 == 0 {
			_, _ = b.secured.Write(ping[:len(ping)-1])
		} else {
			_, _ = b.secured.Write(ping)
		}
	}
	for i := 1; i < count; i += 2 {
		if frame, err := browsers[i].ReadWithin(HandshakeTime); frame.GetBeat().GetEcho() != uint64(i) {
			t.Fatalf("link %d got %v: %v", i, frame, err)
		}
	}
	for i, l := range links {
		if l.Close(); !errors.Is(<-ends[i], net.ErrClosed) {
			t.Errorf("link %d ended for another reason", i)
		}
	}
	for p.links.Load() > 0 {
		runtime.Gosched()
	}
}

// A closed link's descriptor goes to the next at once. A write that strayed there would fail that one's TLS.
func TestLinksThatCloseWhileTheyAreWrittenToDisturbNoLaterOne(t *testing.T) {
	withSleepers(t)
	open, page := serveSecurely(t), Share(&wire.Run{Records: make([]byte, 20_000)})
	var writers sync.WaitGroup
	defer writers.Wait()
	for stamp := uint64(1); stamp <= 30; stamp++ {
		b, l := open()
		ended := echoAside(l)
		for range 2 {
			b.say(&wire.Ping{Stamp: stamp})
			if frame, err := b.ReadWithin(HandshakeTime); frame.GetBeat().GetEcho() != stamp {
				t.Fatalf("link %d got %v: %v", stamp, frame, err)
			}
		}
		writers.Go(func() {
			for range 200 {
				l.QueueShared(page)
				l.Flush()
			}
		})
		if l.Close(); !errors.Is(<-ended, net.ErrClosed) {
			t.Errorf("link %d ended for another reason", stamp)
		}
	}
}

func TestALinkThatFallsSilentJoinsTheSleepers(t *testing.T) {
	p := withSleepers(t)
	b, l := serveSecurely(t)()
	echoAside(l)
	ping := func(stamp uint64) {
		b.say(&wire.Ping{Stamp: stamp})
		if frame, err := b.ReadWithin(HandshakeTime); frame.GetBeat().GetEcho() != stamp {
			t.Fatalf("ping %d got %v: %v", stamp, frame, err)
		}
	}
	ping(1)
	ping(2)
	for deadline := time.Now().Add(time.Minute); p.sleepers.waiting() == 0; time.Sleep(napTime) {
		if time.Now().After(deadline) {
			t.Fatal("it stays among the readers")
		}
	}
	ping(3)
}
