// Package e2e tests the product as its users meet it: every node a process of the shardline command.
package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/test/e2e/cluster"
)

const pace = 20 * time.Millisecond

func must(err error) { cluster.Must(0, err) }

func TestMain(m *testing.M) { cluster.Main(m) }

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), cluster.Patience)
	t.Cleanup(cancel)
	return ctx
}

func statusOf(t *testing.T, peer *cluster.Node) shardline.Status {
	t.Helper()
	status, err := peer.Client.Status(patient(t))
	if err != nil {
		t.Fatal(err)
	}
	return status
}

func subscribeAll(ledger *cluster.Ledger, peers []*cluster.Node, channels ...string) {
	for _, peer := range peers {
		ledger.Subscribe(peer, channels...)
	}
}

func awaitDeliveries(t *testing.T, reader *cluster.Reader, count int) {
	t.Helper()
	cluster.Eventually(t, func() error {
		if got := len(reader.Deliveries()); got < count {
			return fmt.Errorf("%s has %d messages of %d", reader.Name, got, count)
		}
		return nil
	})
}

// wantFailure checks that a command failed, named the cause and did not crash.
func wantFailure(t *testing.T, result cluster.Result, cause string) {
	t.Helper()
	if result.Err == nil || !strings.Contains(result.Stderr, cause) || strings.Contains(result.Stderr, "goroutine ") {
		t.Errorf("want a failure that says %q, got %v:\n%s%s", cause, result.Err, result.Stdout, result.Stderr)
	}
}

func wantText(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("want %q in:\n%s", part, text)
		}
	}
}
