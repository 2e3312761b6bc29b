package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/shardline/shardline/test/e2e/cluster"
)

func TestPresenceOverHTTPIsUnknownWhileABridgeIsDown(t *testing.T) {
	t.Parallel()
	c := cluster.Up(t, cluster.Size{Shards: 1, Bridges: 3, Peers: 2})
	backend, device := newContract(t, c.Peers[0]), statusOf(t, c.Peers[1]).Identity
	await := func(ofBob string) {
		t.Helper()
		cluster.Eventually(t, func() error {
			answer := backend.call(200, "POST /v1/presence", "\ufeff{\"users\":[\"peer-1\",\"bob\"]}\r\n")
			for line := range bytes.Lines(answer) {
				backend.conforms("Presence", line)
			}
			return containing(string(answer), fmt.Sprintf(`{"user":"peer-1","online":true,"devices":["%v"]}`+"\n"+`{"user":"bob",%s,"devices":[]}`, device, ofBob))
		})
	}
	await(`"online":false`)
	for _, body := range []string{`{}`, `{"users":[""]}`, `{"users":"bob"}`, `{"users":[` + strings.Repeat(`"bob",`, 1000) + `"bob"]}`} {
		backend.call(400, "POST /v1/presence", body)
	}
	newContract(t, c.Peers[1]).call(403, "POST /v1/presence", `{"users":["bob"]}`)
	c.Bridges[0].Kill()
	await(`"online":null,"unknown":true`)
}
