package peer

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/proto/wire"
)

// K21 is expected to fail. In a starved process the lock's holder is kept from running, which this does by hand.
func TestKnownASendIsAnsweredInTimeWhileThePeersLockIsHeld(t *testing.T) {
	t.Parallel()
	const promised = 13 * time.Second
	p, err := Start(Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Seeds: []string{"silent:7400"}, Logger: slog.New(slog.DiscardHandler),
		Grant: func(ctx context.Context, _ string) (string, error) { <-ctx.Done(); return "", ctx.Err() },
		Dial:  func(ctx context.Context, _ string) (net.Conn, error) { <-ctx.Done(); return nil, ctx.Err() },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	answered := make(chan *wire.Ack, 1)
	if err := p.Send(&wire.Content{Channel: "club", Key: "k"}, func() bool { return true }, func(ack *wire.Ack) { answered <- ack }); err != nil {
		t.Fatal(err)
	}
	p.hub.Lock()
	time.Sleep(promised)
	inTime := len(answered) > 0
	p.hub.Unlock()
	if ack := <-answered; ack.Problem.GetCode() != wire.Code_CODE_UNAVAILABLE {
		t.Fatalf("the send ended as %v", ack)
	}
	if inTime {
		t.Fatal("K21 does not show: make this an ordinary test, and take it off the README's known issues")
	}
	t.Skipf("expected to fail: K21 had no answer in %v", promised)
}
