package bridge_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/test/rig/testnet"
)

// Prometheus's rate misses the events with which a series begins.
func TestRefusalsAreCountedFromZero(t *testing.T) {
	testnet.OnVirtualTime(t, testnet.Config{Shards: 1, Bridges: 3, RoundTrip: 2 * time.Millisecond}, func(t *testing.T, n *testnet.Network) {
		answer := httptest.NewRecorder()
		n.Bridges[0].AdminHandler().ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/metrics", nil))
		for _, outcome := range []string{"saved", "overloaded", "disk_full", "denied", "unknown"} {
			if line := `shardline_attempts_total{outcome="` + outcome + `"} 0`; !strings.Contains(answer.Body.String(), "\n"+line+"\n") {
				t.Errorf("the metrics lack %s", line)
			}
		}
	})
}
