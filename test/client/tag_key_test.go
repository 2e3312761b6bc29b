package client_test

import (
	"net/http/httptest"
	"testing"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/proto/wire"
	"github.com/shardline/shardline/test/rig/testnet"
)

// A WebSocket may end at a proxy, which must learn no tag key.
func TestOnlyANativeLinkIsSentATagKey(t *testing.T) {
	t.Parallel()
	c := &churn{Network: testnet.Start(t, testnet.Config{Shards: 1, Bridges: 3}), t: t}
	testnet.Eventually(t, "the first bridge has a relay", func() bool {
		relay := c.Peer(t, asRelay(t))
		subscribe(t, relay, "club", shardline.Now())
		return relay.Status().Bridge == c.Map.Bridges[0].Name
	})
	web, native := must(c.overWebSocket((*httptest.Server).Start)())(t), must(c.overTLS())(t)
	defer web.free()
	defer native.free()
	read := web.read
	web.read = func() (*wire.Frame, error) {
		frame, err := read()
		if frame.GetIntroduce() != nil {
			t.Errorf("a WebSocket was sent %v", frame)
		}
		return frame, err
	}
	check := func(err error) { must(0, err)(t) }
	check(c.chat(web, "ada"))
	check(c.chat(native, "bob"))
	check(native.await(func(frame *wire.Frame) bool { return len(frame.GetIntroduce().GetTagKey()) > 0 }))
	web.send(&wire.Ping{Stamp: 1})
	check(web.await(func(frame *wire.Frame) bool { return frame.GetBeat().GetEcho() == 1 }))
	check(web.await(func(frame *wire.Frame) bool { return frame.GetBeat() != nil }))
}
