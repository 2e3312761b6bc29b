package bridge_test

import (
	"net"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// shortQueues counts the open connections to a port whose kernels take few bytes that they cannot send at once.
func shortQueues(port int) (count int) {
	descriptors, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range descriptors {
		fd, _ := strconv.Atoi(entry.Name())
		name, _ := unix.Getsockname(fd)
		bytes, _ := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		if local, ok := name.(*unix.SockaddrInet4); ok && local.Port == port && bytes > 0 && bytes <= 32<<10 {
			count++
		}
	}
	return count
}

// A live message must not wait behind a catch-up's pages in the kernel, which between reads holds a little more.
func TestALinksKernelQueueIsShortForAsLongAsItHasReads(t *testing.T) {
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	sender := n.Peer(t)
	for range 4 {
		if _, err := sender.Send(testnet.Context(t), "club", make([]byte, pictureBytes)); err != nil {
			t.Fatal(err)
		}
	}
	if err := sender.Close(); err != nil {
		t.Fatal(err)
	}
	var port int
	n.Restart(t, 0, func(config *bridge.Config) { port = config.Listener.Addr().(*net.TCPAddr).Port })
	n.AwaitReady(t)
	l := bareLink(t, n)
	var stamp uint64
	// The bridge takes a link's frames in order, so it has acted on all that came before a ping which it answers.
	want := func(count int, when string) {
		t.Helper()
		stamp++
		l.Send(&wire.Ping{Stamp: stamp})
		awaitFrame(t, l, func(frame *wire.Frame) bool { return frame.GetBeat().GetEcho() == stamp })
		if got := shortQueues(port); got != count {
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
