package bridge_test

import (
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// tappedListener keeps the connections that it accepts.
type tappedListener struct {
	net.Listener
	mu    sync.Mutex
	conns []*net.TCPConn
}

func (l *tappedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.conns = append(l.conns, tcp)
	}
	return conn, err
}

// shortQueues counts the open connections whose kernels take few bytes that they cannot send at once.
func (l *tappedListener) shortQueues() (count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if bytes, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT); bytes > 0 && bytes <= 64<<10 {
					count++
				}
			})
		}
	}
	return count
}

// A live message must not wait behind a catch-up's pages in the kernel, which between reads is to hold bursts.
func TestALinksKernelQueueIsShortForAsLongAsItHasReads(t *testing.T) {
	n, tap := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), &tappedListener{}
	sender := n.Peer(t)
	for range 4 {
		if _, err := sender.Send(testnet.Context(t), "club", make([]byte, pictureBytes)); err != nil {
			t.Fatal(err)
		}
	}
	if err := sender.Close(); err != nil {
		t.Fatal(err)
	}
	n.Restart(t, 0, func(config *bridge.Config) { tap.Listener, config.Listener = config.Listener, tap })
	n.AwaitReady(t)
	l := bareLink(t, n)
	var stamp uint64
	// The bridge takes a link's frames in order, so it has acted on all that came before a ping which it answers.
	want := func(count int, when string) {
		t.Helper()
		stamp++
		l.Send(&wire.Ping{Stamp: stamp})
		awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetBeat().GetEcho() == stamp })
		if got := tap.shortQueues(); got != count {
			t.Fatalf("%s, %d links have short queues", when, got)
		}
	}
	// begin leaves a read waiting for credit after its first page.
	var lastID uint64
	begin := func() uint64 {
		testnet.Eventually(t, "a read brings a page", func() bool {
			lastID++
			l.Send(&wire.Read{Id: lastID, Window: 1, Queries: []*wire.Query{{Channel: "club"}}})
			return awaitFrame(t, l, func(frame *wire.Frame) bool {
				return frame.GetPage().GetId() == lastID || frame.GetReadEnd().GetId() == lastID
			}).GetPage() != nil
		})
		return lastID
	}
	want(0, "before any read")
	first := begin()
	want(1, "during a read")
	second := begin()
	l.Send(&wire.ReadEnd{Id: first})
	want(1, "with one of two reads left")
	l.Send(&wire.ReadEnd{Id: second})
	want(0, "after the last read")
	begin()
	want(1, "during a later read")
}
