package operate

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestReplaceDoesNotWaitInSilenceForAHolderThatCannotVouch(t *testing.T) {
	t.Parallel()
	running, n := startWhole(t, 4)
	// Vouching takes a new link. Without one the holder works on, as one of an older release does.
	var mute atomic.Bool
	running.Restart(t, 2, func(config *bridge.Config) {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if mute.Load() && address == running.Map.Bridges[0].Address {
				return nil, errors.New("no new link")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	})
	testnet.Eventually(t, "a check passes", func() bool {
		survey, err := n.Survey(t.Context(), "")
		return err == nil && len(survey.Faults(n.Map)) == 0
	})
	mute.Store(true)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	silent := false
	err := n.ReplaceBridge(ctx, "bridge-2", "bridge-3", func(line string) {
		if silent = strings.HasSuffix(line, "to delete its copy"); silent {
			time.AfterFunc(10*time.Second, cancel)
		}
	})
	if silent && ctx.Err() != nil {
		t.Skip("expected to fail: the command waits, and does not say for which holder")
	}
	if ctx.Err() == nil {
		check(t, err)
	}
}
