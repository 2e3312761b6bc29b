package bridge_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shardline/shardline/internal/bridge"
	"github.com/shardline/shardline/test/rig/testnet"
)

func TestAHungDiskInAQuietShardFailsTheProbes(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3})
	var hung atomic.Bool
	mended := make(chan struct{})
	defer close(mended)
	n.Restart(t, 2, func(config *bridge.Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if hung.Load() && strings.HasSuffix(op.Path, ".log") && op.Kind == errorfs.OpFileSyncData {
				<-mended
			}
			return nil
		}))
	})
	sound, sick := n.Bridges[0].AdminHandler(), n.Bridges[2].AdminHandler()
	passes := func(admin http.Handler, probe string) bool {
		answer := httptest.NewRecorder()
		admin.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, probe, nil))
		return answer.Code == http.StatusOK
	}
	testnet.Eventually(t, "both probes pass", func() bool { return passes(sound, "/safe-to-stop") && passes(sick, "/readyz") })
	if hung.Store(true); passes(sound, "/safe-to-stop") {
		t.Error("it is called safe to stop beside a hung disk")
	}
	testnet.Eventually(t, "the bridge is not ready", func() bool { return !passes(sick, "/readyz") })
}
