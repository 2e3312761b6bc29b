package netem

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/test/lab/site"
)

// quiet is how long a test listens to be sure that nothing comes.
const quiet = 150 * time.Millisecond

// pair is peer 0's connection to bridge 0.
type pair struct {
	network       *Network
	address       string
	dialled, took net.Conn
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func connect(t *testing.T, conditions Conditions, wrap func(net.Listener) net.Listener) pair {
	layout := &site.Site{Peers: 2, Bridges: 1}
	listener := must(site.Listen(layout.Address(site.BridgeNode(0))))
	layout.Port = netip.MustParseAddrPort(listener.Addr().String()).Port()
	if wrap != nil {
		listener = wrap(listener)
	}
	p := pair{network: New(layout, conditions), address: listener.Addr().String()}
	p.dialled = must(p.network.Dialer(site.PeerNode(0))(t.Context(), p.address))
	p.took = must(listener.Accept())
	t.Cleanup(func() { _ = errors.Join(listener.Close(), p.dialled.Close(), p.took.Close()) })
	return p
}

func expectSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(quiet))
	if count, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes and %v, want silence", count, err)
	}
	_ = conn.SetReadDeadline(time.Time{})
}

func TestConnectionsStayBareWithoutConditions(t *testing.T) {
	if _, bare := connect(t, Conditions{}, nil).dialled.(*net.TCPConn); !bare {
		t.Error("the connection is wrapped, and so loses the product's fast path")
	}
}

func TestCutHoldsEverythingUntilTheHeal(t *testing.T) {
	p := connect(t, Conditions{Partitions: true}, nil)
	p.network.SetCuts([]Cut{{Bridges: []int{0}, Peers: []int{1}}})
	passed := make(chan error, 2)
	go func() { _, err := p.dialled.Write([]byte("u")); passed <- err }()
	go func() { _, err := p.dialled.Read(make([]byte, 1)); passed <- err }()
	must(p.took.Write([]byte("d")))
	expectSilence(t, p.took)
	if len(passed) > 0 {
		t.Fatal("a read or a write crossed the cut")
	}
	ctx, cancel := context.WithTimeout(t.Context(), quiet)
	defer cancel()
	if _, err := p.network.Dialer(site.PeerNode(0))(ctx, p.address); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a dial across the cut gave %v", err)
	}
	_ = must(p.network.Dialer(site.PeerNode(1))(t.Context(), p.address)).Close()

	p.network.SetCuts(nil)
	if err := errors.Join(<-passed, <-passed); err != nil {
		t.Fatal(err)
	}
	must(p.took.Read(make([]byte, 1)))

	p.network.SetCuts([]Cut{{Peers: []int{0}}})
	_ = p.dialled.Close()
	expectSilence(t, p.took)
	p.network.SetCuts(nil)
	if rest := must(io.ReadAll(p.took)); len(rest) > 0 {
		t.Errorf("got %q before the end", rest)
	}
}

func TestDelayAndCapAreLowerBounds(t *testing.T) {
	const size = 200_000
	p := connect(t, Conditions{RoundTrip: 100 * time.Millisecond, PeerBytesPerS: 1e6}, nil)
	go func() {
		_, _ = io.CopyN(io.Discard, p.took, 1)
		_, _ = p.took.Write(make([]byte, size))
		_ = p.took.Close()
	}()
	began := time.Now()
	must(p.dialled.Write([]byte("?")))
	if got, took := must(io.ReadAll(p.dialled)), time.Since(began); len(got) != size || took < 300*time.Millisecond {
		t.Errorf("got %d bytes in %v, want %d in at least 300 ms", len(got), took, size)
	}
}

func TestWithholdingRelayStaysConnectedAndSilent(t *testing.T) {
	var withholding atomic.Bool
	p := connect(t, Conditions{}, func(l net.Listener) net.Listener { return Withhold(l, &withholding) })
	must(p.took.Write([]byte("a")))
	must(p.dialled.Read(make([]byte, 1)))
	withholding.Store(true)
	go func() { _, _ = p.took.Write([]byte("b")) }()
	expectSilence(t, p.dialled)
}
