package operate

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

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

	named := false
	check(t, n.ReplaceBridge(testnet.Context(t), "bridge-2", "bridge-3", func(line string) {
		if strings.Contains(line, "until all three holders confirm") {
			named = strings.Contains(line, "bridge-0: no new link")
			mute.Store(false)
		}
	}))
	if !named {
		t.Error("the command has not said for which holder it waits")
	}
}
